package placement

import "slices"

// Groups that lie on the same nodes share their messages and their syncs. Such a copyset is made of the first node of each zone,
// or of the second, and so on. Spread begins that way, and splits keep it. No replica is moved just for that, but where the
// balancer has moved one replica of a group to another copyset, it takes the others there before it breaks up a further group.

// inTurn orders nodes by taking one from each zone in turn.
func inTurn(nodes []*node) []*node {
	turn, inZone := map[*node]int{}, map[string]int{}
	for _, n := range nodes {
		inZone[n.Zone]++
		turn[n] = inZone[n.Zone]
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return turn[a] - turn[b] })
}

// copysets gives that of each node which is wanted.
func (s *survey) copysets() map[*node][]*node {
	var wanted []*node
	for _, n := range s.layout.Nodes {
		if s.nodes[n.Id].wanted() {
			wanted = append(wanted, s.nodes[n.Id])
		}
	}
	sets := map[*node][]*node{}
	for set := range slices.Chunk(inTurn(wanted), max(int(s.layout.Replicas), 1)) {
		for _, n := range set {
			sets[n] = set
		}
	}
	return sets
}

// rejoining is the node of a copyset to which g's replica on from can go in place of the lightest, at little cost to the balance. It may be nil.
func (g *group) rejoining(copyset []*node, from, lightest *node) *node {
	slack := leastGainShare * from.load
	if slack < g.weight { // With so few replicas on a node, each counts for too much.
		return nil
	}
	for _, n := range copyset {
		if n.isOpen() && n.isFit() && n.hasSpaceFor(g) && !slices.Contains(g.members, n) && g.crowd(n.Zone, from) == g.crowd(lightest.Zone, from) &&
			n.load <= lightest.load+slack && pays(g.weight, from.load, from.replicas, n.load) {
			return n
		}
	}
	return nil
}
