package placement

import "slices"

// Any other move ends with a new copy, which is checked as it is sent. One to fewer replicas makes none, so it must not
// count on a copy that may have rotted since it was last read, nor go on once the group would be left with too few.

// Replica names one of a partition's.
type Replica struct{ Partition, Node uint32 }

// lower has g give up some replicas, once the others have been read whole. One that is not well is not counted on.
func (r *round) lower(g *group, dropped []*node) {
	before := len(r.Unread)
	for _, n := range g.members {
		if stays := (Replica{g.Id, n.Id}); !slices.Contains(dropped, n) && g.well(n) && !r.read[stays] {
			r.Unread = append(r.Unread, stays)
		}
	}
	if len(r.Unread) == before {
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
