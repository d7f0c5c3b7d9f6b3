package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// newRollCallGroup readmits nobody, so that the roll call alone decides when a wait ends.
func newRollCallGroup(t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) *group {
	g := newGroup(t, seed, size, tune...)
	g.readmitsNobody = true
	return g
}

// bothWays plays a story as nodes run, and again with no readmission that could make up for a flaw in the roll call.
func bothWays(t *testing.T, size int, story func(t *testing.T, g *group)) {
	t.Run("with readmission", func(t *testing.T) { story(t, newGroup(t, 1, size)) })
	t.Run("by the roll call alone", func(t *testing.T) { story(t, newRollCallGroup(t, 1, size)) })
}

// backup is a node's disk, and the placement that it knew then.
type backup struct {
	disk *virtual.Disk
	told *replica.Placement
}

func (g *group) backUp(id uint32) backup { return backup{g.Node(id).CopyDisk(), g.told[id]} }

// restore reboots the node too, so that no witness helps.
func (g *group) restore(id uint32, b backup) {
	g.Node(id).SwapDisk(b.disk)
	g.powerCut(id)
	g.told[id] = b.told
	g.start(id)
}

// staysAside checks that for a good while the node neither serves, nor takes part in Raft.
func (g *group) staysAside(id uint32) {
	g.t.Helper()
	drop := g.Net.Drop
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if from == id && m.Raft != nil {
			g.t.Fatalf("node %d sent a %v", id, raftpb.MessageType(m.Raft.Type))
		}
		return false
	})
	if g.RunUntil(20*time.Second, func() bool { return g.status(id).Serving || g.procs[id].leading }) {
		g.t.Fatalf("node %d serves", id)
	}
	g.Net.Drop = drop
}

// Node 1 is still a member, and none of those that its disk knows is. The newest writes are on node 4 alone.
func TestOldDiskWhosePeersHaveAllLeft(t *testing.T) {
	bothWays(t, 3, func(_ *testing.T, g *group) {
		g.write(5)
		old := g.backUp(1)
		g.move(1, 4, 5)
		g.kill(5)
		g.write(5)
		g.kill(4)
		g.restore(1, old)
		g.staysAside(1)
		g.requireWaiting(1, "nodes [2 3]")
		g.start(5) // which calls the roll, and so tells of the newer table
		g.staysAside(1)
		g.requireWaiting(1, "nodes [4]")
		g.start(4)
		g.settle()
	})
}

// Node 3 slept through the move, and its disk is sound. Node 2 has deleted its folder by right, and
// has been given the group again. So node 1's old disk gets an answer from all that it knows, and
// none of them remembers the move. With node 3 it would make a majority.
func TestOldDiskIsNotMisledByAFolderThatWasDeleted(t *testing.T) {
	bothWays(t, 3, func(_ *testing.T, g *group) {
		g.write(5)
		g.settle()
		old, asleep := g.backUp(1), g.told[3]
		g.kill(3)
		g.place(4, 5, 6)
		g.placement.Leaving = []uint32{1, 2} // or its disk would go too
		g.arrive()
		g.write(5)
		g.Net.Isolate(1, 2, 3)
		g.told[3] = asleep
		g.plan(2, 5, 6)
		g.tell(2, 4, 5, 6)
		g.start(2, 3)
		g.restore(1, old)
		g.staysAside(1)
		g.Net.Heal()
		g.await("both to learn that they are removed", func() bool {
			return g.status(1).Role == replica.RoleRemoved && g.status(3).Role == replica.RoleRemoved
		})
		g.arrive()
		g.settle()
	})
}

// Parents that restart at their fork make the child's first folders again, after it has left and is
// on its way back. No disk is old, and yet those three know only of each other.
func TestChildThatIsFoundedAgainLooksForItsFormerSelf(t *testing.T) {
	f := newFamily(t, 3)
	f.proposeFork()
	f.Run(time.Second)
	first := []*virtual.Disk{f.Node(1).CopyDisk(), f.Node(2).CopyDisk(), f.Node(3).CopyDisk()}
	f.becomeChild(1, 2, 3)
	f.move(4, 5, 6)
	f.write(5)
	f.plan(1, 2, 3)
	f.tell(4, 5, 6)
	f.Net.Isolate(1, 2, 3)
	for i, disk := range first {
		f.restore(uint32(i+1), backup{disk, f.placement})
	}
	f.staysAside(1)
	f.Net.Heal()
	f.arrive()
	f.settle()
}

// Node 2 has deleted its folder by right, is given the child again, and its parent founds a blank member there once
// more. Node 3 slept through the move, and with node 1's old disk it would make a majority.
func TestOldDiskIsNotMisledByABlankThatIsFoundedAgain(t *testing.T) {
	f := newFamily(t, 3)
	f.kill(2)
	f.proposeFork()
	f.Run(15 * time.Second)
	f.write(1000)
	f.start(2)
	f.settle()
	blank := f.Node(2).CopyDisk()
	f.becomeChild(1, 2, 3)
	f.settle()
	old, asleep := f.backUp(1), f.told[3]
	f.kill(3)
	f.place(4, 5, 6)
	f.placement.Leaving = []uint32{1, 2} // or its disk would go too
	f.arrive()
	f.write(5)
	f.Net.Isolate(1, 2, 3)
	f.told[3] = asleep
	f.plan(2, 5, 6)
	f.tell(4, 5, 6)
	f.start(3)
	f.restore(2, backup{blank, f.placement})
	f.restore(1, old)
	f.staysAside(1)
	f.Net.Heal()
	f.arrive()
	f.settle()
}

func TestOldDiskOfAGroupOfOneDoesNotElectItself(t *testing.T) {
	for name, story := range map[string]func(g *group, old backup){
		"its witness knows better": func(g *group, old backup) {
			g.Net.Isolate(1)
			g.Node(1).SwapDisk(old.disk)
			g.told[1] = old.told
			g.start(1)
			g.staysAside(1)
		},
		"its placement is newer": func(g *group, old backup) {
			g.Net.Isolate(1)
			g.restore(1, backup{old.disk, g.placement})
			g.staysAside(1)
		},
		"a leader calls it": func(g *group, old backup) {
			g.kill(1)
			g.write(1)
			g.restore(1, old)
		},
		"it hears all reports, and no leader": func(g *group, old backup) {
			g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 1 && m.Raft != nil })
			g.restore(1, backup{old.disk, g.placement})
			if g.RunUntil(20*time.Second, func() bool { return g.leading(1) != 0 }) {
				g.t.Fatal("node 1 leads on its old disk")
			}
			g.Net.Drop = nil
		},
		"the others are in doubt too": func(g *group, old backup) {
			g.powerCut(2, 3)
			g.restore(1, old)
			g.Run(time.Second)
			g.start(2, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, 1, func(t *testing.T, g *group) {
				g.write(5)
				old := g.backUp(1)
				g.move(1, 2, 3)
				g.write(5)
				story(g, old)
				g.Net.Heal()
				g.await("node 1 to serve", func() bool { return g.status(1).Serving || g.leading(1) != 0 })
				if g.procs[1].count < 10 {
					t.Fatal("node 1 serves from its old disk")
				}
				g.write(5)
				g.settle()
			})
		})
	}
}

// stray leaves node 1 running alone, with a history of its own in terms that the group has used too.
func (g *group) stray(restarts, writes int) {
	g.write(5)
	old := g.backUp(1)
	g.move(1, 2, 3)
	g.kill(1)
	g.write(5)

	history, acked, leaders := g.history, g.acked, g.leaders
	g.history, g.acked, g.leaders = slices.Clone(history[:5]), 5, map[uint64]uint32{}
	g.kill(2, 3)
	g.restore(1, old)
	for range restarts {
		g.awaitLeader(1)
		g.kill(1)
		g.start(1)
	}
	g.write(writes)
	g.history, g.acked, g.leaders = history, acked, leaders
}

func TestOldDiskOfAGroupOfOneThatHasElectedItselfHarmsNoOther(t *testing.T) {
	for _, restarts := range []int{0, 1, 4} {
		for _, writes := range []int{1, 100} {
			t.Run(fmt.Sprintf("%d restarts, %d writes", restarts, writes), func(t *testing.T) {
				bothWays(t, 1, func(_ *testing.T, g *group) {
					g.stray(restarts, writes)
					g.start(2, 3)
					g.await("node 1 to stop leading", func() bool { return g.leading(1) == 0 })
					g.tell(1)
					g.write(5)
					g.settle()
				})
			})
		}
	}
}

func TestWhatAStrayedReplicaAcknowledgedIsKeptForAnOperator(t *testing.T) {
	bothWays(t, 1, func(t *testing.T, g *group) {
		g.stray(0, 1)
		g.start(2, 3)
		g.await("node 1 to stop leading", func() bool { return g.leading(1) == 0 })
		g.tell(1)
		g.settle()
		if g.Run(time.Minute); len(g.files(1, "diverged-")) == 0 {
			t.Fatal("its folder is gone")
		}
	})
}

// Its terms put it above the floor.
func TestOldDiskThatHasElectedItselfDoesNotAgainOnceItHasHeardTheRoll(t *testing.T) {
	bothWays(t, 1, func(t *testing.T, g *group) {
		g.stray(4, 1)
		g.Run(time.Minute) // it flushes
		g.powerCut(1)
		g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 1 && m.Raft != nil })
		g.told[1] = g.placement
		g.start(1, 2, 3)
		if g.RunUntil(20*time.Second, func() bool { return g.leading(1) != 0 }) {
			t.Fatal("node 1 leads")
		}
		g.Net.Drop = nil
		g.settle()
	})
}

func TestOldDiskOfANodeThatLeftAndReturned(t *testing.T) {
	bothWays(t, 3, func(t *testing.T, g *group) {
		g.write(5)
		old := g.backUp(3)
		g.move(1, 2, 4)
		g.move(1, 2, 3)
		g.kill(2)
		g.write(5)
		g.kill(1)
		g.restore(3, old)
		g.start(2)
		g.staysAside(3)
		g.start(1)
		g.settle()
		if g.isFounder(3) {
			t.Fatal("a member came back from its removal")
		}
	})
}

func TestOldDiskOfANodeThatWasRemovedStaysOut(t *testing.T) {
	bothWays(t, 3, func(t *testing.T, g *group) {
		g.write(5)
		old := g.backUp(3)
		g.move(1, 2, 4)
		g.restore(3, old)
		g.staysAside(3)
		if g.status(3).Role != replica.RoleRemoved || len(g.status(1).Members) != 3 {
			t.Fatal("an old placement got node 3 back in")
		}
	})
}

// With readmission there is no such wait: see TestRebootedNodeOfFiveKeepsItsSeatWhileAPeerIsDead.
func TestWaitForADeadNodeEndsWhenThatIsReplaced(t *testing.T) {
	g := newRollCallGroup(t, 1, 5)
	g.write(5)
	g.powerCut(4, 5)
	g.start(4)
	g.staysAside(4)
	g.requireWaiting(4, "nodes [5]")
	g.move(1, 2, 3, 4, 6)
	g.requireFounder(4)
}

// Node 2 is down while node 3 is replaced, and then there is a power cut. Its table names a node that will never answer.
func TestPowerCutDoesNotBringBackTheWaitForARemovedNode(t *testing.T) {
	bothWays(t, 3, func(_ *testing.T, g *group) {
		g.write(5)
		g.kill(2)
		g.place(1, 2, 4)
		g.arrive()
		g.powerCut(1, 2, 4)
		g.start(1, 2, 4)
		g.settle()
		g.requireFounder(1, 2)
	})
}

// Node 3 has the new tables in its log, and is slow to find them. The table that it reports is not its newest.
// A readmission would end the wait without that report.
func TestReportCountsOnlyOnceItsNodeHasAppliedWhatItKnows(t *testing.T) {
	g := newRollCallGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.powerCut(1)
	applied := uint64(0)
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if from == 3 && m.Report != nil && m.Report.Applied > applied {
			m.Report.Applied = applied
			g.After(0, func() { g.deliver(3, 1, m) })
			return true
		}
		return false
	})
	g.start(1)
	g.Run(5 * time.Second)
	g.requireWaiting(1, "nodes [3]")
	applied = ^uint64(0)
	g.settle()
}

// Whoever has answered a roll call must ignore the members that the caller knows to be removed.
// They are not on the roll, and one of them might yet count a forgotten acknowledgment.
func TestRollCallShutsOutRemovedMembers(t *testing.T) {
	bothWays(t, 3, func(t *testing.T, g *group) {
		g.write(5)
		g.settle()
		removed := g.status(3).Member
		g.Net.Isolate(2)
		g.place(1, 2, 4)
		g.arrive()
		g.kill(4)
		g.powerCut(1)
		g.Net.Heal()
		g.watch(func(_, to uint32, m *replicapb.Message) bool { return m.Report != nil && to == 2 })
		g.start(1)
		g.Run(time.Second)
		beat := &replicapb.Raft{Type: uint32(raftpb.MsgHeartbeat), From: removed, To: g.status(2).Member, Term: 99}
		g.deliver(3, 2, &replicapb.Message{Raft: beat})
		g.Run(time.Millisecond)
		if g.status(2).Term == 99 || len(g.voters(2)) != 3 || g.voters(2)[2] != 3 {
			t.Fatal("node 2 follows a removed member, or has applied the removal, which spoils the story")
		}
	})
}

// Two learners with clocks an hour ahead would be a majority of three.
func TestLearnersClocksDoNotCount(t *testing.T) {
	bothWays(t, 1, func(_ *testing.T, g *group) {
		g.write(1)
		g.Node(2).Skew, g.Node(3).Skew = time.Hour, time.Hour
		g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Offer != nil })
		g.place(1, 2, 3)
		g.await("two learners", func() bool { return len(g.status(1).Members) == 3 })
		g.Run(2 * time.Second)
		g.write(1)
	})
}
