package placement

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
)

// One replica means one node: all groups then belong on the same node, the seat, and the others only wait.
// The layout does not name it. It is where the lone replicas are, so it changes only if that node is drained or lost.
// journal/design/one-replica-one-node.md has the reasons.

// OneNodeSince is the first format that has no cluster with one replica on several nodes.
const OneNodeSince = 13

// OnlyHolder is the node that has all of a cluster's replicas, apart from those that are still being made. It is 0 if there is none.
func OnlyHolder(layout *api.Layout) (holder uint32) {
	for _, p := range layout.Partitions {
		holders := holdersOf(p)
		if len(holders) != 1 || holder != 0 && holder != holders[0] {
			return 0
		}
		holder = holders[0]
	}
	return holder
}

func holdersOf(p *api.Partition) []uint32 {
	return slices.DeleteFunc(p.Hosts(), func(id uint32) bool { return slices.Contains(p.Arriving, id) })
}

// checkOneNode refuses to raise the format while lone replicas are, or may soon be, on several nodes.
func checkOneNode(layout *api.Layout) *api.Error {
	var hosts []uint32
	for _, p := range layout.Partitions {
		if layout.Replicas == 1 || len(holdersOf(p)) <= 1 {
			hosts = append(hosts, p.Hosts()...)
		}
	}
	if hosts = slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) <= 1 {
		return nil
	}
	remedy := "wait until `keelson cluster status` shows that every group has its replicas"
	if layout.Replicas == 1 {
		remedy = "first run `keelson cluster replicas 3`, or empty all of them but one with `keelson cluster drain`"
	}
	return api.Errorf(api.Code_CODE_CONFLICT, "in format %d one replica means one node, and this cluster has lone replicas %s: %s",
		OneNodeSince, nodesText("on", hosts), remedy)
}

// findSeat leaves the seat nil if groups have several replicas, or if an older format has spread its lone ones.
func (s *survey) findSeat() {
	if s.seat = nil; s.layout.Replicas != 1 {
		return
	}
	// Of the groups that should have one node, placed counts all, and settled those that have arrived.
	placed, settled := map[*node]int{}, map[*node]int{}
	var bytes int64
	has := map[*node]int64{}
	for _, g := range s.groups {
		bytes += int64(g.report.GetBytes())
		for _, n := range g.members {
			has[n] += int64(g.report.GetBytes())
			if len(g.members) == 1 && n.wanted() {
				placed[n]++
				settled[n] += choose(len(g.Arriving) == 0, 1, 0)
			}
		}
	}
	if len(placed) > 1 && s.layout.Format < OneNodeSince {
		return
	}
	fits := func(n *node) bool {
		return n.isOpen() && (n.status.DiskSpareBytes == nil || *n.status.DiskSpareBytes >= bytes-has[n])
	}
	preferred := func(n *node) bool { return slices.Contains(s.layout.Settings.GetLeaderZones(), n.Zone) }
	for _, each := range s.layout.Nodes {
		n, best := s.nodes[each.Id], s.seat
		if n.wanted() && (best == nil || cmp.Or(
			cmp.Compare(settled[n], settled[best]), compareBools(!n.shunned, !best.shunned), cmp.Compare(placed[n], placed[best]),
			compareBools(n.isOpen(), best.isOpen()), compareBools(fits(n), fits(best)), compareBools(preferred(n), preferred(best)),
			cmp.Compare(n.replicas, best.replicas)) > 0) {
			s.seat = n
		}
	}
}

// mayTake is false of a node that only waits.
func (s *survey) mayTake(n *node) bool { return s.seat == nil || n == s.seat }

// strays is true of a group whose nodes are all wanted, and that has yet to come to the seat.
func (s *survey) strays(g *group) bool {
	return s.seat != nil && !slices.ContainsFunc(g.members, func(n *node) bool { return n == s.seat || !n.wanted() })
}

// gather takes g one move nearer to being on the seat alone. It gives up no copy before it has one there.
func (r *round) gather(g *group) {
	others := slices.DeleteFunc(slices.Clone(g.members), func(n *node) bool { return n == r.seat })
	switch unwanted := slices.IndexFunc(others, func(n *node) bool { return !n.wanted() }); {
	case len(others) == 0 || g.obstacle() != "" || !r.hasRoom(g):
	case len(others) < len(g.members):
		r.lower(g, others)
	case unwanted >= 0:
		r.replace(g, others[unwanted])
	case r.seat.isOpen() && r.seat.hasRoom() && r.seat.hasSpaceFor(g):
		r.move(g, "with one replica, all groups are on one node", others[len(others)-1:], []*node{r.seat})
	}
}
