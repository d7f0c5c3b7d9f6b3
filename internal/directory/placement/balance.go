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
			if to == nil || !r.lasted(finding{"misplaced", g.Id, from.Id}, r.layout.Settings.BalanceAfterMs) {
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
	to = s.target(g, from, func(n *node) bool { return !n.ailing })
	if to == nil || !from.wanted() || !from.answers() {
		return nil, ""
	}
	switch there, here := g.inZone(to.Zone, from), g.inZone(from.Zone, from); {
	case there < here:
		return to, "its zone has too many"
	case there == here && pays(g.weight, from.load, from.replicas, to.load):
		return to, fmt.Sprintf("it weighs %.1f, and the nodes carry %.1f and %.1f", g.weight, from.load, to.load)
	}
	return nil, ""
}

// balanceLeaders hands leads to followers that lead less. Such a node has had all of its replicas
// well for the whole wait. No node takes part in two hand-overs at once.
func (r *round) balanceLeaders() {
	engaged := map[*node]bool{}
	for _, g := range r.groups {
		if g.obstacle() != "" {
			continue
		}
		from := g.leader
		for _, to := range slices.SortedStableFunc(slices.Values(g.members), func(a, b *node) int { return cmp.Compare(a.led, b.led) }) {
			if to.ailing || !to.wanted() || !pays(g.leadWeight, from.led, from.leads, to.led) {
				continue
			}
			f := finding{"better leader", g.Id, to.Id}
			if !r.lasted(f, r.layout.Settings.BalanceAfterMs) || engaged[from] || engaged[to] {
				continue
			}
			delete(r.held, f) // An attempt holds up writes, so one that fails is not repeated at once.
			engaged[from], engaged[to] = true, true
			r.HandOvers = append(r.HandOvers, HandOver{g.Id, from.Id, to.Id})
			r.Notes = append(r.Notes, fmt.Sprintf("the lead of %v goes from node %d to node %d: it weighs %.1f, and they lead %.1f and %.1f",
				g, from.Id, to.Id, g.leadWeight, from.led, to.led))
		}
	}
}
