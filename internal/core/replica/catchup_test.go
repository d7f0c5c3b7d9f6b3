package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// missLog stops node 3, and writes 12 MiB without it.
func (g *group) missLog() {
	g.write(1)
	g.kill(3)
	g.padding = 64 << 10
	g.write(192)
	g.padding = 200
}

// Reads make many heartbeats, and Raft would send the same entries for each that a slow follower answers.
func TestCatchingUpNeitherHoldsUpNorFloods(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.missLog()
	leader, start, sent := g.procs[1], g.Now(), 0
	leader.OnDisk(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") && !leader.offLoop {
			t.Error("the leader's loop read the log from the disk")
		}
		return nil
	})
	stop := g.load(time.Millisecond)
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if to == 3 {
			sent += m.SizeVT()
		}
		if allowed := 1<<20 + (g.Now()-start).Seconds()*(18<<20); float64(sent) > allowed {
			t.Fatalf("%d bytes were sent in %v", sent, g.Now()-start)
		}
		return false
	})
	g.Node(3).WorkTime = virtual.Span{Min: 20 * time.Millisecond, Max: 40 * time.Millisecond}
	g.start(3)
	g.await("node 3 to catch up", func() bool { return g.procs[3].count > 200 })
	stop()
	g.settle()
	if sent > 16<<20 {
		t.Errorf("%d bytes were sent", sent)
	}
}

func TestAFollowerGainsOnAnyLoad(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.missLog()
	g.padding = 128 << 10
	stop := g.load(4 * time.Millisecond) // 32 MiB/s
	g.start(3)
	if !g.RunUntil(time.Second, func() bool { return g.procs[3].count+10 > g.acked }) {
		t.Errorf("it has %d of %d writes", g.procs[3].count, g.acked)
	}
	stop()
}

func TestCatchingUpIsNotPacedWhileCommitsWaitForIt(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.missLog()
	g.kill(2)
	g.start(3)
	start := g.Now()
	g.write(1)
	if g.Now()-start > 400*time.Millisecond { // the pace would make it 750
		t.Errorf("a write took %v", g.Now()-start)
	}
}

// Only node 3 can be elected, and it has megabytes to apply first.
func TestALeaderThatIsFarBehindHandsOver(t *testing.T) {
	g := newGroup(t, 1, 3, func(cfg *replica.Config) { cfg.FlushBytes = 256 << 10 })
	g.padding = 64 << 10
	g.write(1)
	g.procs[3].holdFlushes = true
	g.write(100)
	g.Net.Cut(1, 2)
	g.write(1)
	g.kill(1)
	if took := g.await("a new leader", func() bool { return g.leading(2, 3) != 0 }); took > time.Second {
		t.Errorf("it took %v", took)
	}
	g.procs[3].holdFlushes = false
	g.Net.Heal()
	g.start(1)
	g.settle()
}

// Both survivors are far behind the leader that died, and it is the last that they heard from.
func TestALeaderThatIsFarBehindDoesNotHandOverToTheDead(t *testing.T) {
	g := newGroup(t, 1, 3, func(cfg *replica.Config) { cfg.FlushBytes = 256 << 10 })
	g.padding = 64 << 10
	g.write(1)
	g.procs[2].holdFlushes, g.procs[3].holdFlushes = true, true
	g.write(100)
	g.kill(1)
	g.Run(200 * time.Millisecond)
	g.procs[2].holdFlushes, g.procs[3].holdFlushes = false, false
	g.write(1)
	if len(g.refused) > 0 {
		t.Error("the new leader had caught up, and refused a write")
	}
	g.start(1)
	g.settle()
}

// A leader at the limit of its CPU applies large entries, and so looks at its messages and its clock only a few times a
// second. All that it sends in one turn of its loop, or allows in one tick, must then be more.
func TestASaturatedLeaderRebuildsTwoReplicasAtOnce(t *testing.T) {
	const turn = 110 * time.Millisecond
	g := newGroup(t, 1, 5, func(cfg *replica.Config) { cfg.FlushBytes = 1 << 20 })
	g.padding = 512 << 10
	g.write(100)
	leader := g.procs[g.awaitLeader(g.running()...)]
	wiped := g.others(leader.id)[:2]
	g.kill(wiped...)
	for _, id := range wiped {
		g.Node(id).SwapDisk(nil)
	}
	g.start(wiped...)
	began, installed := g.Now(), time.Duration(0)
	for g.isFounder(wiped[0]) || !g.status(wiped[0]).Serving || !g.status(wiped[1]).Serving {
		if installed == 0 && g.status(wiped[0]).Snapshots+g.status(wiped[1]).Snapshots == 2 {
			installed = g.Now() - began
		}
		if g.Now()-began > 10*time.Second {
			t.Fatalf("they are not rebuilt; their snapshots took %v:\n%s", installed, g.describe())
		}
		leader.Do(leader.propose)
		g.Run(time.Microsecond)
		leader.Pause()
		g.Run(turn)
		leader.Resume()
	}
	t.Logf("the snapshots took %v, and the rebuild %v", installed, g.Now()-began)
}
