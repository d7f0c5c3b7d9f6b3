package fitness

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/base/latency"
	"keelson.dev/keelson/internal/node/nodepb"
)

// machine is the state of a node. queueing adds to its commits as load would, and to nothing else.
type machine struct {
	sync, roundTrip, queueing time.Duration
	cutLinks                  int
	coresFull                 bool
}

var sound = machine{sync: time.Millisecond, roundTrip: time.Millisecond}

// group has three busy replicas, of which the first leads.
type group struct {
	watches map[uint32]*Watch

	mu       sync.Mutex
	machines map[uint32]machine
	leaders  []uint32
	measured int
}

// place is the Network of one replica.
type place struct {
	*group
	node uint32
}

func (p place) machine() machine {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.machines[p.node]
}

func (p place) coresFull() bool                                 { return p.machine().coresFull }
func (p place) CutLinks() int                                   { return p.machine().cutLinks }
func (p place) RoundTrip(context.Context, uint32) time.Duration { return p.machine().roundTrip }

func (p place) MeasureOthers(ctx context.Context, _ uint32) map[uint32]*nodepb.Measurement {
	p.mu.Lock()
	p.measured++
	p.mu.Unlock()
	others := map[uint32]*nodepb.Measurement{}
	for node, w := range p.watches {
		if node != p.node {
			others[node] = w.Measure(ctx)
		}
	}
	return others
}

func (p place) leads() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leaders[len(p.leaders)-1] == p.node
}

func (p place) handOver(_ context.Context, to uint32) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaders = append(p.leaders, to)
	return nil
}

func (p place) work(ctx context.Context) {
	var syncs, commits latency.Histogram
	for ; ctx.Err() == nil; pause(ctx, SampleEvery) {
		m := p.machine()
		syncs.Add(m.sync)
		if p.leads() {
			commits.Add(m.roundTrip + m.queueing + time.Millisecond)
		}
		p.watches[p.node].Sample(&syncs, &commits)
	}
}

func newGroup(t *testing.T, first machine) *group {
	g := &group{watches: map[uint32]*Watch{}, machines: map[uint32]machine{1: first, 2: sound, 3: sound}, leaders: []uint32{1}}
	for node := range g.machines {
		p := place{g, node}
		g.watches[node] = New(Config{Network: p, Leads: p.leads, CoresFull: p.coresFull, HandOver: p.handOver, Logger: slog.New(slog.DiscardHandler)})
	}
	for node, w := range g.watches {
		go w.Run(t.Context())
		go place{g, node}.work(t.Context())
	}
	time.Sleep(time.Minute)
	return g
}

// run changes some machines, lets time pass, and gives all the leaders that there have been.
func (g *group) run(d time.Duration, changes map[uint32]machine) []uint32 {
	g.mu.Lock()
	maps.Copy(g.machines, changes)
	g.mu.Unlock()
	time.Sleep(d)
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.leaders)
}

func TestTheLeadMovesOnlyWhereItIsMuchBetterOff(t *testing.T) {
	const milli = time.Millisecond
	var (
		laggingDisk = machine{sync: 20 * milli, roundTrip: milli}
		badDisk     = machine{sync: 400 * milli, roundTrip: milli}
		badLinks    = machine{sync: milli, roundTrip: 50 * milli}
	)
	for name, c := range map[string]struct {
		changes map[uint32]machine
		ailment string
		leaders []uint32
	}{
		"a disk that costs little":  {map[uint32]machine{1: laggingDisk}, slowDisk, []uint32{1}},
		"two bad disks":             {map[uint32]machine{1: badDisk, 2: badDisk}, slowDisk, []uint32{1, 3}},
		"three bad disks":           {map[uint32]machine{1: badDisk, 2: badDisk, 3: badDisk}, "", []uint32{1}},
		"slow links":                {map[uint32]machine{1: badLinks, 3: badDisk}, slowLinks, []uint32{1, 2}},
		"slow links everywhere":     {map[uint32]machine{1: badLinks, 2: badLinks, 3: badLinks}, "", []uint32{1}},
		"no sound successor":        {map[uint32]machine{1: badDisk, 2: badLinks, 3: badLinks}, slowDisk, []uint32{1}},
		"one cut link":              {map[uint32]machine{1: {sync: milli, roundTrip: milli, cutLinks: 1}}, "", []uint32{1}},
		"many cut links":            {map[uint32]machine{1: {sync: milli, roundTrip: milli, cutLinks: 5}, 2: badDisk}, cutLinks, []uint32{1, 3}},
		"pings that wait for cores": {map[uint32]machine{1: {sync: milli, roundTrip: 60 * milli, queueing: 400 * milli, coresFull: true}}, "", []uint32{1}},
		"slow links and full cores": {map[uint32]machine{1: {sync: milli, roundTrip: 60 * milli, queueing: 60 * milli, coresFull: true}, 3: badDisk}, slowLinks, []uint32{1, 2}},
		"slow links and a queue":    {map[uint32]machine{1: {sync: milli, roundTrip: 60 * milli, queueing: 400 * milli}, 3: badDisk}, slowLinks, []uint32{1, 2}},
		"overload":                  {map[uint32]machine{1: {sync: milli, roundTrip: milli, queueing: time.Second}}, "", []uint32{1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGroup(t, sound)
				if g.run(0, nil); g.measured > 0 {
					t.Error("a sound group was measured")
				}
				for _, d := range []time.Duration{3 * time.Second, 10 * time.Minute} {
					if leaders, ailment := g.run(d, c.changes), g.watches[1].Ailment().GetKind(); !slices.Equal(leaders, c.leaders) || ailment != c.ailment {
						t.Fatalf("after %v, the leaders were %v, and the ailment is %q", d, leaders, ailment)
					}
				}
				if g.run(10*time.Second, map[uint32]machine{1: sound}); g.watches[1].Ailment() != nil {
					t.Errorf("it still ails: %v", g.watches[1].Ailment())
				}
			})
		})
	}
}

func TestALeaderThatWasAlwaysFarAwayStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroup(t, machine{sync: time.Millisecond, roundTrip: 60 * time.Millisecond})
		loaded := machine{sync: time.Millisecond, roundTrip: 60 * time.Millisecond, queueing: time.Second}
		if leaders := g.run(time.Minute, map[uint32]machine{1: loaded}); len(leaders) > 1 {
			t.Errorf("the leaders were %v", leaders)
		}
	})
}

func TestASlownessThatFollowsTheLeadDoesNotChaseItAround(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroup(t, sound)
		leaders := g.run(0, nil)
		for range yieldedFor / time.Second {
			changes := map[uint32]machine{1: sound, 2: sound, 3: sound}
			changes[leaders[len(leaders)-1]] = machine{sync: time.Second, roundTrip: time.Millisecond}
			leaders = g.run(time.Second, changes)
		}
		if len(leaders) != 3 {
			t.Errorf("the leaders were %v", leaders)
		}
	})
}
