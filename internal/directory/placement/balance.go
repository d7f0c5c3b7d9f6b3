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
// Replicas that follow their group to its copyset go first. Then the heaviest groups choose first, and in each the heaviest node.
func (r *round) balanceReplicas() {
	if r.seat != nil {
		return
	}
	type replica struct {
		*group
		from *node
	}
	var others []replica
	copysets, promised := r.copysets(), map[*node]bool{}
	groups := slices.SortedStableFunc(slices.Values(r.groups), func(a, b *group) int { return cmp.Compare(b.weight, a.weight) })
	for _, g := range groups {
		heaviestFirst := slices.SortedStableFunc(slices.Values(g.members), func(a, b *node) int { return cmp.Compare(b.load, a.load) })
		for _, from := range heaviestFirst {
			to, why := r.betterPlace(g, from)
			if to == nil || !r.lasted(finding{"misplaced", g.Id, from.Id}, r.waitFor(why)) {
				continue
			}
			if to = g.rejoining(copysets[g.members[len(g.members)-1]], from, to); to == nil { // The last is the newest.
				others = append(others, replica{g, from})
			} else if !r.tryMove(g, from, to, "it follows its group to lighter nodes") && !g.isAboutToSplit() && (g.moving() || g.obstacle() == "") {
				promised[from], promised[to] = true, true
			}
		}
	}
	// A node takes few of these at once, however small. Or it would be full before any replica could follow its group there.
	mayBreakUp := func(from, to *node) bool { return !promised[from] && !promised[to] && to.moves < MovesPerNode }
	for _, each := range others {
		if each.obstacle() != "" || !r.hasRoom(each.group) {
			continue
		}
		if to, why := r.betterPlace(each.group, each.from); to != nil && (why == forZones || mayBreakUp(each.from, to)) {
			r.tryMove(each.group, each.from, to, why)
		}
	}
}

func (r *round) tryMove(g *group, from, to *node, why string) (begun bool) {
	if begun = !g.isAboutToSplit() && g.obstacle() == "" && to.hasRoom() && r.hasRoom(g); begun {
		r.move(g, why, []*node{from}, []*node{to})
	}
	return begun
}

// betterPlace is nil unless g's replica on from should go elsewhere. Zones count for more than load.
func (s *survey) betterPlace(g *group, from *node) (to *node, why string) {
	to = s.target(g, from, func(n *node) bool { return n.isFit() && n.hasSpaceFor(g) })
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
