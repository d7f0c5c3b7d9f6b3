package replica_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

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
	g.deliver(3, 1, late)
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
	s, learner := g.status(1), g.status(3).Member
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if to == 2 && removal == nil && len(m.Raft.GetEntries()) > 0 {
			removal = m
		}
		return false
	})
	g.deliver(3, 1, &replicapb.Message{RollCall: &replicapb.RollCall{Ticket: 1, Knows: format.Newest}})
	g.await("the removal", func() bool { return g.status(1).Applied > s.LastIndex })
	if slices.ContainsFunc(g.status(1).Members, func(m replica.Member) bool { return m.ID == learner }) {
		t.Fatal("the story needs the learner to be removed")
	}
	removal.Raft.To, removal.Raft.Commit = learner, s.LastIndex+1
	g.deliver(1, 3, removal)
	g.await("node 3 to apply it", func() bool { return g.status(3).Applied > s.LastIndex })
	g.settle()
}
