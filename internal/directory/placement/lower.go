package placement

import "slices"

// A group gives up no replica, not even a lost one, while it is in doubt that those which stay are sound.
//
// Most moves end with a new copy, which is checked as it is sent. One to fewer replicas makes none, so it must not
// count on a copy that may have rotted since it was last read, nor go on once the group would be left with too few.
// No checksum tells which side of a tie of digests is right, so there no move begins, and one that has begun keeps its voters.

// Replica names one of a partition's.
type Replica struct{ Partition, Node uint32 }

// isTied is true while g's replicas disagree on their state.
func (g *group) isTied() bool {
	return slices.ContainsFunc(g.members, func(n *node) bool { return n.replica(g.Id).Disagrees() })
}

// keepTiedVoters takes back those that are leaving g. Once the tie is settled, g has too many replicas, and lowers their number.
func (r *round) keepTiedVoters(g *group) {
	var back []*node
	for _, id := range g.Leaving {
		if n := r.nodes[id]; !n.Lost && n.replica(g.Id).TakesPart() {
			back = append(back, n)
		}
	}
	if len(back) > 0 {
		r.move(g, "its replicas disagree", nil, back)
	}
}

// lower has g give up some replicas, once the others that are well have been read whole, if they are as many as g should have.
func (r *round) lower(g *group, dropped []*node) {
	before, well := len(r.Unread), 0
	for _, n := range g.members {
		if slices.Contains(dropped, n) || !g.well(n) {
			continue
		}
		well++
		if stays := (Replica{g.Id, n.Id}); !r.read[stays] {
			r.Unread = append(r.Unread, stays)
		}
	}
	if len(r.Unread) == before && well >= int(r.layout.Replicas) {
		r.move(g, "it has too many replicas", dropped, nil)
	}
}

// callOffLowering takes back the nodes that are leaving g, if too few would stay besides a broken one, which may be nil.
// They count as arriving, since the group may have let them go already.
func (r *round) callOffLowering(g *group, broken *node) (calledOff bool) {
	if !g.Resizing || len(g.members)-choose(broken != nil, 1, 0) >= int(r.layout.Replicas) {
		return false
	}
	var back []*node
	for _, id := range g.Leaving {
		if n := r.nodes[id]; !n.Lost && (g.well(n) || n.wanted() && !n.shunned) {
			back = append(back, n)
		}
	}
	// Otherwise it is no lowering, but a replacement in a group that grows.
	if len(back) == 0 || len(g.Leaving) <= len(g.Arriving) {
		return false
	}
	r.move(g, "too few replicas would stay", nil, back)
	return true
}
