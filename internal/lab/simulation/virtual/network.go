package virtual

import (
	"slices"
	"time"
)

// Network carries messages between processes. Set its fields at any time.
// Messages between two nodes keep their order, except stragglers and duplicates,
// which may even outlive the sender and reach the receiver's next process.
type Network struct {
	Delay Span
	// The shares of messages that are lost, that come twice, and that take up to StraggleTime longer.
	Loss, Duplicate, Straggle float64
	// Drop, if set, sees every message as it is sent, and loses it by returning true.
	Drop func(from, to uint32, message any) bool

	world    *World
	cut      map[link]bool
	arrivals map[link]time.Duration // of the last orderly message
}

// StraggleTime is the most that a straggler is late.
const StraggleTime = 3 * time.Second

type link struct{ from, to uint32 }

// Cut loses what from sends to to, until Heal.
func (n *Network) Cut(from, to uint32) {
	if n.cut == nil {
		n.cut = map[link]bool{}
	}
	n.cut[link{from, to}] = true
}

// Isolate cuts the given nodes off from all others, both ways.
func (n *Network) Isolate(side ...uint32) {
	for _, other := range n.world.nodes {
		for _, id := range side {
			if !slices.Contains(side, other.ID) {
				n.Cut(id, other.ID)
				n.Cut(other.ID, id)
			}
		}
	}
}

// Mend undoes one Cut.
func (n *Network) Mend(from, to uint32) { delete(n.cut, link{from, to}) }

// Heal mends every cut.
func (n *Network) Heal() { n.cut = nil }

func (n *Network) send(l link, message any) {
	w := n.world
	if n.Drop != nil && n.Drop(l.from, l.to, message) || n.cut[l] || w.Chance(n.Loss) {
		return
	}
	deliver := func() {
		if p := w.Node(l.to).process; p != nil {
			p.Do(func() { p.program.Receive(l.from, message) })
		}
	}
	if w.Chance(n.Duplicate) {
		w.After(w.Draw(Span{0, StraggleTime}), deliver)
	}
	if w.Chance(n.Straggle) {
		w.After(w.Draw(Span{0, StraggleTime}), deliver)
		return
	}
	if n.arrivals == nil {
		n.arrivals = map[link]time.Duration{}
	}
	n.arrivals[l] = max(n.arrivals[l], w.now+w.Draw(n.Delay))
	w.After(n.arrivals[l]-w.now, deliver)
}

// reset tells the other processes that their connections to a node broke.
func (n *Network) reset(from uint32) {
	for _, node := range n.world.nodes {
		if p := node.process; p != nil && !n.cut[link{from, node.ID}] {
			p.After(n.world.Draw(n.Delay), func() { p.program.Unreachable(from) })
		}
	}
}
