package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

const (
	ownTurn   = "its turn"
	spareNode = "a spare node: add one with `keelson node --join`"
	// fewNodes is a cluster so small that a silent node or two may leave a replica nowhere to go.
	fewNodes = 16
)

// Concerned are the nodes whose statuses tell how the operations are getting on.
func Concerned(layout *api.Layout) []uint32 {
	concerned := map[uint32]bool{}
	s := newSurvey(layout, nil)
	for _, n := range layout.Nodes {
		if n.Duty == api.Duty_DUTY_REMOVE {
			concerned[n.Id] = true
		}
	}
	for _, g := range s.groups {
		if g.unsettled(layout.Replicas) || s.strays(g) {
			for _, id := range g.Hosts() {
				concerned[id] = true
			}
		}
	}
	if len(concerned) > 0 && len(layout.Nodes) <= fewNodes {
		for _, n := range layout.Nodes {
			concerned[n.Id] = true
		}
	}
	return slices.Sorted(maps.Keys(concerned))
}

// Operations lists what the layout asks for and the cluster has not done. Which they are depends
// on the layout alone, and the statuses only explain.
func Operations(layout *api.Layout, statuses Statuses) (operations []*api.Operation) {
	s := newSurvey(layout, statuses)
	list := func(kind string, subject uint32, progress, waiting string) {
		operations = append(operations, &api.Operation{Kind: kind, Subject: subject, Progress: progress, Waiting: waiting})
	}
	held, shortage := s.holdings(), s.shortage()
	for _, n := range layout.Nodes {
		if groups := held[n.Id]; len(groups) > 0 || n.Duty == api.Duty_DUTY_REMOVE {
			kind := map[api.Duty]string{api.Duty_DUTY_HOST: "replace", api.Duty_DUTY_DRAIN: "drain", api.Duty_DUTY_REMOVE: "remove"}[n.Duty]
			waiting := s.waitingOf(groups, shortage)
			if len(groups) == 0 {
				if g := s.countingOn(n.Id); g != nil {
					waiting = fmt.Sprintf("%v to do without its vote, as after a vouch that gave up a move: keep the node running", g)
				} else if name := s.nodes[n.Id].status.GetSetAside(); name != "" {
					waiting = fmt.Sprintf("you to take away its folder %s, which has another history", name)
				}
			}
			list(kind, n.Id, fmt.Sprint("replicas to go: ", len(groups)), waiting)
		}
	}
	resized := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool {
		return len(g.Nodes) == int(layout.Replicas) && !g.Resizing && !s.strays(g)
	})
	if len(resized) > 0 {
		list("replicas", layout.Replicas, fmt.Sprintf("%d of %d groups done", len(s.groups)-len(resized), len(s.groups)), s.waitingOf(resized, shortage))
	}
	for _, g := range s.groups {
		if g.moving() {
			list("move", g.Id, g.course(), g.arrival())
		}
		switch {
		case g.Splitting:
			list("split", g.Id, fmt.Sprint("2 of 3: getting ready to split at slot ", g.SplitAt), g.unready())
		case g.SplitAt != 0:
			list("split", g.Id, fmt.Sprint("1 of 3: to be split at slot ", g.SplitAt), cmp.Or(g.splitObstacle(), ownTurn))
		case g.OtherHalf > g.Id:
			upper := s.group(g.OtherHalf)
			list("split", g.Id, fmt.Sprintf("3 of 3: slots %d-%d go to %v", upper.Slot, upper.SlotEnd-1, upper), cmp.Or(g.unsplit(), upper.unsplit(), "the directory to record it"))
		}
	}
	return operations
}

// shortage is what to wait for if too few nodes can take a replica.
func (s *survey) shortage() string {
	usable, remedy := 0, spareNode
	for _, n := range s.layout.Nodes {
		switch n := s.nodes[n.Id]; {
		case !n.wanted():
		case n.silent():
			remedy = fmt.Sprintf("node %d (silent), or %s", n.Id, spareNode)
		case n.failure() != "":
			remedy = fmt.Sprintf("the disk of node %d, or %s", n.Id, spareNode)
		default:
			usable++
		}
	}
	return choose(usable < int(s.layout.Replicas), remedy, "")
}

// waitingOf is what stands between groups and the moves that they need.
func (s *survey) waitingOf(groups []*group, shortage string) string {
	if i := slices.IndexFunc(groups, (*group).moving); i >= 0 {
		g := groups[i]
		return fmt.Sprintf("the move of %v %s, and so for %s", g, g.course(), g.arrival())
	}
	for _, g := range groups {
		switch obstacle := g.obstacle(); {
		case g.leader == nil:
			return fmt.Sprint("a leader of ", g)
		case shortage != "":
			return shortage
		case obstacle != "" && g.broken(s.layout.Replicas) == nil:
			return obstacle
		case len(g.members) > int(s.layout.Replicas) && (s.seat == nil || slices.Contains(g.members, s.seat)):
			return fmt.Sprintf("a scrub of the replicas of %v that are to stay", g)
		}
		if n := s.seat; n != nil && n.status != nil && !slices.Contains(g.members, n) && (!n.isOpen() || !n.hasSpaceFor(g)) {
			return fmt.Sprintf("%snode %d, which is to hold all groups: %s, or drain it so that another is chosen",
				choose(n.isOpen(), "room on ", ""), n.Id, choose(n.isOpen(), n.howToMakeRoom(), "bring it back"))
		}
		if n := s.awaitedBy(g); n != nil && n.isOpen() {
			return fmt.Sprintf("room on node %d, which has the right zone: %s or add a node there", n.Id, n.howToMakeRoom())
		} else if n != nil && n.status != nil {
			return fmt.Sprintf("node %d, which is away and has the right zone", n.Id)
		}
		if s.target(g, nil, anyNode) != nil && s.target(g, nil, func(n *node) bool { return n.hasMemoryFor(g) }) == nil {
			return fmt.Sprintf("memory for %v: raise a node's --memory, or add a node", g)
		}
		if s.target(g, nil, anyNode) != nil && s.target(g, nil, func(n *node) bool { return n.hasSpaceFor(g) }) == nil {
			return fmt.Sprintf("room for %v: delete data, grow a disk or add a node", g)
		}
	}
	return ownTurn
}

func (n *node) howToMakeRoom() string {
	return choose(n.hasMemoryForMore(), "delete data, grow its disk", "raise its --memory")
}

// awaitedBy is the awaitedTarget of any replica that g has yet to get.
func (s *survey) awaitedBy(g *group) *node {
	hasSpace := func(n *node) bool { return n.hasSpaceFor(g) }
	for _, from := range g.members {
		if !from.wanted() {
			if n := s.awaitedTarget(g, from, s.target(g, from, hasSpace)); n != nil {
				return n
			}
		}
	}
	to := s.target(g, nil, hasSpace)
	if to == nil || len(g.members) >= int(s.layout.Replicas) {
		return nil
	}
	awaited := s.awaitedTarget(g, nil, to)
	g.add(to)
	defer g.drop(to)
	return cmp.Or(awaited, s.awaitedBy(g))
}

// course says where a move goes.
func (g *group) course() string {
	return strings.TrimSpace(nodesText("from", g.Leaving) + " " + nodesText("to", g.Arriving))
}

// nodesText is, for instance, "to nodes 4, 5". It is empty without nodes.
func nodesText(preposition string, ids []uint32) string {
	if len(ids) == 0 {
		return ""
	}
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ", ")
	return preposition + choose(len(ids) > 1, " nodes ", " node ") + list
}

// arrival is what a move waits for.
func (g *group) arrival() string {
	if g.leader == nil {
		return fmt.Sprint("a leader of ", g)
	}
	if g.report.Disagrees {
		return fmt.Sprintf("its replicas to agree (node %d: %s)", g.leader.Id, g.report.Problem)
	}
	for _, n := range g.members {
		if trouble := g.trouble(n); trouble != "" && slices.Contains(g.Arriving, n.Id) {
			return fmt.Sprintf("node %d (%s)", n.Id, trouble)
		}
	}
	return "the group to change its members"
}
