// Package virtual is a small simulated world: nodes with disks and clocks, the
// processes on them, and the network between them. All of it runs on one
// goroutine in virtual time, so one seed replays a run.
//
// Code under test that draws on crypto/rand, as Raft does, also needs
// testing/cryptotest.SetGlobalRandom.
package virtual

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Epoch is the true time at which every world begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World holds the virtual clock and what is due on it.
type World struct {
	// Rand is the world's only source of chance. Scenarios may draw on it too.
	Rand *rand.Rand
	Net  Network

	now    time.Duration
	events eventHeap
	serial uint64
	nodes  []*Node
	played atomic.Int64
}

// New makes a world of nodes numbered from 1, with a fast, faultless network.
func New(seed uint64, nodes int) *World {
	w := &World{Rand: rand.New(rand.NewPCG(seed, 0))}
	w.Net = Network{world: w, Delay: Span{50 * time.Microsecond, 500 * time.Microsecond}}
	for id := range nodes {
		w.nodes = append(w.nodes, newNode(w, uint32(id+1)))
	}
	return w
}

// Node returns the node with that id.
func (w *World) Node(id uint32) *Node { return w.nodes[id-1] }

// Now is the true time since Epoch.
func (w *World) Now() time.Duration { return w.now }

// Played counts the events so far. Any goroutine may ask.
func (w *World) Played() int64 { return w.played.Load() }

// After calls f once d has passed. Calls due at the same instant keep their order.
func (w *World) After(d time.Duration, f func()) {
	w.serial++
	w.events.push(event{w.now + d, w.serial, f})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done is true, or at most limit, and reports which.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := w.events.pop()
		w.now = e.at
		w.played.Add(1)
		e.run()
	}
	return true
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Span is a range of durations.
type Span struct{ Min, Max time.Duration }

// Draw picks a whole number of microseconds from s.
func (w *World) Draw(s Span) time.Duration {
	return (s.Min + time.Duration(w.Rand.Int64N(int64(s.Max-s.Min)+1))).Truncate(time.Microsecond)
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// eventHeap does without container/heap, which would allocate twice for each event.
type eventHeap []event

func (h *eventHeap) push(e event) {
	*h = append(*h, e)
	events, i := *h, len(*h)-1
	for ; i > 0 && e.before(&events[(i-1)/2]); i = (i - 1) / 2 {
		events[i] = events[(i-1)/2]
	}
	events[i] = e
}

func (h *eventHeap) pop() event {
	events, last, i := *h, len(*h)-1, 0
	first := events[0]
	for child := 1; child < last; child = 2*i + 1 {
		if child+1 < last && events[child+1].before(&events[child]) {
			child++
		}
		if events[last].before(&events[child]) {
			break
		}
		events[i], i = events[child], child
	}
	events[i] = events[last]
	events[last], *h = event{}, events[:last]
	return first
}
