package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

func (g *group) resting(ids ...uint32) bool {
	return !slices.ContainsFunc(ids, func(id uint32) bool { p := g.procs[id]; return p == nil || p.r == nil || p.r.Rest() == 0 })
}

// restingGroup is at some point of a rest, with nothing left to flush or compare.
func restingGroup(t *testing.T, seed uint64, size int) *group {
	g := newGroup(t, seed, size)
	g.write(1)
	g.Run(25*time.Second + g.Draw(virtual.Span{Max: replica.RestTime}))
	g.await("a rest", func() bool { return g.resting(g.ids...) })
	return g
}

func (g *group) countMessages(d time.Duration) (messages int) {
	g.watch(func(_, _ uint32, _ *replicapb.Message) bool { messages++; return false })
	g.Run(d)
	g.Net.Drop = nil
	return messages
}

func TestAnIdleGroupRestsAndKeepsItsLeader(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := restingGroup(t, 1, size)
		for _, id := range g.ids {
			if s := g.status(id); s.Flushed != s.Applied {
				t.Errorf("node %d has flushed up to %d of %d", id, s.Flushed, s.Applied)
			}
		}
		// A heartbeat, a question about the time, and their answers.
		if got, most := g.countMessages(100*replica.RestTime), 101*4*(size-1); got > most || len(g.leaders) != 1 {
			t.Errorf("a group of %d sent %d messages, where %d would do, and had the leaders %v", size, got, most, g.leaders)
		}
	}
}

func TestARestDelaysNoWriteOrRead(t *testing.T) {
	g := restingGroup(t, 1, 3)
	g.procs[1].Do(g.procs[1].read)
	read := g.await("the read", func() bool { return g.barriers == 1 })
	g.await("a rest", func() bool { return g.resting(g.ids...) })
	g.procs[1].Do(g.procs[1].propose)
	write := g.await("the write", func() bool { return g.acked == 2 })
	told := g.await("the followers", func() bool { return g.procs[2].count+g.procs[3].count == 4 })
	if max(read, write) > 5*time.Millisecond || told > replica.TickInterval+5*time.Millisecond {
		t.Errorf("the read took %v, the write %v, and the followers %v more", read, write, told)
	}
}

// Nobody asks for anything here, so a timer that is due would be served as soon.
func TestFailoverAtRest(t *testing.T) {
	const silently = replica.RestTime + 1400*time.Millisecond
	faults := []struct {
		name   string
		strike func(g *group)
		limit  time.Duration
	}{
		{"kill", func(g *group) { g.kill(1) }, 300 * time.Millisecond},
		{"hand over", func(g *group) { g.procs[1].Do(func() { g.procs[1].r.HandOver() }) }, 50 * time.Millisecond},
		{"pause", func(g *group) { g.procs[1].Pause() }, silently},
		{"power cut", func(g *group) { g.powerCut(1) }, silently},
		{"cut off", func(g *group) { g.Net.Isolate(1) }, silently},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			var sum, worst time.Duration
			const runs = 20
			for seed := range uint64(runs) {
				g := restingGroup(t, seed, 3+2*int(seed%2))
				fault.strike(g)
				took := g.await("a new leader", func() bool { return g.leading(g.others(1)...) != 0 })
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

func TestARestingLeaderThatHearsNobodyStepsDown(t *testing.T) {
	g := restingGroup(t, 1, 3)
	g.Net.Cut(2, 1)
	g.Net.Cut(3, 1)
	if took := g.await("it to step down", func() bool { return !g.procs[1].leading }); took > 2*replica.RestTime+1300*time.Millisecond {
		t.Errorf("took %v", took)
	}
	g.awaitLeader(2, 3)
}

func TestARestingLeaderIsNotDisturbed(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { pesterALeader(t, restingGroup(t, seed, 3)) })
	}
}

func pesterALeader(t *testing.T, g *group) {
	for range 200 {
		p := g.procs[g.ids[g.Rand.IntN(3)]]
		p.Pause()
		g.Run(300 * time.Millisecond)
		p.Resume()
		g.Run(g.Draw(virtual.Span{Min: 50 * time.Millisecond, Max: 2 * replica.RestTime}))
	}
	backup := g.Node(3).CopyDisk()
	g.Net.Cut(1, 3) // Its campaigns are heard, and keep the others awake.
	g.Run(30 * time.Second)
	g.Net.Heal()
	for _, fault := range []func(){
		func() { g.Net.Isolate(3) },
		func() { g.procs[3].Do(func() { g.procs[3].Unreachable(1) }) },
		func() { g.kill(3) },
		func() { g.powerCut(3) },
		func() { g.Node(3).SwapDisk(backup) },
		func() { g.Node(3).SwapDisk(nil) },
	} {
		g.await("all to rest", func() bool { return g.resting(g.ids...) })
		fault()
		g.Run(30 * time.Second)
		g.await("the others to rest", func() bool { return g.resting(1, 2) })
		g.Net.Heal()
		g.start(3)
		g.settle()
	}
	if len(g.leaders) != 1 || !g.procs[1].leading {
		t.Fatalf("leaders by term: %v", g.leaders)
	}
}

func TestARestingGroupMovesPromptly(t *testing.T) {
	g := restingGroup(t, 1, 3)
	start := g.Now()
	g.move(2, 3, 4)
	if g.Now()-start > 2*time.Second {
		t.Errorf("took %v", g.Now()-start)
	}
	g.await("a rest", func() bool { return g.resting(g.ids...) })
}

func TestLogTimeKeepsUpAtRest(t *testing.T) {
	g := restingGroup(t, 1, 3)
	g.Run(10 * time.Minute)
	if behind := g.procs[1].Wall().Sub(time.UnixMicro(g.procs[1].r.Now().Time)); behind > 5*time.Millisecond {
		t.Errorf("log time is %v behind", behind)
	}
}

// TestChaosAtRest has the faults of TestChaos strike a group that is seldom asked for anything.
// Once they are healed, it must become whole, and rest again, without a request.
func TestChaosAtRest(t *testing.T) {
	struckAtRest := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newChaos(t, seed)
			stop := c.load(5 * time.Second)
			for range 30 {
				if leader := c.leading(c.ids...); leader != 0 && c.resting(leader) {
					struckAtRest++
				}
				c.strike()
				c.Run(c.Draw(virtual.Span{Max: 5 * time.Second}))
			}
			stop()
			c.healAll()
			c.Run(10 * time.Second)
			c.settle()
			c.await("a rest", func() bool { return c.resting(c.ids...) })
			c.write(1)
			c.settle()
		})
	}
	t.Logf("%d faults met a resting leader", struckAtRest)
	if struckAtRest == 0 {
		t.Error("no fault met a resting leader")
	}
}

func TestAmongManyAGroupRestsInALullAndPutsOffASmallFlush(t *testing.T) {
	g := restingGroup(t, 1, 3)
	for _, id := range g.ids {
		g.procs[id].r.SetAmongMany(true)
	}
	g.write(1)
	if took := g.await("a rest", func() bool { return g.resting(g.ids...) }); took > 250*time.Millisecond {
		t.Errorf("it rests after %v", took)
	}
	isFlushed := func() bool { return g.status(1).Flushed == g.status(1).Applied }
	if g.Run(time.Minute); isFlushed() {
		t.Error("it has flushed as soon as a group that is alone")
	}
	if g.Run(100 * time.Second); !isFlushed() || len(g.leaders) != 1 {
		t.Errorf("it has flushed: %v, and had the leaders %v", isFlushed(), g.leaders)
	}
}

func TestAmongManyAGroupThatHasShrunkLeadsAgainAfterAPowerCut(t *testing.T) {
	for _, left := range [][]uint32{{2}, {3, 4, 5}} {
		g := restingGroup(t, 1, 5)
		for _, id := range g.ids {
			g.procs[id].r.SetAmongMany(true)
		}
		g.write(1)
		g.move(left...)
		g.Run(2 * time.Second)
		g.powerCut(g.running()...)
		g.start(left...)
		g.awaitLeader(left...)
	}
}
