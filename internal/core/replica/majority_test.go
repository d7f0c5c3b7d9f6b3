package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// stalledFor is less than it takes for a leader to notice that its disk has stalled, and to hand over.
const stalledFor = 2 * time.Second

// writeAheadOfTheDisk has n writes acknowledged while the leader's disk does nothing.
func (g *group) writeAheadOfTheDisk(n int) (leader uint32) {
	g.t.Helper()
	g.write(1)
	g.settle()
	leader = g.awaitLeader(g.ids...)
	g.Node(leader).StallDisk(stalledFor)
	began := g.Now()
	g.write(n)
	if g.Now()-began >= stalledFor {
		g.t.Fatal("the writes waited for the leader's disk")
	}
	return leader
}

func (g *group) synced(id uint32) uint64 {
	s := g.status(id)
	for _, m := range s.Members {
		if m.ID == s.Member {
			return m.Match
		}
	}
	return 0
}

func TestWritesAheadOfTheLeadersDiskSurvive(t *testing.T) {
	for name, strike := range map[string]func(g *group, leader uint32){
		"a kill of the leader": func(g *group, leader uint32) { g.kill(leader) },
		"a power cut of all":   func(g *group, _ uint32) { g.powerCut(g.ids...) },
		"a kill of the leader, and an empty disk in a follower": func(g *group, leader uint32) {
			g.kill(g.ids...)
			g.Node(g.others(leader)[0]).SwapDisk(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			leader := g.writeAheadOfTheDisk(20)
			strike(g, leader)
			g.Node(leader).StallDisk(0)
			g.start(g.ids...)
			g.write(1)
			g.settle()
		})
	}
}

// The leader has answered for writes that its disk never got. With a follower whose disk was rewound, it makes a majority
// that has never heard of them.
func TestALeaderThatWasAheadOfItsDiskAndAnOldDiskWaitForTheThird(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	rewound := g.others(g.awaitLeader(g.ids...))[0]
	backup := g.Node(rewound).CopyDisk()
	leader := g.writeAheadOfTheDisk(20)
	g.kill(g.ids...)
	g.Node(rewound).SwapDisk(backup)
	g.start(leader, rewound)
	g.noProgress()
	g.start(g.ids...)
	g.write(1)
	g.settle()
}

func TestALeaderDoesNotCountWhatItHasNotSynced(t *testing.T) {
	g := newGroup(t, 1, 3)
	leader := g.writeAheadOfTheDisk(1)
	g.kill(g.others(leader)[0])
	acked, p := g.acked, g.procs[leader]
	p.Do(p.propose)
	g.await("the write", func() bool { return g.acked > acked })
	if applied := g.status(leader).Applied; g.synced(leader) < applied {
		t.Fatalf("entry %d was applied when only one disk of three had it", applied)
	}
}

func TestALeaderGoesOnlySoFarAheadOfItsDisk(t *testing.T) {
	g := newGroup(t, 1, 3)
	leader := g.writeAheadOfTheDisk(1)
	g.padding = 1 << 20
	before, stop := g.acked, g.load(20*time.Millisecond)
	g.Run(stalledFor / 2)
	stop()
	if ahead := g.acked - before; ahead == 0 || ahead*g.padding > replica.MaxUnsyncedBytes {
		t.Fatalf("node %d has applied %d MiB that its disk lacks", leader, ahead)
	}
	g.settle()
}

// A restart would find a state that is ahead of its log, and drop the log that lagging followers need.
func TestAFlushWaitsForTheLog(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(1)
	leader := g.awaitLeader(g.ids...)
	g.procs[leader].slowLog = 200 * time.Millisecond
	stop := g.load(2 * time.Millisecond)
	defer stop()
	for flushes, last := 0, uint64(0); flushes < 5; flushes++ {
		g.await("a flush", func() bool { return g.status(leader).Flushed > last })
		if last = g.status(leader).Flushed; last > g.synced(leader) {
			t.Fatalf("the state on disk is of entry %d, and the log ends at %d", last, g.synced(leader))
		}
	}
}

// Whether a member may have founded a child before is judged by where its log ended when it was opened.
func TestAForkWaitsForTheLeadersOwnDisk(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.writeAheadOfTheDisk(1)
	f.proposeFork()
	f.await("the fork", func() bool { return f.status(leader).Applied >= f.forkIndex })
	if f.synced(leader) < f.forkIndex {
		t.Fatal("the leader applied a fork that a restart would not find in its log")
	}
}

// Its disk is proven, since it has all that the leader acknowledged to Raft. But it lacks what clients were told.
func TestALeaderThatWasAheadOfItsDiskServesOnlyOnceItHasCaughtUp(t *testing.T) {
	g := newGroup(t, 1, 3)
	leader := g.writeAheadOfTheDisk(20)
	g.kill(g.ids...)
	g.Node(leader).StallDisk(0)
	for range 2 {
		g.kill(leader)
		g.start(leader)
		// A new leader has counted the start of its log, and has answered its roll call.
		s := g.status(leader)
		other := s.Members[leader%3]
		beat := &replicapb.Raft{Type: uint32(raftpb.MsgHeartbeat), From: other.ID, To: s.Member, Term: s.Term + 1, LogTerm: 1, Commit: 1}
		g.deliver(other.Node, leader, &replicapb.Message{Raft: beat})
		g.deliver(other.Node, leader, &replicapb.Message{Report: &replicapb.Report{Round: g.procs[leader].r.Life(), Leads: true, Applied: 1}})
		if g.RunUntil(5*time.Second, func() bool { return g.status(leader).Serving }) {
			t.Fatalf("it serves with %d of the %d writes that it has answered for", g.procs[leader].count, g.acked)
		}
	}
	g.start(g.ids...)
	g.settle()
}
