package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

// maxSplits keeps a run from growing slow.
const maxSplits = 3

// changes are what an operator, or a balancer, may wish for at any moment. The real controller is
// more careful: it moves only what is well, and one replica at a time.
var changes = []func(*nemesis){
	(*nemesis).move, (*nemesis).resize, (*nemesis).split, (*nemesis).join, (*nemesis).remove, (*nemesis).destroy,
}

// publish makes a new layout. Each process learns of it in its own time (link.follow).
func (c *cluster) publish(edit func(*api.Layout), format string, args ...any) {
	next := proto.CloneOf(c.layout)
	next.Version++
	edit(next)
	c.layout, c.layouts = next, append(c.layouts, next)
	c.note("layout %d: %s", next.Version, fmt.Sprintf(format, args...))
}

func (c *cluster) directoryIsUp() bool { return c.Now() >= c.directoryBack }

// candidates are the nodes that may be given replicas, in a random order.
func (n *nemesis) candidates() []uint32 {
	ids := slices.DeleteFunc(n.serverIDs(), func(id uint32) bool { return n.retiring[id] })
	n.Rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func without(ids []uint32, unwanted ...uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return slices.Contains(unwanted, id) })
}

// place moves a partition to the nodes.
func (n *nemesis) place(p *api.Partition, nodes []uint32) {
	n.publish(func(l *api.Layout) {
		q := l.Partition(p.Id)
		q.Nodes, q.Leaving, q.Arriving, q.Placed = nodes, without(p.Hosts(), nodes...), nodes, l.Version
	}, "partition %d moves from %v to %v", p.Id, p.Nodes, nodes)
}

func isMoving(p *api.Partition) bool    { return len(p.Arriving) > 0 }
func isSplitting(p *api.Partition) bool { return p.Splitting || p.OtherHalf != 0 }

// reshape takes some partition to that many nodes, even in the middle of another move.
func (n *nemesis) reshape(size func(*api.Partition) int) {
	p := pick(n.cluster, n.layout.DataPartitions())
	kept := slices.DeleteFunc(slices.Clone(p.Nodes), func(id uint32) bool { return n.retiring[id] || n.Chance(0.4) })
	nodes := append(kept, without(n.candidates(), kept...)...)
	want := size(p)
	if !isSplitting(p) && len(nodes) >= want {
		n.place(p, nodes[:want])
	}
}

func (n *nemesis) move()   { n.reshape(func(p *api.Partition) int { return len(p.Nodes) }) }
func (n *nemesis) resize() { n.reshape(func(*api.Partition) int { return pick(n.cluster, n.sizes) }) }

// split mostly cuts right beside a route that is in use.
func (n *nemesis) split() {
	at := api.RouteSlot(namespace, pick(n.cluster, n.routes)) + pick(n.cluster, []uint32{0, 0, 1, 1, 100})
	p := n.layout.Owner(at)
	if p.GetId() == 0 || at == p.Slot || isMoving(p) || isSplitting(p) || len(n.groups) >= n.partitions+maxSplits {
		return
	}
	n.splitAt(p, at)
}

func (n *nemesis) splitAt(p *api.Partition, at uint32) (child uint32) {
	child = uint32(len(n.groups) + 1)
	n.groups[child] = newGroup()
	n.publish(func(l *api.Layout) { l.Partition(p.Id).Splitting = true }, "partition %d gets ready to split", p.Id)
	n.After(n.upTo(3*time.Second), func() {
		n.publish(func(l *api.Layout) {
			lower := l.Partition(p.Id)
			upper := &api.Partition{Id: child, Slot: at, SlotEnd: p.SlotEnd, Nodes: p.Nodes, Placed: p.Placed, Parent: p.Id, OtherHalf: p.Id}
			lower.SlotEnd, lower.Splitting, lower.OtherHalf = at, false, child
			l.Partitions = slices.Insert(l.Partitions, slices.Index(l.Partitions, lower)+1, upper)
		}, "partition %d gives slots from %d to partition %d", p.Id, at, child)
	})
	return child
}

// join may bring back a machine that has been removed, with whatever its disk holds.
func (n *nemesis) join() {
	outside := without(idsFrom(1, maxServers), n.serverIDs()...)
	if len(outside) == 0 {
		return
	}
	id := pick(n.cluster, outside)
	n.publish(func(l *api.Layout) { l.Nodes = append(l.Nodes, &api.Node{Id: id, Zone: zoneOf(id)}) }, "node %d joins", id)
	err := saveLayout(n.Node(id).Disk(), n.layout)
	n.require(err == nil, protocol, "join: %v", err)
	n.counts["joins"]++
	delete(n.down, id)
	n.start(id)
}

// retire is false if the cluster cannot spare the node.
func (n *nemesis) retire(id uint32) bool {
	needed := 0
	for _, p := range n.layout.DataPartitions() {
		needed = max(needed, len(p.Nodes))
	}
	if len(n.candidates()) <= needed {
		n.join()
	}
	if !slices.Contains(n.candidates(), id) || len(n.candidates()) <= needed {
		return false
	}
	n.note("node %d is to be removed", id)
	n.retiring[id] = true
	return true
}

func (n *nemesis) remove() { n.retire(n.someServer()) }

// destroy takes a frail node away for good, so that the others must replace it without its help.
func (n *nemesis) destroy() {
	if len(n.frail) == 0 {
		return
	}
	if id := n.someFrail(); n.retire(id) {
		n.note("node %d dies", id)
		n.down[id] = true
		n.Node(id).PowerCut()
		if n.Chance(0.5) {
			n.Node(id).SwapDisk(nil)
		}
	}
}

// runController does the controller's part until the run ends.
func (n *nemesis) runController() {
	n.After(n.upTo(time.Second)+10*time.Millisecond, n.runController)
	if !n.directoryIsUp() {
		return
	}
	for _, p := range n.layout.DataPartitions() {
		n.advanceChange(n.layout.Partition(p.Id))
	}
	for _, id := range n.serverIDs() {
		if n.retiring[id] && !slices.ContainsFunc(n.layout.DataPartitions(), func(p *api.Partition) bool { return slices.Contains(p.Hosts(), id) }) {
			n.dismiss(id)
		}
	}
}

// advanceChange replaces a node that retires, or ends a move or a split that has come about.
func (n *nemesis) advanceChange(p *api.Partition) {
	arrived := func(id uint32) bool {
		h := n.replica(id, p.Id)
		return h != nil && h.partition.Status().Placed >= p.Placed
	}
	// In a split, only a dead node is replaced, and only once the fork is in the log.
	goes := func(id uint32) bool {
		return n.retiring[id] && (!isSplitting(p) || n.down[id] && !p.Splitting && n.leader(p.Id).hasSlotsOf(p))
	}
	switch going := slices.IndexFunc(p.Nodes, goes); {
	case going >= 0:
		n.place(p, append(without(p.Nodes, p.Nodes[going]), without(n.candidates(), p.Nodes...)[0]))
	case isMoving(p) && slices.ContainsFunc(p.Nodes, arrived):
		n.counts["moves"]++
		n.publish(func(l *api.Layout) { l.Partition(p.Id).Arriving, l.Partition(p.Id).Leaving = nil, nil }, "partition %d has arrived", p.Id)
	case p.OtherHalf > p.Id && n.ailing(p) == "" && n.ailing(n.layout.Partition(p.OtherHalf)) == "":
		n.counts["splits"]++
		n.publish(func(l *api.Layout) { l.Partition(p.Id).OtherHalf, l.Partition(p.OtherHalf).OtherHalf = 0, 0 }, "the split of %d is over", p.Id)
	}
}

func (n *nemesis) dismiss(id uint32) {
	n.publish(func(l *api.Layout) {
		l.Nodes = slices.DeleteFunc(l.Nodes, func(node *api.Node) bool { return node.Id == id })
	}, "node %d is removed", id)
	n.counts["removals"]++
	if n.down[id] {
		n.counts["dead nodes replaced"]++
	}
	delete(n.retiring, id)
	n.down[id] = true
	n.Node(id).Kill()
}

// awaitWishes waits until all wishes have come true. A dead node comes back only if a group can have no
// leader without its word on an unproven disk: the promises let such a group wait.
func (n *nemesis) awaitWishes() {
	n.runWhile(func() string {
		for _, id := range n.serverIDs() {
			if n.down[id] && slices.ContainsFunc(n.layout.DataPartitions(), func(p *api.Partition) bool { return n.needsDeadNode(p, id) }) {
				n.note("node %d is needed, and is repaired", id)
				n.counts["dead nodes needed"]++
				delete(n.down, id)
				n.start(id)
			}
		}
		if missing := n.unwell(); missing != "" || len(n.retiring) == 0 {
			return missing
		}
		return "the removal of a node"
	})
}

// needsDeadNode reports whether the partition has no leader long after the last fault, has an unproven
// replica, and cannot do without it: in some replica's table, too few voters are alive and proven.
func (n *nemesis) needsDeadNode(p *api.Partition, dead uint32) bool {
	if n.Now() < n.undoneBy+10*time.Second || n.leader(p.Id) != nil || !slices.Contains(p.Hosts(), dead) {
		return false
	}
	var all []replica.Status
	for _, id := range p.Hosts() {
		if h := n.replica(id, p.Id); h != nil {
			all = append(all, h.partition.Status())
		}
	}
	votes := func(m replica.Member) bool {
		return slices.ContainsFunc(all, func(s replica.Status) bool {
			return s.Member == m.ID && (s.Role == replica.RoleFollower || s.Role == replica.RoleCandidate)
		})
	}
	return slices.ContainsFunc(all, func(s replica.Status) bool { return s.Role == replica.RoleUnproven }) &&
		slices.ContainsFunc(all, func(s replica.Status) bool { return len(s.Members) > 0 && !hasQuorum(s.Members, votes) })
}

// hasQuorum wants a majority of the old voters and of the new, which are the same outside a joint table.
func hasQuorum(table []replica.Member, votes func(replica.Member) bool) bool {
	var oldLead, newLead int
	for _, m := range table {
		vote := -1
		if votes(m) {
			vote = 1
		}
		if !m.Learner && !m.Incoming {
			oldLead += vote
		}
		if !m.Learner && !m.Outgoing {
			newLead += vote
		}
	}
	return oldLead > 0 && newLead > 0
}
