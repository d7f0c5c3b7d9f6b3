package simulation

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

const (
	strikes = 30
	// longestFault is how long a fault can last before it is undone.
	longestFault = 6 * time.Second
)

// nemesis can kill, pause, cut off and stall any node, or all. Only the frail ones, which are a
// minority of every group, lose data or have wrong clocks: the promises cover no more.
type nemesis struct {
	*cluster
	frail []uint32
	// tainted nodes may hold damage that has not been found yet, and so stay frail.
	tainted map[uint32]bool
	backups map[uint32][]*virtual.Disk
	// retiring nodes are being emptied, and will then be removed.
	retiring map[uint32]bool
	// undoneBy is when the last fault will be over.
	undoneBy time.Duration
}

func newNemesis(c *cluster) *nemesis {
	n := &nemesis{cluster: c, tainted: map[uint32]bool{}, retiring: map[uint32]bool{}, backups: map[uint32][]*virtual.Disk{}}
	for _, i := range c.Rand.Perm(c.nodes)[:slices.Min(c.sizes)/2] {
		n.frail = append(n.frail, uint32(i+1))
	}
	return n
}

// chooseFaults gives each run only some of the faults, since a rare pair of them meets more often among few.
func (n *nemesis) chooseFaults() (chosen []func()) {
	choose := func(faults []fault, victim func() uint32) {
		for _, f := range faults {
			if n.Chance(0.4) {
				chosen = append(chosen, func() { n.strike(f, victim()) })
			}
		}
	}
	for len(chosen) == 0 {
		choose(faults, n.someServer)
		choose(workerFaults, func() uint32 { return pick(n.cluster, idsFrom(firstWorkerID, workerNodes)) })
		if len(n.frail) > 0 {
			choose(frailFaults, n.someFrail)
		}
	}
	return chosen
}

// strikeMany returns when the last fault or change is over.
func (n *nemesis) strikeMany() {
	chosen := n.chooseFaults()
	wishes := []func(*nemesis){pick(n.cluster, changes), pick(n.cluster, changes), (*nemesis).move, (*nemesis).split}
	n.runController()
	for range strikes {
		n.Run(n.upTo(4 * time.Second))
		if n.Chance(n.changeable) {
			pick(n.cluster, wishes)(n)
			n.Run(n.upTo(2 * time.Second))
		}
		pick(n.cluster, chosen)()
	}
	n.onWrite, n.onFork = nil, nil
	for n.Now() <= n.undoneBy {
		n.Run(time.Second)
	}
	n.note("all faults are over")
	n.awaitWishes()
}

func (n *nemesis) strike(f fault, id uint32) {
	if n.Node(id).Process() != nil {
		n.note("%s %d", f.name, id)
		n.counts["faults"]++
		f.strike(n, id)
	}
}

// someServer more often than not picks a leader.
func (n *nemesis) someServer() uint32 {
	if leader := n.leader(pick(n.cluster, n.layout.DataPartitions()).Id); leader != nil && n.Chance(0.6) {
		return leader.s.id
	}
	return pick(n.cluster, n.serverIDs())
}

// someFrail picks a frail node. Another may first become frail in its place, if all earlier losses have been made good.
func (n *nemesis) someFrail() uint32 {
	i, other := n.Rand.IntN(len(n.frail)), n.someServer()
	if !n.tainted[n.frail[i]] && !slices.Contains(n.frail, other) && n.unwell() == "" {
		n.frail[i] = other
	}
	return n.frail[i]
}

// undoLater ends a fault within longestFault.
func (n *nemesis) undoLater(undo func()) {
	d := n.upTo(longestFault)
	n.undoneBy = max(n.undoneBy, n.Now()+d)
	n.After(d, undo)
}
