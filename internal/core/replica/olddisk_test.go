package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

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
		return raftType(m) == raftpb.MsgVoteResp
	})
	g.await("node 3's vote", func() bool { return g.status(3).Term == 3 })
	g.Run(5 * time.Millisecond)
	g.Node(3).SwapDisk(backup)
	granted := false
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		granted = granted || from == 3 && raftType(m) == raftpb.MsgVoteResp && !m.Raft.Reject
		return m.Raft != nil
	})
	g.start(1, 3)
	g.await("node 3 to resume", func() bool { return g.status(3).Role != replica.RoleUnproven })
	vote := &replicapb.Raft{Type: uint32(raftpb.MsgVote), From: g.status(1).Member, To: g.status(3).Member, Term: 3, LogTerm: 2, Index: 100}
	g.deliver(1, 3, &replicapb.Message{Raft: vote})
	g.Run(time.Second)
	if granted {
		t.Fatal("node 3 voted again in term 3")
	}
	vote.Term++
	g.deliver(1, 3, &replicapb.Message{Raft: vote})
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
	g.Run(time.Second) // It asks to be readmitted after two.
	g.write(5)
	g.requireWaiting(4, "nodes [5]")
	if g.status(4).Serving {
		t.Fatal("node 4 serves from a disk that is not proven")
	}
	g.await("node 4 to serve", func() bool { return g.status(4).Serving })
	g.requireFounder(4)
	g.kill(1)
	g.write(5)
}

func TestRebootedNodeThatIsNotReadmittedKeepsItsSeatUntilAVouch(t *testing.T) {
	g := newRollCallGroup(t, 1, 5)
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
		if from == 3 && raftType(m) == raftpb.MsgAppResp && m.Raft.Index > g.history[4].index {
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
	g.deliver(3, 1, late)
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
	before := g.status(1).Term
	g.procs[1].Do(g.procs[1].r.Vouch)
	g.write(1)
	if after := g.status(1).Term; !format.VouchedBetween(before, after) {
		t.Errorf("the terms %d and %d do not tell the machine of the vouch, so it would give out its lost numbers again", before, after)
	}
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

// The old-disk rule learns of every vote through the term on the candidate's disk.
func TestCandidateAsksForNoVoteBeforeItsTermIsSynced(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if raftType(m) == raftpb.MsgVote {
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
