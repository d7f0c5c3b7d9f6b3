package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// plan makes a new placement, and tells nobody.
func (g *group) plan(nodes ...uint32) {
	g.note("place the group on %v", nodes)
	leaving := slices.Concat(g.placement.Nodes, g.placement.Leaving)
	leaving = slices.DeleteFunc(leaving, func(id uint32) bool { return slices.Contains(nodes, id) })
	g.ids, g.placement = nodes, &replica.Placement{Version: g.placement.Version + 1, Nodes: nodes, Leaving: leaving, Recoveries: g.placement.Recoveries}
}

func (g *group) tell(ids ...uint32) {
	for _, id := range ids {
		g.told[id] = g.placement
		if p := g.procs[id]; p != nil && p.r != nil {
			p.Do(func() { p.r.Place(g.told[id]) })
		}
	}
}

// place tells the nodes that are up, and starts those that are new to the group.
func (g *group) place(nodes ...uint32) {
	fresh := slices.DeleteFunc(slices.Clone(nodes), func(id uint32) bool { return g.told[id] != nil })
	g.plan(nodes...)
	g.tell(append(g.running(), fresh...)...)
	g.start(fresh...)
}

// arrive does a controller's part: once any replica says that it may, it deletes the folders that are left behind.
func (g *group) arrive() {
	g.t.Helper()
	g.await("the group to arrive", func() bool {
		return slices.ContainsFunc(g.running(), func(id uint32) bool { return g.status(id).Placed == g.placement.Version })
	})
	for _, id := range g.placement.Leaving {
		g.Node(id).SwapDisk(nil)
		delete(g.told, id)
	}
	g.placement = &replica.Placement{Version: g.placement.Version, Nodes: g.ids, Recoveries: g.placement.Recoveries}
	g.tell(g.running()...)
}

func (g *group) move(nodes ...uint32) {
	g.t.Helper()
	g.place(nodes...)
	g.arrive()
	g.settle()
}

// voters are the nodes that have one in the table of a node.
func (g *group) voters(id uint32) (nodes []uint32) {
	for _, m := range g.status(id).Members {
		if !m.Learner {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (g *group) awaitVoters(id uint32, nodes ...uint32) {
	g.t.Helper()
	g.await(fmt.Sprint("voters ", nodes), func() bool { return slices.Equal(g.voters(id), nodes) })
}

func TestMovesUnderLoad(t *testing.T) {
	for name, way := range map[string][][]uint32{
		"a follower":          {{1, 2, 3}, {1, 2, 4}},
		"the leader":          {{1, 2, 3}, {2, 3, 4}},
		"all, and back":       {{1, 2, 3}, {4, 5, 6}, {1, 2, 3}},
		"a group of one":      {{1}, {2}, {1}},
		"to three, and back":  {{1}, {1, 2, 3}, {3}},
		"to five, and back":   {{1, 2, 3}, {1, 2, 3, 4, 5}, {3, 4, 6}},
		"to five from one":    {{1}, {2, 3, 4, 5, 6}, {7}},
		"to where it is, too": {{1, 2, 3}, {3, 2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, len(way[0]), smallLog)
			g.write(100)
			stop := g.load(5 * time.Millisecond)
			for _, nodes := range way[1:] {
				g.place(nodes...)
				g.arrive()
				g.write(5)
			}
			stop()
			g.settle()
			for i := 1; i < len(g.history); i++ {
				// An election would take longer than this, in virtual time.
				if gap := g.proposed[g.history[i].number] - g.proposed[g.history[i-1].number]; gap > 100*time.Millisecond {
					t.Fatalf("no write got through for %v", gap)
				}
			}
		})
	}
}

func TestDeadMemberIsReplaced(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.kill(1)
	g.move(2, 3, 4)
	g.kill(2)
	g.write(5)
}

// Seating one and then removing one would stop for good in one of these, and the other order in the other.
func TestAnyOneDiskMayBeLostAsSeatsChange(t *testing.T) {
	for _, story := range []struct {
		lost    uint32
		returns bool // node 3, which is down at first
	}{{4, false}, {2, true}} {
		g := newGroup(t, 1, 3)
		g.write(5)
		g.kill(3)
		g.place(1, 2, 4)
		g.await("the voters to change", func() bool { return !slices.Equal(g.voters(1), []uint32{1, 2, 3}) })
		g.Node(story.lost).SwapDisk(nil)
		if story.returns {
			g.start(3)
		}
		g.write(5)
		g.start(story.lost)
		g.arrive()
		g.settle()
	}
}

func TestTargetThatNeverComesHoldsUpNoOther(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.kill(2)
	g.place(1, 4, 5)
	g.kill(5)
	g.awaitVoters(1, 1, 3, 4) // the dead one goes first
	g.Run(time.Minute)
	if g.status(1).Placed != 0 || !slices.Equal(g.voters(1), []uint32{1, 3, 4}) {
		t.Fatal("the group went on without node 5")
	}
	g.move(1, 4, 6)
}

func TestGroupOfOneGrowsOnlyWhenAllAreReady(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.place(1, 2, 3)
	g.kill(3)
	g.await("a learner", func() bool { return g.status(2).Role == replica.RoleLearner })
	g.Run(5 * time.Second)
	g.kill(2, 1)
	g.start(1)
	if took := g.await("a leader", func() bool { return g.leading(1) != 0 }); took > time.Second {
		t.Fatalf("a dead learner kept the only voter waiting for %v", took)
	}
	g.start(2, 3)
	g.arrive()
	g.settle()
}

func TestGroupDoesNotShrinkOntoADeadNode(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.kill(2)
	g.write(1)
	g.Run(time.Second)
	g.place(1, 2, 3)
	g.Run(20 * time.Second)
	if len(g.voters(1)) != 5 {
		t.Fatal("the group gave up sound voters for a dead one")
	}
	g.start(2)
	g.arrive()
	g.settle()
}

func TestPlacementChangesAtEveryStageOfAMove(t *testing.T) {
	for steps := range 8 {
		g := newGroup(t, uint64(steps), 3)
		g.write(5)
		g.place(3, 4, 5)
		g.Run(time.Duration(steps) * 100 * time.Millisecond)
		g.move(1, 2, 6)
		g.write(5)
	}
}

func TestLeaderWithAnOldPlacementDoesNotTurnBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.plan(1, 2, 4)
	g.tell(1, 4)
	g.start(4)
	g.await("a learner", func() bool { return g.status(4).Role == replica.RoleLearner })
	g.kill(1)
	g.awaitVoters(2, 1, 2, 4)
	g.write(5)
	g.Run(10 * time.Second)
	// Node 3 still believes that it belongs here, and asks to join.
	if s := g.status(3); s.Role != replica.RoleRemoved || s.Serving || len(g.status(2).Members) != 3 {
		t.Fatal("node 3 is back")
	}
}

func TestRemovedMemberThatMissedItDisturbsNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Net.Isolate(1)
	g.plan(2, 3, 4)
	g.tell(2, 3, 4)
	g.start(4)
	g.awaitVoters(2, 2, 3, 4)
	term := g.status(2).Term
	g.Net.Heal()
	g.await("node 1 to learn of it", func() bool { return g.status(1).Role == replica.RoleRemoved })
	g.Run(10 * time.Second)
	if g.status(1).Serving || g.status(2).Term != term {
		t.Fatal("node 1 still takes part")
	}
}

func TestNodeReturnsBeforeItHasDeletedItsFolder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.place(1, 2, 4)
	g.await("node 3 to be removed", func() bool { return g.status(3).Role == replica.RoleRemoved })
	g.write(5)
	g.move(1, 2, 3)
	if g.isFounder(3) {
		t.Fatal("a member came back from its removal")
	}
}

// The leader forgets, in a crash, that the last removal was committed. By then the other folder is gone.
func TestOldNodesAreLetGoOnlyWhenNoRestartCanNeedThem(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.place(2)
	g.await("a learner", func() bool { return g.status(2).Role == replica.RoleLearner })
	g.procs[2].holdFlushes = true
	g.arrive()
	g.powerCut(2)
	g.start(2)
	g.write(5)
}

// The three old members know that they are removed, and are silent. Of the new ones only the
// leader knew, and it comes back with the shortest log.
func TestNewVotersLearnOfTheLastStepWithoutALeader(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.place(4, 5, 6)
	g.await("a new leader in the last joint table", func() bool {
		voters := g.voters(g.leading(4, 5, 6))
		return len(voters) > 3 && slices.Equal(voters[len(voters)-3:], []uint32{4, 5, 6})
	})
	leader := g.leading(4, 5, 6)
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		return m.Raft != nil && to > 3 && len(g.voters(leader)) == 3
	})
	g.await("the old members to be removed", func() bool { return g.status(1).Role == replica.RoleRemoved && g.status(2).Role == replica.RoleRemoved })
	g.kill(leader)
	g.Net.Drop = nil
	g.write(5)
}

func TestReadThatAwaitsAnOldVoterEndsWhenThatIsRemoved(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.place(2)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		return raftType(m) == raftpb.MsgHeartbeatResp && len(m.Raft.Context) > 0
	})
	g.await("the new leader", func() bool { return g.leading(2) != 0 })
	g.procs[2].Do(g.procs[2].read)
	g.Run(time.Millisecond)
	if g.barriers > 0 {
		t.Fatal("the story needs a read that waits")
	}
	g.await("the read", func() bool { return g.barriers == 1 })
}

func TestAFollowerThatAsksGetsTheLead(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Run(3 * time.Second) // The group rests.
	ask := func(node, leader replica.NodeID) {
		p := g.procs[node]
		p.Do(func() { p.r.AskForLead(leader) })
	}
	ask(2, 3)
	if g.Run(time.Second); g.leading(g.ids...) != 1 {
		t.Fatal("a request to a node that does not lead has moved the lead")
	}
	ask(2, 1)
	ask(3, 1)
	if g.Run(200 * time.Millisecond); g.leading(2, 3) == 0 {
		t.Fatal("neither follower leads")
	}
	g.write(1)
}

func TestHandOverTo(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.kill(2)
	g.Run(time.Second)
	p := g.procs[1]
	p.Do(func() {
		if p.r.HandOverTo(2) || p.r.HandOverTo(1) || p.r.HandOverTo(4) || !p.r.HandOverTo(3) {
			t.Error("only node 3 can take over")
		}
	})
	g.Run(100 * time.Millisecond)
	if g.leading(g.ids...) != 3 {
		t.Fatal("node 3 does not lead")
	}
}
