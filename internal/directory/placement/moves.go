package placement

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
)

// A move copies a whole replica from its leader, so only so many are under way at once.
const (
	MovesPerNode    = 2
	MovesPerCluster = 32
	// The move of a small and quiet replica is mostly waiting, so a node counts smallMoves of them as one.
	smallMoves        = 4
	smallBytes        = 32 << 20
	quietCommandsPerS = commandsPerWeight / smallMoves
)

// restartMs is how long a node that is being emptied may fail before its replicas stop waiting for room in its zone.
const restartMs = 20_000

// markLost gives up on nodes that stay silent, or whose disks stay failed. If that is half of the cluster, the fault is more likely
// to be in our own hearing, or to be one that new replicas cannot mend: then nobody's time runs.
func (r *round) markLost() {
	expected, heard := 0, 0
	for _, n := range r.nodes {
		if n.works() {
			heard++
		}
		if n.works() || n.wanted() {
			expected++
		}
	}
	mostAnswer := 2*heard > expected
	for _, n := range r.layout.Nodes {
		switch n := r.nodes[n.Id]; {
		case n.Lost && n.works():
			n.Lost = false
			r.change("node %d answers again", n.Id)
		case !n.Lost && n.failure() != "" && mostAnswer && r.lasted(finding{what: "silent", node: n.Id}, r.layout.Settings.ReplaceAfterMs):
			n.Lost = true
			r.change("node %d is lost: %s", n.Id, n.failure())
		}
	}
}

// failure is why a node that has been asked is of no use for replicas, if it is not.
func (n *node) failure() string { return cmp.Or(n.status.GetError(), n.status.GetDiskFailure()) }

func (n *node) works() bool { return n.status != nil && n.failure() == "" }

// finishMoves records the arrival of the groups that have reported it.
func (r *round) finishMoves() {
	for _, g := range r.groups {
		if g.moving() && slices.ContainsFunc(g.members, func(n *node) bool { return n.replica(g.Id).GetPlaced() >= g.Placed }) {
			r.countMove(g, -1)
			g.Arriving, g.Leaving, g.Resizing = nil, nil, false
			r.change("%v has arrived on nodes %v", g, g.Nodes)
		}
	}
}

// repair begins the moves that the layout calls for: first those that bring back redundancy.
func (r *round) repair() {
	for _, n := range r.nodes {
		n.dead = !n.wanted() && n.failure() != "" && r.lasted(finding{what: "dead", node: n.Id}, restartMs)
	}
	for _, g := range r.groups {
		// Until a split's new half has a leader, a silent node's log of the old one may be its only way to exist.
		from := g.broken(r.layout.Replicas)
		if !r.callOffLowering(g, from) && from != nil && (g.OtherHalf == 0 || r.group(g.OtherHalf).leader != nil) {
			r.replace(g, from)
		}
	}
	for _, g := range r.groups {
		unwanted := slices.IndexFunc(g.members, func(n *node) bool { return !n.wanted() })
		switch want := int(r.layout.Replicas); {
		case r.seat != nil:
			r.gather(g)
		case len(g.members) == want && unwanted < 0 || g.obstacle() != "": // It needs no move, or must wait.
		case len(g.members) < want:
			r.grow(g, want)
		case len(g.members) > want:
			r.shrink(g, want)
		default:
			r.replace(g, g.members[unwanted])
		}
	}
}

// broken is a node whose replica is of no use, and either is not wanted or has stalled. Replacing it cannot
// weaken the group, so that need not wait for the others to be well, nor for a move or split that it holds up.
func (g *group) broken(replicas uint32) *node {
	if g.leader == nil || g.Splitting || g.report.SlotEnd != g.SlotEnd {
		return nil
	}
	for _, n := range g.members {
		if !n.wanted() && (n.failure() != "" || n.answers() && !g.well(n)) && !g.mayAloneBeRight(n) {
			return n
		}
	}
	// A replica that votes, and only cannot save the layout, is of use while another is not well.
	allWell := !slices.ContainsFunc(g.members, func(n *node) bool { return !g.well(n) })
	for _, n := range g.stalled {
		if g.needsRebuilding(n) || g.unsettled(replicas) && (allWell || !g.well(n)) {
			return n
		}
	}
	return nil
}

// mayAloneBeRight is true of each side of a tie of digests that is not lost or damaged. The group would not let it go, so no move
// begins. A lost one may be no side at all, which only the group knows.
func (g *group) mayAloneBeRight(n *node) bool {
	return !n.Lost && n.replica(g.Id).GetDamage() == "" &&
		slices.ContainsFunc(g.members, func(m *node) bool { return m.replica(g.Id).GetDisagrees() })
}

func (r *round) replace(g *group, from *node) {
	stalled, why := slices.Contains(g.stalled, from), "that node is "+choose(from.Lost, "lost", "being emptied")
	if stalled && from.wanted() {
		why = "the replica there has stalled: " + cmp.Or(g.trouble(from), "the layout cannot be saved")
		r.shun(from)
	}
	if len(g.wellBeside(from)) >= int(r.layout.Replicas) && (from.failure() != "" || stalled) {
		r.lower(g, []*node{from})
	} else if to := r.freeTarget(g, from); to != nil && r.hasRoom(g) {
		r.move(g, why, []*node{from}, []*node{to})
	}
}

// freeTarget settles for a heavier node if the lightest is busy, but not for a worse zone.
func (r *round) freeTarget(g *group, from *node) *node {
	suits := func(n *node) bool { return !n.shunned && n.hasSpaceFor(g) }
	// Full disks take no data, so a repair that nobody has asked for rather waits. The directory is small, and is never refused.
	unasked := from != nil && from.Lost && from.Duty == api.Duty_DUTY_HOST && g.Slot != api.DirectorySlot
	switch {
	case r.target(g, from, suits) != nil:
	case !g.unsettled(r.layout.Replicas): // Only a stall calls for this move, and the replica may yet mend where it is.
		return nil
	case !unasked && g.mustGoOn(r.layout.Replicas): // A split that has yet to divide could not begin on a disk without room.
		if suits = func(n *node) bool { return !n.shunned && n.mayHaveSpaceFor(g) }; r.target(g, from, suits) == nil {
			suits = func(n *node) bool { return !n.shunned && n.hasMemoryFor(g) }
		}
	}
	ideal := r.target(g, from, suits)
	if ideal == nil {
		return r.lastResort(g)
	}
	if r.awaitedTarget(g, from, ideal) != nil {
		return nil
	}
	for _, fit := range []func(*node) bool{(*node).ready, (*node).hasRoom} {
		if to := r.target(g, from, func(n *node) bool { return suits(n) && fit(n) }); to != nil && g.crowd(to.Zone, from) == g.crowd(ideal.Zone, from) {
			return to
		}
	}
	return nil
}

// awaitedTarget is a node that is full or away, though not lost, and whose zone holds fewer of g's replicas than that of the best
// node at hand. It is nil if g has lost a replica for good, and so cannot wait.
func (s *survey) awaitedTarget(g *group, from, atHand *node) *node {
	if atHand == nil || s.seat != nil || g.isLoneHeir() || g.leader == nil || from != nil && from.Lost || slices.Contains(g.stalled, from) {
		return nil
	}
	awaitsRoom := from == nil || !from.dead // Unlike a node that is away, room does not come by itself.
	for _, n := range s.layout.Nodes {
		if n := s.nodes[n.Id]; n.wanted() && (!n.isOpen() || awaitsRoom && !n.hasSpaceFor(g)) && !slices.Contains(g.members, n) && g.inZone(n.Zone, from) < g.inZone(atHand.Zone, from) {
			return n
		}
	}
	return nil
}

func (g *group) isLoneHeir() bool { return g.Recoveries > 0 && len(g.members) == 1 }

// grow adds all that are missing in one move, so that a group of one does not stay a group of two.
// But an heir's second copy does not wait for the zone of its third.
func (r *round) grow(g *group, want int) {
	var added []*node
	for len(g.members) < want && r.hasRoom(g) {
		to := r.freeTarget(g, nil)
		if to == nil {
			break
		}
		g.add(to)
		added = append(added, to)
	}
	complete := len(g.members) == want
	awaitsZone := !complete && len(added) > 0 && r.awaitedTarget(g, nil, r.target(g, nil, anyNode)) != nil
	for _, n := range added {
		g.drop(n)
	}
	if complete || awaitsZone && g.isLoneHeir() {
		r.move(g, "it has too few replicas", nil, added)
	}
}

// shrink drops first the nodes in crowded zones, then those that are not wanted, then the heaviest, and the leader last of equals.
func (r *round) shrink(g *group, want int) {
	if !r.hasRoom(g) {
		return
	}
	var dropped []*node
	for len(g.members) > want {
		worst := slices.MaxFunc(g.members, func(a, b *node) int {
			return cmp.Or(
				cmp.Compare(g.inZone(a.Zone, a), g.inZone(b.Zone, b)),
				compareBools(!a.wanted(), !b.wanted()), cmp.Compare(g.crowd(a.Zone, a), g.crowd(b.Zone, b)),
				cmp.Compare(a.load, b.load), compareBools(a != g.leader, b != g.leader))
		})
		g.drop(worst)
		dropped = append(dropped, worst)
	}
	for _, n := range dropped {
		g.add(n)
	}
	r.lower(g, dropped)
}

func (n *node) hasRoom() bool { return n.moveCosts < MovesPerNode*smallMoves }
func (n *node) ready() bool   { return n.hasRoom() && !n.ailing }

// hasRoom tells whether the cluster and g's leader have room for a move of g, in place of any that it is making.
func (s *survey) hasRoom(g *group) bool {
	s.countMove(g, -1)
	defer s.countMove(g, 1)
	return s.moves < MovesPerCluster && g.leader.hasRoom()
}

// move changes where g should be. The group does the rest, and keeps its old voters until the new ones vote.
func (r *round) move(g *group, why string, from, to []*node) {
	r.countMove(g, -1)
	for _, n := range from {
		g.drop(n)
		g.Nodes, g.Arriving, g.Leaving = without(g.Nodes, n.Id), without(g.Arriving, n.Id), append(g.Leaving, n.Id)
	}
	for _, n := range to {
		g.add(n)
		g.Nodes, g.Arriving, g.Leaving = append(g.Nodes, n.Id), append(g.Arriving, n.Id), without(g.Leaving, n.Id)
	}
	g.Placed, g.Resizing = r.layout.Version, g.Resizing || len(from) != len(to)
	r.countMove(g, 1)
	r.sortOpen()
	r.change("%v moves %s: %s", g, g.course(), why)
}

// retire takes the nodes that are being removed out of the layout, once no partition names them or counts on their votes,
// and they keep no other history.
func (r *round) retire() {
	held := r.holdings()
	var keys []string
	r.removeNodes(func(n *api.Node) bool {
		gone := n.Duty == api.Duty_DUTY_REMOVE && len(held[n.Id]) == 0 && r.countingOn(n.Id) == nil && r.nodes[n.Id].status.GetSetAside() == ""
		if gone {
			r.change("node %d is removed", n.Id)
			keys = append(keys, n.Keys...)
		}
		return gone
	})
	r.revoke(keys)
}

const maxFormerAddrs = 1024

// RememberSeeds adds to the former addresses those of a member's --join that the layout lacks.
func RememberSeeds(layout *api.Layout, seeds []string) {
	for _, addr := range seeds {
		if layout.NodeAt(addr) == nil && !slices.Contains(layout.FormerAddrs, addr) {
			layout.FormerAddrs = lastOf(append(layout.FormerAddrs, addr), maxFormerAddrs)
		}
	}
}

// removeNodes keeps the addresses, since the --join of other nodes may go on naming them.
func (s *survey) removeNodes(isGone func(*api.Node) bool) {
	s.layout.Nodes = slices.DeleteFunc(s.layout.Nodes, func(n *api.Node) bool {
		gone := isGone(n)
		if gone {
			s.layout.FormerAddrs = lastOf(append(s.layout.FormerAddrs, n.Addr), maxFormerAddrs)
		}
		return gone
	})
}

// countingOn is a group whose newest table has a voter on a node, or nil. The layout need not show that, if a vouch has given up a move.
func (s *survey) countingOn(id uint32) *group {
	isThere := func(member uint64) bool { return uint32(member) == id } // A member's id ends in its node's.
	for _, g := range s.groups {
		if newest, _, _ := g.countDisks(s); slices.ContainsFunc(slices.Concat(newest.GetVoters(), newest.GetOldVoters()), isThere) {
			return g
		}
	}
	return nil
}

// holdings are the groups that still name each node which is not wanted.
func (s *survey) holdings() map[uint32][]*group {
	held := map[uint32][]*group{}
	for _, g := range s.groups {
		for _, id := range g.Hosts() {
			if !s.nodes[id].wanted() {
				held[id] = append(held[id], g)
			}
		}
	}
	return held
}

func without(ids []uint32, id uint32) []uint32 {
	return slices.DeleteFunc(ids, func(other uint32) bool { return other == id })
}

// compareBools puts false first.
func compareBools(a, b bool) int { return choose(a, 1, 0) - choose(b, 1, 0) }

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}
