package placement

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
)

// Spread gives the partitions of a new cluster their nodes. The first of each leads at first.
func Spread(layout *api.Layout) {
	statuses := Statuses{}
	for _, n := range layout.Nodes {
		statuses[n.Id] = new(api.NodeStatus)
	}
	for _, p := range layout.Partitions {
		p.Nodes = nil
	}
	s := newSurvey(layout, statuses)
	s.seat = nil // Only an older format lets a new cluster with one replica have several nodes.
	// Nodes that are equally light are taken from each zone in turn, or the last ones left would all be in one.
	ordered := inTurn(s.open)
	for _, g := range s.groups {
		// The directory weighs next to nothing, and is easiest to find on the first nodes.
		copy(s.open, ordered)
		if g.Slot != api.DirectorySlot {
			slices.SortStableFunc(s.open, func(a, b *node) int { return cmp.Compare(a.load, b.load) })
		}
		for range layout.Replicas {
			g.add(s.target(g, nil, anyNode))
		}
		slices.SortStableFunc(g.members, func(a, b *node) int {
			return cmp.Or(compareBools(g.prefers(b.Zone), g.prefers(a.Zone)), a.leads-b.leads, s.leadsIn[a.Zone]-s.leadsIn[b.Zone])
		})
		g.members[0].leads++
		s.countLead(g, g.members[0], 1)
		for _, n := range g.members {
			g.Nodes = append(g.Nodes, n.Id)
		}
	}
}
