package placement

import "slices"

// A group gives up no replica, not even a lost one, while it is in doubt that those which stay are sound.
//
// Most moves end with a new copy, which is checked as it is sent. One to fewer replicas makes none, so it must not
// count on a copy that may have rotted since it was last read, nor go on once the group would be left with too few.

// Replica names one of a partition's.
type Replica struct{ Partition, Node uint32 }

// wellBeside gives the members of g that are well, and are not among those that are to go.
func (g *group) wellBeside(dropped ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(g.members), func(n *node) bool { return slices.Contains(dropped, n) || !g.well(n) })
}

// lower has g give up some replicas, once the others that are well have been read whole, if they are as many as g should have.
func (r *round) lower(g *group, dropped []*node) {
	before, well := len(r.Unread), g.wellBeside(dropped...)
	for _, n := range well {
		if stays := (Replica{g.Id, n.Id}); !r.read[stays] {
			r.Unread = append(r.Unread, stays)
		}
	}
	if len(r.Unread) == before && len(well) >= int(r.layout.Replicas) {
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
