package replica_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// All durations in these tests are virtual, so the machine's load cannot change them.

func TestFirstFounderLeadsPromptly(t *testing.T) {
	for seed, size := range []int{1, 3, 3, 3, 5, 5} {
		g := newGroup(t, uint64(seed), size)
		if leader := g.awaitLeader(g.ids...); leader != 1 || g.Now() > 300*time.Millisecond {
			t.Errorf("node %d of %d leads after %v", leader, size, g.Now())
		}
	}
}

func TestFailover(t *testing.T) {
	faults := []struct {
		name   string
		strike func(g *group, leader uint32)
		limit  time.Duration
	}{
		{"kill", func(g *group, id uint32) { g.kill(id) }, 300 * time.Millisecond},
		{"pause", func(g *group, id uint32) { g.procs[id].Pause() }, 1300 * time.Millisecond},
		{"cut off", func(g *group, id uint32) { g.Net.Isolate(id) }, 1300 * time.Millisecond},
		{"hand over", func(g *group, id uint32) { g.procs[id].Do(func() { g.procs[id].r.HandOver() }) }, 50 * time.Millisecond},
		{"stalled disk", func(g *group, id uint32) { g.Node(id).StallDisk(time.Hour) }, 5 * time.Second},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			var sum, worst time.Duration
			const runs = 20
			for seed := range uint64(runs) {
				g := newGroup(t, seed, 3+2*int(seed%2))
				g.load(5 * time.Millisecond)
				g.Run(g.Draw(virtual.Span{Min: 500 * time.Millisecond, Max: time.Second}))
				leader := g.awaitLeader(g.ids...)
				fault.strike(g, leader)
				took := g.await("a new leader", func() bool { return g.leading(g.others(leader)...) != 0 })
				sum, worst = sum+took, max(worst, took)
				g.kill(g.ids...)
			}
			t.Logf("mean %v, worst %v", sum/runs, worst)
			if worst > fault.limit {
				t.Errorf("a new leader took %v, over %v", worst, fault.limit)
			}
		})
	}
}

func TestADeadLeadersLastWordDoesNotPutOffTheElection(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.load(5 * time.Millisecond)
	g.Run(time.Second)
	leader, last := g.awaitLeader(g.ids...), map[uint32]*replicapb.Message{}
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if from == leader && raftType(m) == raftpb.MsgHeartbeat {
			last[to] = m
		}
		return false
	})
	g.Run(time.Second)
	g.Net.Isolate(leader)
	for _, id := range g.others(leader) {
		g.procs[id].Do(func() { g.procs[id].r.Unreachable(leader) })
		g.deliver(leader, id, last[id])
	}
	if took := g.await("a new leader", func() bool { return g.leading(g.others(leader)...) != 0 }); took > 300*time.Millisecond {
		t.Errorf("a new leader took %v", took)
	}
}

func TestHealthyLeaderIsNotDisturbed(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.load(50 * time.Millisecond)
	for range 100 {
		p := g.procs[g.ids[g.Rand.IntN(3)]]
		p.Pause()
		g.Run(300 * time.Millisecond)
		p.Resume()
		g.Run(g.Draw(virtual.Span{Min: 50 * time.Millisecond, Max: 300 * time.Millisecond}))
	}
	backup := g.Node(3).CopyDisk()
	for _, fault := range []func(){
		func() { g.Net.Isolate(3) },
		func() { g.Net.Cut(1, 3) },
		func() { g.procs[3].Do(func() { g.procs[3].Unreachable(1) }) },
		func() { g.kill(3) },
		func() { g.powerCut(3) },
		func() { g.Node(3).SwapDisk(backup) },
		func() { g.Node(3).SwapDisk(nil) },
	} {
		fault()
		g.Run(3 * time.Second)
		g.Net.Heal()
		g.start(3)
		g.Run(time.Second)
	}
	if len(g.leaders) != 1 || !g.procs[1].leading {
		t.Fatalf("leaders by term: %v", g.leaders)
	}
}

func TestMinorityRefusesWritesAndReads(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(3)
	g.Net.Isolate(1, 2)
	g.kill(3)
	g.noProgress()
	if _, err := g.procs[1].r.Propose(payload(0, 0)); !errors.Is(err, replica.ErrNotLeader) {
		t.Fatalf("the cut-off leader answered %v", err)
	}
	g.start(3)
	g.write(3)
	g.Net.Heal()
	g.settle()
}

func TestNothingIsAcknowledgedBeforeAMajorityHasSynced(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, 1, size)
		g.write(1)
		for _, id := range g.ids[size/2:] {
			g.Node(id).StallDisk(time.Minute)
		}
		g.procs[1].Do(g.procs[1].propose)
		g.Run(10 * time.Second)
		if len(g.history) != 1 {
			t.Fatalf("a group of %d applied a write that only a minority has synced", size)
		}
	}
}

func TestFailedSyncStopsTheReplicaUntilTheDiskIsBack(t *testing.T) {
	for _, size := range []int{1, 3} {
		g := newGroup(t, 1, size)
		g.write(5)
		p := g.procs[1]
		p.OnDisk(func(op errorfs.Op) error {
			if strings.Contains(op.Path, "/log/") && op.Kind == errorfs.OpFileSyncData {
				return syscall.ENOSPC
			}
			return nil
		})
		p.Do(p.propose)
		g.await("the replica to stop", func() bool { return p.r == nil })
		if !errors.Is(p.err, syscall.ENOSPC) || p.leading {
			t.Fatalf("stopped with %v, leading: %v", p.err, p.leading)
		}
		g.Run(2 * time.Second)
		p.OnDisk(nil)
		g.write(5)
		g.settle()
		g.requireFounder(1)
	}
}

func TestGroupOfOneStopsLeadingWhileItsDiskIsStalled(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.load(10 * time.Millisecond)
	g.write(1)
	g.Node(1).StallDisk(10 * time.Second)
	if took := g.await("it to step down", func() bool { return !g.procs[1].leading }); took > 5*time.Second {
		t.Fatalf("took %v", took)
	}
	g.requireWaiting(1, "stalled")
	g.write(1)
}

func TestSlowFlushHoldsBackApplyingAndCostsTheLead(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(1)
	p := g.procs[1]
	p.holdFlushes = true
	stop := g.load(5 * time.Millisecond)
	g.await("applying to wait", func() bool { return p.store.Dirty() > 32<<10 })
	if took := g.await("a new leader", func() bool { return g.leading(2, 3) != 0 }); took > 5*time.Second {
		t.Fatalf("took %v", took)
	}
	g.Run(2 * time.Second)
	if p.store.Dirty() > 34<<10 {
		t.Fatalf("%d bytes are waiting for a flush", p.store.Dirty())
	}
	p.holdFlushes = false
	stop()
	g.settle()
}

func TestAFollowerThatCannotApplyStopsLogging(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, func(cfg *replica.Config) { cfg.BacklogBytes = 64 << 10 })
	g.padding = 2 << 10
	g.write(1)
	g.procs[3].holdFlushes = true
	g.write(200) // sooner than a stalled disk is noticed
	if s := g.status(3); s.LastIndex > s.Applied+64 {
		t.Fatalf("it has logged up to %d, and applied up to %d", s.LastIndex, s.Applied)
	}
	g.procs[3].holdFlushes = false
	g.settle()
}

func TestCommitIndexRidesOnTheNextAppend(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	messages := 0
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		if kind := raftType(m); kind == raftpb.MsgApp || kind == raftpb.MsgAppResp {
			messages++
		}
		return false
	})
	const entries = 1000
	g.write(entries)
	t.Logf("%.2f messages an entry", float64(messages)/entries)
	if messages > entries*9/2 {
		t.Errorf("%d messages for %d entries; two appends and two answers each should do", messages, entries)
	}
	took := g.await("the followers to apply", func() bool { return g.procs[2].count+g.procs[3].count == 2*g.acked })
	if took > replica.TickInterval+2*time.Millisecond {
		t.Errorf("idle followers learned of the last commit after %v", took)
	}
}

func TestBarriersShareOneRound(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle() // A follower that has just started asks for a barrier of its own.
	heartbeats := 0
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		if raftType(m) == raftpb.MsgHeartbeat {
			heartbeats++
		}
		return false
	})
	for range 100 {
		g.procs[1].Do(g.procs[1].read)
	}
	g.await("the reads", func() bool { return g.barriers == 100 })
	if heartbeats != 2 {
		t.Fatalf("100 barriers took %d heartbeats", heartbeats)
	}
}

func TestLongReplayIsCutIntoSteps(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.padding = 100 << 10
	g.write(60)
	g.kill(1)
	g.start(1)
	for p := g.procs[1]; p.count < 60; {
		before := p.count
		if err := p.r.Advance(); err != nil || p.count > before+11 {
			t.Fatalf("one Advance applied %d entries of 100 KiB: %v", p.count-before, err)
		}
		if !p.r.Pending() {
			g.await("more", func() bool { return p.count > before })
		}
	}
}

func TestProposalsInFlightAreBounded(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.Net.Isolate(1)
	for range 65 {
		if _, err := g.procs[1].r.Propose(make([]byte, 1<<20)); errors.Is(err, replica.ErrBusy) {
			return
		}
	}
	t.Fatal("65 MiB were accepted")
}

func TestABusyFollowerAppliesInRunsUnlessItIsAsked(t *testing.T) {
	g := newGroup(t, 1, 3)
	follower := g.others(g.awaitLeader(g.ids...))[0]
	defer g.load(time.Millisecond)()
	g.await("committed entries to wait", func() bool { s := g.status(follower); return s.Commit >= s.Applied+3 })
	p, commit := g.procs[follower], g.status(follower).Commit
	p.Do(p.r.ApplyNow)
	g.Run(time.Microsecond)
	if applied := g.status(follower).Applied; applied < commit {
		t.Errorf("it has applied up to %d, and knows of %d", applied, commit)
	}
}

func TestALeaderKnowsThatItIsCutOffBeforeItStepsDown(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.load(5 * time.Millisecond)
	leader := g.awaitLeader(g.ids...)
	r, followers := g.procs[leader].r, g.others(leader)
	g.Net.Isolate(followers[0])
	if g.Run(5 * time.Second); r.CutOff() {
		t.Fatal("it takes itself for cut off with a majority")
	}
	g.Net.Isolate(followers[1])
	if took := g.await("the leader to notice", r.CutOff); took > 700*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestALeaderWhoseLinksHaveFallenQuietKnowsSoonerThatItIsCutOff(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.load(5 * time.Millisecond)
	leader := g.awaitLeader(g.ids...)
	p := g.procs[leader]
	report := func() {
		for _, id := range g.others(leader) {
			p.Do(func() { p.Unreachable(id) })
		}
	}
	report()
	if g.RunUntil(time.Second, p.r.CutOff) {
		t.Fatal("it takes itself for cut off while its followers answer")
	}
	g.Net.Isolate(leader)
	if g.Run(370 * time.Millisecond); p.r.CutOff() {
		t.Fatal("it takes itself for cut off without a report")
	}
	report()
	if g.Run(time.Millisecond); !p.r.CutOff() {
		t.Error("it does not know")
	}
}
