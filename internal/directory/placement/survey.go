package placement

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

// A replica weighs 1 for being there, and 1 more for each of these. A lead weighs the same, but for size.
const (
	commandsPerWeight = 2000
	bytesPerWeight    = 2 << 30
	// directoryWeight is below leastGain, so the directory is never moved just to even things out.
	directoryWeight = 0.25
)

// survey joins a layout to the statuses.
type survey struct {
	layout *api.Layout
	nodes  map[uint32]*node
	groups []*group
	// open are the nodes that can take a replica, lightest first, and zones are theirs.
	open  []*node
	zones []string
	// moves counts those under way.
	moves int
	// leadsIn counts the data partitions that are led in each zone.
	leadsIn map[string]int
	// seat is the node on which all groups belong, if they have one replica.
	seat *node
}

type node struct {
	*api.Node
	status *api.NodeStatus
	// load is the weight of the replicas that it should have, and led that of its leads.
	load, led       float64
	replicas, leads int
	// halves counts the replicas that splits are about to add.
	halves int
	// dataLeads leaves out the directory.
	dataLeads int
	// moves counts those in which it sends or receives a replica, and moveCosts adds up what they cost.
	moves, moveCosts int
	// ailing is set if a replica that it has had for some time is not well, or any has an ailment.
	// Neither balance nor a preferred zone gives such a node anything.
	ailing bool
	// dead is set if it is not wanted, and has failed for longer than a restart takes.
	dead bool
	// shunned is set if a replica has lately stalled on it.
	shunned bool
	// arrivingBytes is the size of the replicas that are on their way to it.
	arrivingBytes int64
}

type group struct {
	*api.Partition
	// members are the layout's Nodes.
	members []*node
	// leader and its report are nil if no node says that it leads.
	leader             *node
	report             *api.ReplicaStatus
	weight, leadWeight float64
	// leaderZones are those in which it should be led. The directory has none.
	leaderZones []string
	// stalled are the members whose replicas have been waited for long enough.
	stalled []*node
}

func newSurvey(layout *api.Layout, statuses Statuses) *survey {
	s := &survey{layout: layout, nodes: make(map[uint32]*node, len(layout.Nodes)), leadsIn: map[string]int{}}
	for _, n := range layout.Nodes {
		s.nodes[n.Id] = &node{Node: n, status: statuses[n.Id]}
	}
	for _, p := range layout.Partitions {
		s.groups = append(s.groups, s.newGroup(p))
	}
	for _, n := range layout.Nodes {
		if n := s.nodes[n.Id]; n.isOpen() {
			s.open, s.zones = append(s.open, n), append(s.zones, n.Zone)
		}
	}
	slices.Sort(s.zones)
	s.zones = slices.Compact(s.zones)
	s.sortOpen()
	s.findSeat()
	return s
}

func (s *survey) newGroup(p *api.Partition) *group {
	g := &group{Partition: p}
	var figures *api.ReplicaStatus // the leader's, or else any replica's
	for _, id := range p.Hosts() {
		r := s.nodes[id].replica(p.Id)
		if r.Leads() && r.Term >= g.report.GetTerm() {
			g.leader, g.report = s.nodes[id], r
		}
		figures = cmp.Or(g.report, figures, r)
	}
	g.leadWeight = 1 + float64(figures.GetCommandsPerS())/commandsPerWeight
	g.weight = g.leadWeight + float64(figures.GetBytes())/bytesPerWeight
	if p.Slot == api.DirectorySlot {
		g.weight, g.leadWeight = directoryWeight, directoryWeight
	} else {
		g.leaderZones = s.layout.Settings.GetLeaderZones()
	}
	for _, id := range p.Nodes {
		g.add(s.nodes[id])
	}
	if g.Splitting {
		g.expectHalves()
	}
	if g.leader != nil {
		s.countLead(g, g.leader, 1)
	}
	s.countMove(g, 1)
	return g
}

// findAiling blames no node for a group's election that the planner has caused.
func (s *survey) findAiling(handed recentHandOvers) {
	for _, g := range s.groups {
		_, electing := handed[g.Id]
		for _, n := range g.members {
			excused := electing || slices.Contains(g.Arriving, n.Id) || g.OtherHalf != 0
			n.ailing = n.ailing || n.replica(g.Id).GetAilment() != nil || !g.well(n) && !excused
		}
	}
}

// countMove adds g's move to those under way, or takes it away again. One that has no leader or
// waits for a silent node, a failed disk or the end of a tie costs nothing, and must not hold up the others.
func (s *survey) countMove(g *group, n int) {
	if !g.moving() || g.leader == nil || g.report.Disagrees || slices.ContainsFunc(g.Arriving, func(id uint32) bool { return !s.nodes[id].works() }) {
		return
	}
	s.moves += n
	count := func(on *node) { on.moves, on.moveCosts = on.moves+n, on.moveCosts+n*g.moveCost() }
	count(g.leader)
	for _, id := range g.Arriving {
		if id != g.leader.Id {
			count(s.nodes[id])
			s.nodes[id].arrivingBytes += int64(n) * int64(g.report.Bytes)
		}
	}
}

// moveCost is as how many small moves one of g counts. g must have a leader.
func (g *group) moveCost() int {
	return choose(g.report.Bytes < smallBytes && g.report.CommandsPerS < quietCommandsPerS, 1, smallMoves)
}

func (s *survey) group(id uint32) *group {
	if i := slices.IndexFunc(s.groups, func(g *group) bool { return g.Id == id }); i >= 0 {
		return s.groups[i]
	}
	return nil
}

func (s *survey) sortOpen() {
	slices.SortFunc(s.open, func(a, b *node) int { return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.Id, b.Id)) })
}

// target is where a further replica of g should go, once from has left it: of the fit nodes in the zones
// with the least crowd, the lightest. It may be nil, and so may from.
func (s *survey) target(g *group, from *node, fit func(*node) bool) (best *node) {
	fewest := len(g.members) // in any zone, so that the search can end at a node that has as few
	for _, zone := range s.zones {
		fewest = min(fewest, g.crowd(zone, from))
		if fewest == 0 && len(g.leaderZones) == 0 {
			break
		}
	}
	least := len(g.members) + 1
	for _, n := range s.open {
		if crowd := g.crowd(n.Zone, from); crowd < least && !slices.Contains(g.members, n) && s.mayTake(n) && fit(n) {
			best, least = n, crowd
			if crowd == fewest {
				break
			}
		}
	}
	return best
}

func anyNode(*node) bool { return true }

func (n *node) isOpen() bool  { return n.wanted() && n.works() && !n.status.Stopping }
func (n *node) isFit() bool   { return !n.ailing && !n.shunned }
func (n *node) wanted() bool  { return n.Duty == api.Duty_DUTY_HOST && !n.Lost }
func (n *node) answers() bool { return n.status != nil && n.status.Error == "" }
func (n *node) silent() bool  { return n.status.GetError() != "" }

// hasSpaceFor tells whether the node has the memory for a replica of g, and its disk would not be nearly full with one.
func (n *node) hasSpaceFor(g *group) bool {
	return n.hasMemoryFor(g) && (n.status.DiskSpareBytes == nil || *n.status.DiskSpareBytes >= n.arrivingBytes+int64(g.report.GetBytes()))
}

// hasMemoryFor never refuses the directory, which is small, and without which nothing can be repaired.
func (n *node) hasMemoryFor(g *group) bool {
	return g.Slot == api.DirectorySlot || n.hasMemoryForMore()
}

func (n *node) hasMemoryForMore() bool {
	return n.status.MostReplicas == 0 || n.replicas+n.halves < int(n.status.MostReplicas)
}

// mayHaveSpaceFor leaves out the replicas that are on their way, since nothing says how much of them is on the disk already.
func (n *node) mayHaveSpaceFor(g *group) bool {
	return n.hasMemoryFor(g) && (n.status.DiskSpareBytes == nil || *n.status.DiskSpareBytes >= int64(g.report.GetBytes()))
}

func (n *node) replica(partition uint32) *api.ReplicaStatus {
	for _, r := range n.status.GetReplicas() {
		if r.Partition == partition {
			return r
		}
	}
	return nil
}

func (g *group) String() string {
	if g.Slot == api.DirectorySlot {
		return "the directory"
	}
	return fmt.Sprint("partition ", g.Id)
}

func (g *group) add(n *node) {
	g.members = append(g.members, n)
	n.load += g.weight
	n.replicas++
}

func (g *group) drop(n *node) {
	g.members = slices.DeleteFunc(g.members, func(m *node) bool { return m == n })
	n.load -= g.weight
	n.replicas--
}

// inZone counts g's replicas in a zone, apart from that on one node. Nodes that name none share none.
func (g *group) inZone(zone string, apartFrom *node) (count int) {
	for _, n := range g.members {
		if zone != "" && n.Zone == zone && n != apartFrom {
			count++
		}
	}
	return count
}

func (g *group) moving() bool { return len(g.Arriving)+len(g.Leaving) > 0 }

// unsettled is true while an operation concerns g, which should have so many replicas.
func (g *group) unsettled(replicas uint32) bool {
	return g.SplitAt != 0 || g.mustGoOn(replicas)
}

// mustGoOn is true of a group with an operation other than a split that has yet to divide it.
func (g *group) mustGoOn(replicas uint32) bool {
	return g.moving() || g.OtherHalf != 0 || len(g.members) != int(replicas) ||
		slices.ContainsFunc(g.members, func(n *node) bool { return !n.wanted() })
}

func (g *group) well(n *node) bool { return g.trouble(n) == "" }

// trouble is what keeps n's replica of g from being a voter that is up to date.
func (g *group) trouble(n *node) string {
	switch r := n.replica(g.Id); {
	case !n.answers():
		return "silent"
	case n.status.Stopping:
		return "stopping"
	case r == nil:
		return "its replica is not open"
	case r.Problem != "":
		return r.Problem
	case !r.TakesPart():
		return r.Role
	case slices.Contains(g.report.GetBehind(), n.Id):
		return "behind the leader"
	}
	return ""
}

// unwell is what g waits for, unless it has a leader and all of its replicas are well.
func (g *group) unwell() string {
	for _, n := range g.members {
		if trouble := g.trouble(n); trouble != "" {
			return fmt.Sprintf("node %d (%s)", n.Id, trouble)
		}
	}
	if g.leader == nil {
		return fmt.Sprint("a leader of ", g)
	}
	return ""
}

// obstacle is why no move of g may begin, unless it is to repair a replica.
func (g *group) obstacle() string {
	switch {
	case g.moving():
		return fmt.Sprint("the move of ", g)
	case g.Splitting || g.OtherHalf != 0:
		return fmt.Sprint("the split of ", g)
	}
	return g.unwell()
}
