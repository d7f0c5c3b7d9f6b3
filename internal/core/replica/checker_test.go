package replica_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// checkedGroup is under load, and all of its replicas ask for rows, as those of full nodes do by default.
func checkedGroup(t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) (g *group, leader uint32, stop func()) {
	g = newGroup(t, seed, size, append(tune, func(cfg *replica.Config) { cfg.Rows.Build = 1 })...)
	leader = g.awaitLeader(g.ids...)
	g.askForRows(g.ids...)
	stop = g.load(2 * time.Millisecond)
	g.Run(time.Second)
	return g, leader, stop
}

func (g *group) askForRows(ids ...uint32) {
	for _, id := range ids {
		g.procs[id].r.SetRows(replica.RowsWish{Ask: true, Give: replica.GiveAll})
	}
}

// splitByRows gives the followers that have taken no rows, and those that have.
func (g *group) splitByRows(leader uint32) (checkers, takers []uint32) {
	for _, id := range g.others(leader) {
		if g.status(id).Rows.Taken == 0 {
			checkers = append(checkers, id)
		} else {
			takers = append(takers, id)
		}
	}
	return checkers, takers
}

func (g *group) requireAllExecutedTwice() {
	g.t.Helper()
	for _, e := range g.history {
		if executors := g.executors[e.index]; len(executors) < 2 {
			g.t.Fatalf("entry %d was executed only by nodes %v", e.index, executors)
		}
	}
}

func TestOneVoterChecksAndTheOthersTakeRows(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		g, leader, stop := checkedGroup(t, 1, size)
		g.Run(2 * time.Second)
		stop()
		g.settle()
		g.requireAllExecutedTwice()
		if checkers, takers := g.splitByRows(leader); len(checkers) != 1 || slices.ContainsFunc(takers, func(id uint32) bool { return g.status(id).Rows.Taken < 20 }) {
			t.Errorf("of %d, nodes %v have checked, and %v have taken rows", size, checkers, takers)
		}
		g.kill(g.ids...)
	}
}

func TestEveryEntryIsExecutedTwiceWhateverHappensToTheChecker(t *testing.T) {
	for seed := range uint64(4) {
		g, _, stop := checkedGroup(t, 1+seed, 3, func(cfg *replica.Config) { cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 2<<20 })
		for range 6 {
			id := g.ids[g.Rand.IntN(3)]
			p, undo := g.procs[id], func() {}
			switch g.Rand.IntN(5) {
			case 0:
				g.kill(id)
				undo = func() { g.start(id) }
			case 1:
				p.Pause()
				undo = p.Resume
			case 2:
				p.holdFlushes = true
				undo = func() { p.holdFlushes = false }
			case 3:
				p.Do(func() { p.r.HandOver() })
			default:
				p.r.SetRows(replica.RowsWish{Give: replica.GiveAll})
			}
			g.Run(g.Draw(virtual.Span{Max: time.Second}))
			undo()
			g.askForRows(id)
			g.Run(300 * time.Millisecond)
		}
		stop()
		g.settle()
		g.requireAllExecutedTwice()
		g.kill(g.ids...)
	}
}

func TestTheOtherFollowerExecutesOnceTheCheckerIsGoneOrFarBehind(t *testing.T) {
	for name, fault := range map[string]func(g *group, checker uint32){
		"it is dead": func(g *group, id uint32) { g.kill(id) },
		"it trails":  func(g *group, id uint32) { g.procs[id].holdFlushes = true },
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, stop := checkedGroup(t, 1, 3, func(cfg *replica.Config) { cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 4<<20 })
			checkers, takers := g.splitByRows(leader)
			fault(g, checkers[0])
			g.Run(1500 * time.Millisecond)
			other := g.procs[takers[0]]
			count, executed := other.count, other.executed
			g.Run(500 * time.Millisecond)
			if other.count == count || other.count-count != other.executed-executed {
				t.Errorf("it has executed %d of %d entries", other.executed-executed, other.count-count)
			}
			if checker := g.procs[checkers[0]]; checker != nil {
				checker.holdFlushes = false
			}
			g.start(checkers[0])
			stop()
			g.settle()
			g.requireAllExecutedTwice()
		})
	}
}

func TestNobodyGetsRowsWhileAllFollowersAreFarBehind(t *testing.T) {
	g, leader, stop := checkedGroup(t, 1, 3, func(cfg *replica.Config) { cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 4<<20 })
	hold := func(held bool) {
		for _, id := range g.others(leader) {
			g.procs[id].holdFlushes = held
		}
	}
	hold(true)
	g.Run(1500 * time.Millisecond)
	given, written := g.status(leader).Rows.Given, len(g.history)
	g.Run(500 * time.Millisecond)
	if now := g.status(leader).Rows.Given; now > given || len(g.history) == written {
		t.Errorf("it has given %d stretches of %d entries", now-given, len(g.history)-written)
	}
	hold(false)
	stop()
	g.settle()
}

// A node that checked all groups but its own would have five times the work of one that took all their rows.
func TestTheCheckerIsOnTheNodeAfterTheLeadersWhoeverAskedFirst(t *testing.T) {
	for first := range uint32(2) {
		g := newGroup(t, 1, 3, func(cfg *replica.Config) { cfg.Rows.Build = 1 })
		leader := g.awaitLeader(g.ids...)
		stop := g.load(2 * time.Millisecond)
		g.askForRows(leader, (leader+first)%3+1)
		g.Run(time.Second)
		g.askForRows(g.ids...)
		g.Run(time.Second)
		next, other := leader%3+1, (leader+1)%3+1
		checked, taken := g.status(next).Rows.Taken, g.status(other).Rows.Taken
		g.Run(time.Second)
		if g.status(next).Rows.Taken > checked || g.status(other).Rows.Taken == taken {
			t.Errorf("node %d leads, node %d has %+v, and node %d %+v", leader, next, g.status(next).Rows, other, g.status(other).Rows)
		}
		stop()
		g.settle()
		g.requireAllExecutedTwice()
		g.kill(g.ids...)
	}
}

func TestACheckerThatTrailsIsRelievedWhileItHasRoomForRows(t *testing.T) {
	g, leader, stop := checkedGroup(t, 1, 3, func(cfg *replica.Config) { cfg.FlushBytes = 1 << 20 })
	checkers, _ := g.splitByRows(leader)
	p := g.procs[checkers[0]]
	g.padding, p.holdFlushes = 8<<10, true
	g.Run(3 * time.Second)
	behind, executed := len(g.history)-p.count, p.executed
	g.padding, p.holdFlushes = 0, false
	g.Run(time.Second)
	if behind < 800 || p.executed-executed > 400 {
		t.Errorf("it was %d entries behind, and has executed %d", behind, p.executed-executed)
	}
	stop()
	g.settle()
	g.requireAllExecutedTwice()
}

// The leader gets one entry wrong, in a stretch whose rows it gives.
func TestAWrongRowOfABusyLeaderIsFoundAndASoundCopyRemains(t *testing.T) {
	for _, size := range []int{3, 5} {
		g, leader, stop := checkedGroup(t, 1, size, func(cfg *replica.Config) { cfg.Rows.CheckEvery = 1 << 20 })
		checkers, _ := g.splitByRows(leader)
		if len(checkers) == 0 {
			t.Fatal("nobody checks")
		}
		g.plantWrongRow(leader)
		g.await("the alarm on all", func() bool {
			return !slices.ContainsFunc(g.ids, func(id uint32) bool { return g.status(id).Mismatch == "" })
		})
		stop()
		g.procs[leader].Do(func() { g.procs[leader].r.HandOver() })
		g.requireTie(checkers[0])
		g.kill(g.ids...)
	}
}

func (g *group) plantWrongRow(id uint32) {
	p, before := g.procs[id], g.procs[id].executed
	p.skewed = true
	g.await("a wrong entry", func() bool { return p.executed > before })
	p.skewed = false
}

func (g *group) hasWrongRow(id uint32) bool {
	_, has := g.procs[id].store.Get(wrongKey)
	return has
}

// requireTie goes through more comparisons, after which the sound replica is as it was, and alone in that.
func (g *group) requireTie(sound uint32) {
	g.t.Helper()
	for range 2 {
		g.write(1)
		g.Run(6 * time.Second)
	}
	g.requireFounder(sound)
	for _, id := range g.ids {
		if s := g.status(id); !s.Serving || s.Mismatch == "" || g.hasWrongRow(id) == (id == sound) {
			g.t.Fatalf("node %d: %+v", id, s)
		}
	}
}

// A follower is rebuilt from a leader that has gone wrong, before any comparison. It restarts before it has flushed anything itself.
func TestAReplicaThatCameFromASnapshotOutvotesNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	leader := g.awaitLeader(g.ids...)
	rebuilt, sound := g.others(leader)[0], g.others(leader)[1]
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Digest != nil })
	g.procs[leader].skewed = true
	g.write(1)
	g.procs[leader].skewed = false
	g.Node(rebuilt).SwapDisk(nil)
	g.start(rebuilt)
	g.await("a snapshot", func() bool { return g.status(rebuilt).Snapshots > 0 })
	g.kill(rebuilt)
	g.start(rebuilt)
	g.settle()
	g.Net.Drop = nil
	g.requireTie(sound)
}

// These are the runbook's steps.
func TestATieIsSettledByRebuildingTheOthersFromTheSoundReplica(t *testing.T) {
	g, leader, stop := checkedGroup(t, 1, 3)
	checkers, _ := g.splitByRows(leader)
	sound := checkers[0]
	g.plantWrongRow(leader)
	g.await("the alarm", func() bool { return g.status(sound).Mismatch != "" })
	stop()
	g.Run(time.Second)
	g.procs[leader].Do(func() { g.procs[leader].r.HandOverTo(sound) })
	g.awaitLeader(sound)
	for _, id := range g.others(sound) {
		g.Node(id).SwapDisk(nil)
		g.start(id)
		g.settle()
		g.write(1)
		g.Run(6 * time.Second)
	}
	for _, id := range g.ids {
		if s := g.status(id); s.Mismatch != "" || g.hasWrongRow(id) {
			t.Errorf("node %d: %+v", id, s)
		}
	}
}

// The sound replica has failed a check by which all executed. That gives no vote to one that has been rebuilt since.
func TestAReplicaThatCameFromASnapshotOutvotesNobodyAfterAFailedCheck(t *testing.T) {
	g, leader, stop := checkedGroup(t, 1, 3, func(cfg *replica.Config) { cfg.Rows.CheckEvery = 1 })
	rebuilt, sound := g.others(leader)[0], g.others(leader)[1]
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Digest != nil })
	g.plantWrongRow(leader)
	g.await("a failed check", func() bool { return g.status(sound).Mismatches > 0 })
	stop()
	g.Node(rebuilt).SwapDisk(nil)
	g.start(rebuilt)
	g.settle()
	g.Net.Drop = nil
	g.requireTie(sound)
}

// It may be gone before it has executed what it was to check.
func TestAnOutgoingVoterIsNoChecker(t *testing.T) {
	g, leader, stop := checkedGroup(t, 1, 3)
	defer stop()
	r, follower := g.procs[leader].r, g.others(leader)[0]
	if staying, outgoing := r.MayCheckAs(follower, false), r.MayCheckAs(follower, true); !staying || outgoing {
		t.Errorf("a voter that stays may check: %v, and an outgoing one: %v", staying, outgoing)
	}
}
