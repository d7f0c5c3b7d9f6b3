package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/replica/replicapb"
)

func (g *group) requireWaiting(id uint32, words string) {
	g.t.Helper()
	if s := g.status(id); !strings.Contains(s.Waiting, words) {
		g.t.Fatalf("node %d says %q, and not %q", id, s.Waiting, words)
	}
}

func (g *group) isFounder(id uint32) bool { return g.status(id).Member>>32 == 1 }

func (g *group) requireFounder(ids ...uint32) {
	g.t.Helper()
	for _, id := range ids {
		if !g.isFounder(id) {
			g.t.Fatalf("node %d was rebuilt without need", id)
		}
	}
}

func (g *group) files(id uint32, part string) []string {
	return slices.DeleteFunc(g.Node(id).Files(dataDir), func(path string) bool { return !strings.Contains(path, part) })
}

func TestTwoKilledOfThreeResumeWhenOneReturns(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(10)
	g.kill(1, 2)
	g.noProgress()
	g.start(2)
	g.write(10)
}

func TestPowerLossEverywhereResumesByItself(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, 1, size)
		stop := g.load(time.Millisecond)
		for range 5 {
			g.write(10)
			g.powerCut(g.ids...)
			g.start(g.ids...)
		}
		stop()
		g.settle()
		g.requireFounder(g.ids...)
	}
}

func TestPowerLossThatAlsoCostsADisk(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(10)
	g.powerCut(g.ids...)
	g.Node(1).SwapDisk(nil)
	g.start(g.ids...)
	g.settle()
}

// The newest writes are on nodes 1 and 2. Node 2 forgets them while node 1 is
// down. Nodes 2 and 3 look like a healthy majority, and must not act as one.
func TestOldDiskWaitsForTheOnlyPeerThatKnowsBetter(t *testing.T) {
	for _, how := range []string{"old", "old and rebooted", "empty"} {
		t.Run(how, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.write(5)
			g.settle()
			backup, waiting := g.Node(2).CopyDisk(), "nodes [1]"
			g.kill(3)
			g.write(5)
			g.kill(1)
			if how == "empty" {
				backup, waiting = nil, "waiting for a leader"
			}
			g.Node(2).SwapDisk(backup)
			if how == "old and rebooted" {
				g.powerCut(2)
			}
			g.start(2, 3)
			g.noProgress()
			g.requireWaiting(2, waiting)
			if g.status(2).Serving {
				t.Fatal("the old disk serves reads")
			}
			g.start(1)
			g.write(1)
			g.settle()
		})
	}
}

// Having heard of a better log, the old disk must not elect a worse one when its holder falls silent.
func TestOldDiskElectsNoLogBelowTheFloor(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	backup := g.Node(2).CopyDisk()
	g.kill(3, 1)
	g.start(1) // for a new term, which the old disk will have to write down
	g.write(5)
	g.kill(1)
	g.Node(2).SwapDisk(backup)
	g.watch(func(from, _ uint32, m *replicapb.Message) bool { return from == 1 && m.Raft != nil })
	g.start(g.ids...)
	g.noProgress()
	g.requireWaiting(2, "waiting to catch up")
	g.kill(2) // nor may a restart make it forget
	g.start(2)
	g.noProgress()
	g.Net.Drop = nil
	g.settle()
	g.requireFounder(2)
}

func TestOldDiskDoesNotVoteTwiceInATerm(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	backup := g.Node(3).CopyDisk()
	// Node 3 votes for node 2 in term 3. Node 1 hears nothing of it.
	g.kill(1)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		return raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgVoteResp
	})
	g.await("node 3's vote", func() bool { return g.status(3).Term == 3 })
	g.Run(5 * time.Millisecond)
	g.Node(3).SwapDisk(backup)
	granted := false
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		granted = granted || from == 3 && raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgVoteResp && !m.Raft.Reject
		return m.Raft != nil
	})
	g.start(1, 3)
	g.await("node 3 to resume", func() bool { return g.status(3).Role != replica.RoleUnproven })
	vote := &replicapb.Raft{Type: uint32(raftpb.MsgVote), From: g.status(1).Member, To: g.status(3).Member, Term: 3, LogTerm: 2, Index: 100}
	g.procs[3].Do(func() { g.procs[3].r.Receive(1, &replicapb.Message{Raft: vote}) })
	g.Run(time.Second)
	if granted {
		t.Fatal("node 3 voted again in term 3")
	}
	vote.Term++
	g.procs[3].Do(func() { g.procs[3].r.Receive(1, &replicapb.Message{Raft: vote}) })
	g.Run(time.Second)
	if !granted {
		t.Fatal("node 3 refuses the same request in term 4, so its refusal in term 3 shows nothing")
	}
}

// With five, hearing from three peers is not enough, since one of them may be old too.
func TestTwoOldDisksOfFiveDoNotVouchForEachOther(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.settle()
	two, three := g.Node(2).CopyDisk(), g.Node(3).CopyDisk()
	g.kill(4, 5)
	g.write(5)
	g.Node(2).SwapDisk(two)
	g.Node(3).SwapDisk(three)
	g.powerCut(g.ids...)
	g.start(2, 3, 4, 5)
	g.noProgress()
	g.start(1)
	g.settle()
}

func TestRebootedNodeOfFiveKeepsItsSeatWhileAPeerIsDead(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.powerCut(4, 5)
	g.start(4)
	g.Run(time.Minute)
	g.write(5)
	g.requireWaiting(4, "nodes [5]")
	if g.status(4).Serving {
		t.Fatal("node 4 serves from a disk that is not proven")
	}
	g.procs[4].Do(g.procs[4].r.Vouch)
	g.await("node 4 to serve", func() bool { return g.status(4).Serving })
	g.requireFounder(4)
	g.kill(1)
	g.write(5)
}

func TestOldDiskUnderALiveLeaderBecomesANewMember(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	ids := map[uint64]bool{g.status(3).Member: true}
	backup := g.Node(3).CopyDisk()
	for range 3 { // the second time, the backup's member is long gone
		g.write(5)
		g.settle()
		g.Node(3).SwapDisk(backup)
		g.start(3)
		g.settle()
		if ids[g.status(3).Member] {
			t.Fatalf("member id %x is in use again", g.status(3).Member)
		}
		ids[g.status(3).Member] = true
	}
	g.kill(1)
	g.write(5)
}

// An acknowledgment from before the disk was swapped reaches the leader after the roll call.
func TestLateAcknowledgmentFromAnEarlierLife(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	backup := g.Node(3).CopyDisk()
	var late *replicapb.Message
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if from == 3 && raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgAppResp && m.Raft.Index > g.history[4].index {
			late = m
			return true
		}
		return false
	})
	g.write(1)
	g.await("node 3's acknowledgment", func() bool { return late != nil })
	g.Node(3).SwapDisk(backup)
	g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 3 && len(m.Raft.GetEntries()) > 0 })
	g.start(3)
	g.await("node 3 to resume", func() bool { return g.status(3).Leader == 1 })
	g.procs[1].Do(func() { g.procs[1].r.Receive(3, late) })
	g.Net.Drop = nil
	g.settle()
}

func TestVouchEndsTheWait(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.powerCut(g.ids...)
	g.start(2, 3)
	g.noProgress()
	for _, id := range []uint32{2, 3} {
		g.requireWaiting(id, "nodes [1]")
		g.procs[id].Do(g.procs[id].r.Vouch)
	}
	g.write(5)
}

func TestGroupOfOneThatHasLostWritesWaitsForAnOperator(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	backup := g.Node(1).CopyDisk()
	g.write(5)
	g.Node(1).SwapDisk(backup)
	for range 2 {
		g.kill(1)
		g.start(1)
		g.noProgress()
		g.requireWaiting(1, "vouch")
	}
	g.history, g.acked = g.history[:5], 5
	g.procs[1].Do(g.procs[1].r.Vouch)
	g.write(1)
}

func TestGroupOfOneRefusesAnEmptyOrDamagedDisk(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.kill(1)
	for _, file := range g.files(1, "/log/") {
		if err := g.Node(1).FlipBit(file, 0); err != nil {
			t.Fatal(err)
		}
	}
	g.start(1)
	g.requireWaiting(1, "no other replica to repair")
	if len(g.files(1, "damaged")) > 0 {
		t.Fatal("its only copy was moved")
	}
	g.Node(1).SwapDisk(nil)
	g.start(1)
	g.requireWaiting(1, "is empty")
}

func TestDamagedDiskIsKeptUntilItIsRebuilt(t *testing.T) {
	damages := map[string]func(g *group, path string) error{
		"flipped": func(g *group, path string) error { return g.Node(1).FlipBit(path, 0) },
		"missing": func(g *group, path string) error { return g.Node(1).Disk().Remove(path) },
	}
	for name, damage := range damages {
		for _, part := range []string{"/log/", ".sst", "MANIFEST", "/state-"} {
			t.Run(name+" "+strings.Trim(part, "/.-"), func(t *testing.T) {
				g := newGroup(t, 1, 3, smallLog)
				g.write(300)
				g.kill(g.ids...)
				for _, file := range g.files(1, part) {
					if err := damage(g, file); err != nil {
						t.Fatal(err)
					}
				}
				g.start(1)
				g.await("the damage to be found", func() bool {
					p := g.procs[1]
					return g.status(1).Role == replica.RoleJoining || p.r != nil && !p.checkRows()
				})
				g.Run(time.Minute)
				if len(g.files(1, "damaged-")) == 0 {
					t.Fatal("the damaged data is gone")
				}
				g.start(2, 3)
				g.settle()
				g.await("the damaged data to go", func() bool { return len(g.files(1, "damaged-")) == 0 })
			})
		}
	}
}

func TestOddOneOutStopsAndIsRebuilt(t *testing.T) {
	for _, odd := range []uint32{1, 2} {
		g := newGroup(t, 1, 3)
		g.write(5)
		g.procs[odd].skewed = true
		g.write(1)
		g.settle()
		g.procs[odd].skewed = false
		g.await("the odd one to stop", func() bool { return !g.status(odd).Serving })
		g.requireWaiting(odd, "the state differs")
		g.await("its peers to notice", func() bool { return g.status(3).Mismatch != "" })
		g.settle()
		g.write(1)
		g.await("the alarm to end", func() bool { return g.status(3).Mismatch == "" })
		g.requireFounder(g.others(odd)...)
	}
}

func TestFoundRefusesBadInput(t *testing.T) {
	fs := vfs.NewMem()
	for _, founders := range [][]uint32{nil, {2, 3}, {1, 1, 2}, {0, 1, 2}} {
		if replica.Found(fs, dataDir, 1, founders) == nil {
			t.Errorf("node 1 founded a group of %v", founders)
		}
	}
	if err := replica.Found(fs, dataDir, 1, []uint32{1}); err != nil {
		t.Fatal(err)
	}
	if err := replica.Found(fs, dataDir, 1, []uint32{1}); !errors.Is(err, replica.ErrFounded) {
		t.Errorf("founding again: %v", err)
	}
	if _, err := replica.Open(replica.Config{Node: 2, FS: fs, Dir: dataDir}, nil, nil); err == nil || !strings.Contains(err.Error(), "node 1's") {
		t.Errorf("opening another node's folder: %v", err)
	}
}

func TestNewerEntryFormatStopsTheReplicaAndKeepsItsData(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	s := g.status(1)
	future := &replicapb.Raft{
		Type: uint32(raftpb.MsgApp), From: s.Member, To: g.status(2).Member, Term: s.Term, LogTerm: s.Term,
		Index: s.LastIndex, Commit: s.LastIndex + 1, Entries: []*replicapb.Entry{{Term: s.Term, Data: []byte{200}}},
	}
	g.Net.Isolate(2)
	g.procs[2].Do(func() { g.procs[2].r.Receive(1, &replicapb.Message{Raft: future}) })
	g.await("node 2 to stop", func() bool { return g.procs[2].r == nil })
	g.requireWaiting(2, "upgrade this program")
	if len(g.files(2, "damaged")) > 0 {
		t.Fatal("a newer format was taken for damage")
	}
}

// The leader sends before it syncs. A learner that took such an entry would
// hold the best log after a power cut, and nobody could be elected.
func TestLearnerNeverHoldsTheBestLog(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Node(3).SwapDisk(nil)
	g.start(3)
	g.await("a learner with the whole log", func() bool {
		return g.status(3).Role == replica.RoleLearner && g.status(3).Leader == 1 && g.status(3).LastIndex == g.status(1).LastIndex
	})
	g.Node(1).StallDisk(time.Second)
	g.Node(2).StallDisk(time.Second)
	for range 3 {
		g.procs[1].Do(g.procs[1].propose)
		g.Run(200 * time.Millisecond)
	}
	g.powerCut(g.ids...)
	g.start(g.ids...)
	g.settle()
}

// After a power cut all wait for node 3's longer log, and then its disk dies.
func TestFloorFallsWhenItsHolderLosesItsDisk(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Node(1).StallDisk(time.Second)
	g.Node(2).StallDisk(time.Second)
	g.procs[1].Do(g.procs[1].propose)
	g.Run(100 * time.Millisecond)
	g.powerCut(g.ids...)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Raft != nil })
	g.start(g.ids...)
	g.Run(2 * time.Second)
	g.requireWaiting(1, "waiting to catch up")
	g.Node(3).SwapDisk(nil)
	g.Net.Drop = nil
	g.start(3)
	g.settle()
}

func TestLearnerThatWasDroppedJoinsAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Node(3).SwapDisk(nil)
	g.watch(func(from, _ uint32, m *replicapb.Message) bool { return from == 3 && m.Raft != nil })
	g.start(3)
	g.await("a learner that follows", func() bool { return g.status(3).Role == replica.RoleLearner && g.status(3).Leader == 1 })
	g.Net.Isolate(3)
	g.await("the leader to drop it", func() bool { return len(g.status(1).Members) == 3 })
	g.Net.Heal()
	g.Net.Drop = nil
	g.settle()
}

// The leader would never send the lost entries again, so it has to say that they were acknowledged.
func TestLearnerWithAnOldDiskJoinsAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	stop := g.load(time.Millisecond) // or the learner would be seated while it is down
	g.Node(3).SwapDisk(nil)
	g.start(3)
	g.await("a learner", func() bool { return g.status(3).Role == replica.RoleLearner })
	backup, last := g.Node(3).CopyDisk(), g.status(3).LastIndex
	var late *replicapb.Message
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if from == 3 && late == nil && !m.Raft.GetReject() && m.Raft.GetIndex() > last {
			late = m
		}
		return from == 3 && late != nil
	})
	g.await("it to acknowledge more", func() bool { return late != nil })
	g.Node(3).SwapDisk(backup)
	g.Run(time.Second)
	g.Net.Drop = nil
	g.procs[1].Do(func() { g.procs[1].r.Receive(3, late) })
	g.Run(time.Second)
	stop()
	learner := g.status(1).Members[3]
	if !learner.Learner {
		t.Fatal("the story needs a learner")
	}
	g.start(3)
	g.Run(3 * time.Second)
	if g.status(3).Member <= learner.ID { // long before the leader would drop it for its silence
		t.Fatal("it has not joined again")
	}
	g.settle()
}

// Node 1's last entries were never committed. It is killed just as the write that replaces them is done.
func TestKillDuringAnOverwriteLeavesTheDiskProven(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Net.Isolate(1)
	for range 3 {
		g.procs[1].Do(g.procs[1].propose)
	}
	g.awaitLeader(2, 3)
	g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 1 && len(m.Raft.GetEntries()) > 0 })
	g.Net.Heal()
	g.Run(time.Second)
	g.procs[1].CrashAt(false, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData })
	g.Net.Drop = nil
	g.await("the crash", func() bool { return g.procs[1] == nil })
	g.kill(2)
	g.start(1)
	g.write(1)
}

// A roll call from a dead process makes the leader replace the learner, which sees its own removal in the log.
func TestLearnerThatAppliesItsOwnRemovalJoinsAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.Node(3).SwapDisk(nil)
	g.start(3)
	g.await("a learner with the whole log", func() bool {
		return g.status(3).Role == replica.RoleLearner && g.status(3).Leader == 1 && g.status(3).LastIndex == g.status(1).LastIndex
	})
	var removal *replicapb.Message
	s, leader := g.status(1), g.procs[1]
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if to == 2 && removal == nil && len(m.Raft.GetEntries()) > 0 {
			removal = m
		}
		return false
	})
	leader.Do(func() { leader.r.Receive(3, &replicapb.Message{RollCall: &replicapb.RollCall{Ticket: 1}}) })
	g.await("the removal", func() bool { return g.status(1).Applied > s.LastIndex })
	removal.Raft.To, removal.Raft.Commit = g.status(3).Member, s.LastIndex+1
	g.procs[3].Do(func() { g.procs[3].r.Receive(1, removal) })
	g.await("node 3 to apply it", func() bool { return g.status(3).Applied > s.LastIndex })
	g.settle()
}

// The old-disk rule learns of every vote through the term on the candidate's disk.
func TestCandidateAsksForNoVoteBeforeItsTermIsSynced(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgVote {
			t.Fatalf("node %d asked for votes", from)
		}
		return false
	})
	g.Node(2).StallDisk(time.Minute)
	g.Node(3).StallDisk(time.Minute)
	g.kill(1)
	g.await("a candidate", func() bool { return max(g.status(2).Term, g.status(3).Term) > 2 })
	g.Run(time.Second)
}
