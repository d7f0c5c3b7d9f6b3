package placement

import (
	"cmp"
	"fmt"
	"slices"
)

// A move or a hand-over must leave the receiver lighter than the giver was, by both of these.
const (
	leastGain      = 0.5
	leastGainShare = 0.15
)

// pays tells whether a weight should go from a node that carries load, in count pieces, to one that carries other.
//
// Each shift that pays lowers the sum of the squares of all loads, so they come to an end.
// A piece that is much smaller than the giver's others is not what makes it heavy, and stays:
// or idle partitions would be chased around by every hot spot.
func pays(weight, load float64, count int, other float64) bool {
	return weight >= max(leastGain, load/float64(count)/2) && load-(other+weight) >= max(leastGain, leastGainShare*load)
}

// balanceReplicas takes replicas out of zones that have too many, and off nodes that are too heavy.
// The heaviest groups choose first, and in each the heaviest node.
func (r *round) balanceReplicas() {
	groups := slices.SortedStableFunc(slices.Values(r.groups), func(a, b *group) int { return cmp.Compare(b.weight, a.weight) })
	for _, g := range groups {
		heaviestFirst := slices.SortedStableFunc(slices.Values(g.members), func(a, b *node) int { return cmp.Compare(b.load, a.load) })
		for _, from := range heaviestFirst {
			to, why := r.betterPlace(g, from)
			if to == nil || !r.lasted(finding{"misplaced", g.Id, from.Id}, r.waitFor(why)) {
				continue
			}
			if g.SplitAt == 0 && g.obstacle() == "" && to.hasRoom() && r.hasRoom(g) {
				r.move(g, why, []*node{from}, []*node{to})
			}
		}
	}
}

// betterPlace is nil unless g's replica on from should go elsewhere. Zones count for more than load.
func (s *survey) betterPlace(g *group, from *node) (to *node, why string) {
	to = s.target(g, from, func(n *node) bool { return !n.ailing && !n.shunned })
	if to == nil || !from.wanted() || !from.answers() {
		return nil, ""
	}
	switch there, here := g.crowd(to.Zone, from), g.crowd(from.Zone, from); {
	case there < here && there == zoneWanted:
		return to, forPreference
	case there < here:
		return to, forZones
	case there == here && pays(g.weight, from.load, from.replicas, to.load):
		return to, fmt.Sprintf("it weighs %.1f, and the nodes carry %.1f and %.1f", g.weight, from.load, to.load)
	}
	return nil, ""
}
