package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

// MayRebuild tells whether a node may give up its replica of a partition, in which it found damage foundMs ago.
//
// The others must all take part, and be a majority without it, which they are not in a group of two. The new copy will come from the leader, and a
// leader that meets damage while it sends one stops too. So the leader must have passed a scrub since the damage was
// found. If the damaged replica is the leader, successor is a node that could take its place, or 0.
func MayRebuild(layout *api.Layout, statuses Statuses, partition, damaged uint32, foundMs int64) (may bool, successor uint32) {
	g := newSurvey(layout, statuses).group(partition)
	if g == nil || g.leader == nil {
		return false, 0
	}
	whole := func(n *node) bool {
		r := n.replica(partition)
		return g.well(n) && r.ScrubAgeMs != nil && *r.ScrubAgeMs <= foundMs
	}
	if g.leader.Id == damaged {
		if i := slices.IndexFunc(g.members, func(n *node) bool { return n.Id != damaged && whole(n) }); i >= 0 {
			successor = g.members[i].Id
		}
		return false, successor
	}
	unfit := func(n *node) bool {
		r := n.replica(partition)
		onlyDamaged := r.TakesPart() && r.Damage != "" && r.Problem == r.Damage && !r.Rebuilding &&
			!n.status.Stopping && !slices.Contains(g.report.Behind, n.Id)
		return n.Id != damaged && !g.well(n) && !onlyDamaged
	}
	return len(g.members) > 2 && whole(g.leader) && !g.moving() && !slices.ContainsFunc(g.members, unfit), 0
}
