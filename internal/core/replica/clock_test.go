package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// stamp writes once, and returns the entry's stamp and the true time at which it was made.
func (g *group) stamp() (replica.Stamp, time.Duration) {
	g.write(1)
	last := g.history[len(g.history)-1]
	return last.at, g.proposed[last.number]
}

// across returns how far each of the log's clocks fell behind while f ran.
// That neither gains is checked for every entry of every test.
func (g *group) across(f func()) (timeLag, steadyLoss time.Duration) {
	before, began := g.stamp()
	f()
	after, ended := g.stamp()
	return virtual.Epoch.Add(ended).Sub(time.UnixMicro(after.Time)), ended - began - time.Duration(after.Steady-before.Steady)*time.Microsecond
}

func TestOneWrongClockNeitherDragsNorFreezesLogTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for wrong := uint32(1); wrong <= 3; wrong++ {
			g := newGroup(t, 1, 3)
			timeLag, steadyLoss := g.across(func() {
				g.Node(wrong).Skew = skew
				for range 3 {
					g.Run(2 * time.Second)
					leader := g.awaitLeader(g.ids...)
					g.kill(leader)
					g.write(1)
					g.start(leader)
				}
			})
			// A leader that has only just restarted saw the last stamp late. That costs up to the allowance for skew.
			if timeLag > 250*time.Millisecond || steadyLoss > 250*time.Millisecond {
				t.Errorf("node %d off by %v: time lags by %v, and steady time lost %v", wrong, skew, timeLag, steadyLoss)
			}
			timeLag, _ = g.across(func() { g.Run(time.Second) })
			if timeLag > 2*time.Millisecond {
				t.Errorf("node %d off by %v: with all clocks heard, time still lags by %v", wrong, skew, timeLag)
			}
		}
	}
}

func TestElectionCostsNoLogTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, 0, -time.Hour} {
		g := newGroup(t, 1, 3)
		g.write(1)
		g.Node(2).Skew = skew
		timeLag, steadyLoss := g.across(func() {
			g.procs[1].Pause()
			g.awaitLeader(2, 3)
		})
		if timeLag > 2*time.Millisecond || steadyLoss > 2*time.Millisecond {
			t.Errorf("node 2 off by %v: time lags by %v, and steady time lost %v", skew, timeLag, steadyLoss)
		}
	}
}

func TestTotalOutageCountsTowardLeases(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, 1, size)
		timeLag, steadyLoss := g.across(func() {
			g.kill(g.ids...)
			g.Run(20 * time.Second)
			g.start(g.ids...)
		})
		t.Logf("group of %d: time lags by %v, steady time lost %v", size, timeLag, steadyLoss)
		if timeLag > 10*time.Millisecond || steadyLoss > 300*time.Millisecond {
			t.Fail()
		}
	}
}

func TestAPowerCutOfAllNodesCountsTowardLogTimeButNotTowardLeases(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, 1, size)
		timeLag, steadyLoss := g.across(func() {
			g.powerCut(g.ids...)
			g.Run(20 * time.Second)
			g.start(g.ids...)
		})
		if timeLag > 10*time.Millisecond || steadyLoss < 20*time.Second {
			t.Errorf("group of %d: time lags by %v, and steady time lost %v", size, timeLag, steadyLoss)
		}
	}
}

// After a power cut only the wall clocks know how long it lasted, and they may have been set. Log time follows them, and leases do not.
func TestWallClocksThatAreSetForwardWhileAllNodesAreDownShortenNoLease(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		for _, stop := range []func(*group, ...uint32){(*group).kill, (*group).powerCut} {
			g := newGroup(t, 1, size)
			for _, id := range g.ids {
				g.Node(id).Skew = -10 * time.Minute
			}
			stop(g, g.ids...)
			g.start(g.ids...)
			timeLag, steadyLoss := g.across(func() {
				stop(g, g.ids...)
				for _, id := range g.ids {
					g.Node(id).Skew = 0
				}
				g.start(g.ids...)
			})
			if timeLag > 10*time.Millisecond || steadyLoss < 0 {
				t.Errorf("group of %d: time lags by %v, and steady time lost %v", size, timeLag, steadyLoss)
			}
		}
	}
}

// unseenOutage stops all nodes for a while, in a way that no monotonic clock sees.
func (g *group) unseenOutage(d time.Duration) {
	g.kill(g.ids...)
	for _, id := range g.ids {
		g.Node(id).ForgetArrivals()
	}
	g.Run(d)
}

// A ceiling that is far ahead makes runs wait for the time, so a clock that is outvoted must not raise it, even if it is the leader's.
func TestAFastClockThatIsOutvotedLeavesTheCeilingAlone(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.Node(g.awaitLeader(g.ids...)).Skew = time.Hour
	// It may have slept for that hour, until a round shows otherwise.
	if at, _ := g.stamp(); at.Ceiling-at.Time < time.Hour.Microseconds()*99/100 {
		t.Errorf("just after the jump, the ceiling is %d µs ahead", at.Ceiling-at.Time)
	}
	g.Run(2250 * time.Millisecond)
	if at, _ := g.stamp(); at.Ceiling-at.Time > (300 * time.Millisecond).Microseconds() {
		t.Errorf("the ceiling is still %d µs ahead", at.Ceiling-at.Time)
	}
}

// With one clock slow and another away, log time trails by the outage. When it
// jumps, leases granted meanwhile must not be cut short: not then, and not at
// the start of the next term, when the jump looks just like another outage.
func TestCatchingUpShortensNoLease(t *testing.T) {
	for _, newTerm := range []bool{false, true} {
		g := newGroup(t, 1, 3)
		g.write(1)
		g.unseenOutage(time.Minute)
		g.Node(2).Skew = -time.Hour
		g.start(1, 2)
		if lag, _ := g.across(func() {}); lag < 50*time.Second {
			t.Fatalf("log time lags by only %v, though a single clock says so", lag)
		}
		lag, _ := g.across(func() {
			if newTerm {
				g.kill(1, 2)
			}
			g.start(g.ids...)
			g.Run(2 * time.Second)
		})
		if lag > 10*time.Millisecond {
			t.Fatalf("log time still lags by %v", lag)
		}
	}
}

// A delay counts from Time plus Lag. If that is before the true time, the delay
// ends early once log time has caught up. If it is far past it, the delay drags on.
func TestLagCoversWhatLogTimeHasYetToCatchUp(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, 0, -time.Hour} {
		g := newGroup(t, 1, 3)
		g.write(1)
		g.unseenOutage(time.Minute)
		g.Node(2).Skew = skew
		for _, returning := range [][]uint32{{1, 2}, {3}} {
			g.start(returning...)
			for range 3 {
				at, made := g.stamp()
				if over := time.UnixMicro(at.Time + at.Lag).Sub(virtual.Epoch.Add(made)); over < -time.Microsecond || over > 300*time.Millisecond {
					t.Errorf("node 2 off by %v, nodes %v back: a delay counts from %v after the true time", skew, returning, over)
				}
				g.Run(time.Second)
			}
		}
	}
}

// The slow clock is seen through, which must not leave the fast one to be believed.
func TestASlowAndAFastClockTogetherHoldUpNoDelay(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(1)
	g.Node(1).Skew, g.Node(2).Skew = -time.Hour, time.Hour
	g.kill(4, 5)
	g.Run(2 * time.Second)
	at, made := g.stamp()
	if over := time.UnixMicro(at.Time + at.Lag).Sub(virtual.Epoch.Add(made)); over > 300*time.Millisecond {
		t.Errorf("a delay counts from %v after the true time", over)
	}
}

// To a replica, a monotonic clock that runs fast looks like everyone's wall clock running slow.
func TestAFastMonotonicClockDoesNotCarryLogTimeAhead(t *testing.T) {
	const drift = 50 * time.Microsecond // each second
	g := newGroup(t, 1, 3)
	g.write(1)
	for range 300 {
		for _, id := range g.ids {
			g.Node(id).Skew -= drift
		}
		g.Run(time.Second)
	}
	at, made := g.stamp()
	if ahead := time.UnixMicro(at.Time).Sub(virtual.Epoch.Add(made + g.Node(1).Skew)); ahead > 2*time.Millisecond {
		t.Fatalf("log time is %v ahead of every clock", ahead)
	}
}

// Linux slews a clock by up to 500 parts in a million. Every stamp is checked against the true time.
func TestADriftingLeaderEndsNoTimerAndNoLeaseEarly(t *testing.T) {
	for _, drift := range []time.Duration{490, -490} {
		g := newGroup(t, 1, 3)
		g.kill(g.ids...)
		for _, id := range g.ids {
			g.Node(id).Drift = drift
		}
		g.start(g.ids...)
		for range 200 {
			at, made := g.stamp()
			if short := virtual.Epoch.Add(made).Sub(time.UnixMicro(at.Time + at.Lag)); short > time.Microsecond {
				t.Fatalf("with a drift of %d in a million, a delay counts from %v before the true time", drift, short)
			}
			g.Run(170 * time.Millisecond)
		}
	}
}

// A view takes Time plus Lag for the true time once the ceiling has proved wrong. So the right clock must not lie between the two.
func TestLagCoversARightClockBetweenASlowAndAFastOne(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(1)
	g.unseenOutage(2 * time.Hour)
	g.Node(1).Skew, g.Node(2).Skew = -time.Hour, time.Hour
	g.start(1, 2, 3)
	at, made := g.stamp()
	if short := virtual.Epoch.Add(made).Sub(time.UnixMicro(at.Time + at.Lag)); short > time.Microsecond {
		t.Errorf("the lag ends %v before the true time", short)
	}
}
