package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// newGroupWithLaggard has a follower that has logged and acknowledged 4 MiB, and applies none of that while its reads are held.
func newGroupWithLaggard(t *testing.T) (g *group, laggard uint32) {
	return withLaggard(newGroup(t, 1, 3, repeatable))
}

func withLaggard(g *group) (_ *group, laggard uint32) {
	g.write(1)
	g.settle()
	laggard = g.others(g.awaitLeader(g.ids...))[0]
	g.procs[laggard].holdReads, g.padding = true, 64<<10
	g.write(64)
	g.Run(time.Second)
	g.padding = 200
	if s := g.status(laggard); s.Commit < s.Applied+64 {
		g.t.Fatalf("the follower does not lag: %+v", s)
	}
	return g, laggard
}

// writeAfterAnOutage starts all nodes again. The laggard is as slow as before.
func writeAfterAnOutage(g *group, laggard uint32) {
	g.t.Helper()
	g.start(g.ids...)
	g.procs[laggard].holdReads = true
	if !g.RunUntil(patience, func() bool { return g.leading(g.others(laggard)...) != 0 }) {
		g.t.Fatalf("two sound replicas have had no leader for %v, while the third applies its log", patience)
	}
	g.write(1)
}

func requireNoReadsOfTheLog(g *group, id uint32) {
	g.t.Helper()
	g.Run(5 * time.Second) // A first campaign may read it.
	reads := 0
	g.procs[id].OnDisk(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") {
			reads++
		}
		return nil
	})
	if g.Run(20 * time.Second); reads > 0 {
		g.t.Fatalf("a follower that has applied nothing has read from its log %d times in 20 s", reads)
	}
}

func TestAGroupServesAfterAKillOfAllWhileAFollowerAppliesItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.kill(g.ids...)
	writeAfterAnOutage(g, laggard)
}

func TestALaggardWithALeaderDoesNotRereadItsLog(t *testing.T) {
	requireNoReadsOfTheLog(newGroupWithLaggard(t))
}

func TestAGroupServesAfterAPowerCutWhileAFollowerAppliesItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.powerCut(g.ids...)
	writeAfterAnOutage(g, laggard)
}

// A node of format 13 takes the end of that wait to mean that the counters which it checks for a vouch are up to date.
func TestALaggardIsAwaitedWhileANodeOfFormat13MayServeAVouch(t *testing.T) {
	g, laggard := withLaggard(newGroupIn(13, t, 1, 3, repeatable))
	g.powerCut(g.ids...)
	g.start(g.ids...)
	g.procs[laggard].holdReads = true
	g.Run(5 * time.Second)
	for _, id := range g.others(laggard) {
		if s := g.status(id); !slices.Contains(s.Awaited, laggard) {
			t.Errorf("node %d does not wait for node %d: %+v", id, laggard, s)
		}
	}
}

func TestALaggardWithoutALeaderDoesNotRereadItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.Net.Isolate(laggard)
	requireNoReadsOfTheLog(g, laggard)
}

// Only the laggard can be elected, so it must stand, and then hand over.
func TestAGroupServesAfterAPowerCutThatLeavesALaggardTheBestLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	leader := g.leading(g.ids...)
	g.Net.Isolate(g.others(leader, laggard)[0])
	g.Node(leader).StallDisk(patience)
	last := g.status(laggard).LastIndex
	g.procs[leader].Do(g.procs[leader].propose)
	if g.Run(100 * time.Millisecond); g.status(laggard).LastIndex == last {
		t.Fatal("the laggard has not got the entry")
	}
	g.powerCut(g.ids...)
	g.Node(leader).StallDisk(0)
	g.Net.Heal()
	writeAfterAnOutage(g, laggard)
}

// Node 1's disk is from before a move, and node 2 has left. The new tables lie only in the laggard's log, behind much that it has not applied.
func TestALaggardReportsTheTablesThatItHasNotApplied(t *testing.T) {
	g := newRollCallGroup(t, 1, 3, repeatable)
	g.write(1)
	g.settle()
	old, second := g.backUp(1), g.backUp(2)
	g.procs[3].holdReads, g.padding = true, 64<<10
	g.write(64)
	g.padding = 200
	g.place(1, 4, 3)
	g.await("the move", func() bool { return g.status(1).Placed == g.told[1].Version })
	g.write(5)
	g.Run(time.Second)
	g.powerCut(g.running()...)
	g.told[3] = old.told
	g.start(3)
	g.procs[3].holdReads = true
	g.restore(1, old)
	g.restore(2, second)
	g.staysAside(1)
	g.requireWaiting(1, "nodes [4]")
}

func TestALaggardDoesNotStandBeforeItHasAppliedItsTables(t *testing.T) {
	g := newGroup(t, 1, 3, repeatable)
	g.write(1)
	g.settle()
	g.procs[3].holdReads, g.padding = true, 64<<10
	g.write(64)
	g.place(1, 4, 3)
	g.await("the move", func() bool { return g.status(1).Placed == g.told[1].Version })
	g.write(1)
	g.kill(g.running()...)
	g.start(3)
	g.procs[3].holdReads = true
	if g.RunUntil(10*time.Second, func() bool { return g.status(3).Role == replica.RoleCandidate }) {
		t.Fatal("it campaigns by a table that its log has replaced")
	}
}

func TestAHandOverSparesALaggard(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	leader := g.procs[g.leading(g.ids...)]
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if to == laggard && raftType(m) == raftpb.MsgTimeoutNow {
			t.Fatal("the laggard is handed the lead")
		}
		return false
	})
	successor := g.others(g.leading(g.ids...), laggard)
	leader.Do(func() { leader.r.HandOver() })
	g.awaitLeader(successor...)
}
