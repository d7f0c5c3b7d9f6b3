package replica_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// A worker that renews each second has two of its lease left, and needs some of that to connect again.
func TestAFreezeOfAllNodesCountsTowardLogTimeButHardlyTowardLeases(t *testing.T) {
	const freeze = 20 * time.Second
	for _, size := range []int{1, 3} {
		for idle, most := range map[time.Duration]time.Duration{0: 600 * time.Millisecond, 3 * time.Second: 600*time.Millisecond + replica.RestTime} {
			g := newGroup(t, 1, size)
			timeLag, steadyLoss := g.across(func() {
				g.Run(idle)
				for _, id := range g.ids {
					g.procs[id].Pause()
				}
				g.Run(freeze)
				for _, id := range g.ids {
					g.procs[id].Resume()
				}
				g.Run(time.Second)
			})
			if timeLag > 10*time.Millisecond || freeze-steadyLoss > most {
				t.Errorf("group of %d, idle for %v: time lags by %v, and leases have lost %v", size, idle, timeLag, freeze-steadyLoss)
			}
		}
	}
}

func TestAllTimeInWhichALeaderServesCountsTowardLeases(t *testing.T) {
	g := newGroup(t, 1, 3)
	_, steadyLoss := g.across(func() {
		g.Run(10 * time.Second)
		defer g.load(10 * time.Millisecond)()
		g.Run(5 * time.Second)
	})
	if steadyLoss > 20*time.Millisecond { // That is the allowance for drift.
		t.Errorf("steady time lost %v", steadyLoss)
	}
}

// A renewal may be in the entry, and its worker waiting for the answer.
func TestACommitThatHangsHardlyCountsTowardLeases(t *testing.T) {
	const hang = 900 * time.Millisecond
	g := newGroup(t, 1, 3)
	_, steadyLoss := g.across(func() {
		followers := g.others(g.awaitLeader(g.ids...))
		for _, id := range followers {
			g.procs[id].Pause()
		}
		defer g.load(10 * time.Millisecond)()
		g.Run(hang)
		for _, id := range followers {
			g.procs[id].Resume()
		}
	})
	if hang-steadyLoss > 600*time.Millisecond {
		t.Errorf("leases have lost %v", hang-steadyLoss)
	}
}

// slowCommits has the disks of all nodes stand for each of the times in turn, under load.
func (g *group) slowCommits(times ...time.Duration) {
	defer g.load(10 * time.Millisecond)()
	for _, d := range times {
		for _, id := range g.ids {
			g.Node(id).StallDisk(d)
		}
		g.Run(d + 20*time.Millisecond)
	}
}

func TestALeaderThatServesSlowlyStretchesLeasesByOneCommitAtMost(t *testing.T) {
	for _, size := range []int{1, 3} {
		for _, slow := range []time.Duration{700 * time.Millisecond, time.Second, 2 * time.Second} {
			for _, other := range []time.Duration{slow, slow / 2, 0} {
				g := newGroup(t, 1, size)
				_, steadyLoss := g.across(func() { g.slowCommits(slices.Repeat([]time.Duration{slow, other}, 6)...) })
				if steadyLoss > slow-400*time.Millisecond {
					t.Errorf("group of %d, with commits of %v and %v: steady time lost %v", size, slow, other, steadyLoss)
				}
			}
		}
	}
}

func TestSlowCommitsMakeNoFreezeCountNorALaterHang(t *testing.T) {
	const slow = 2 * time.Second
	g := newGroup(t, 1, 1)
	for range 2 {
		if _, steadyLoss := g.across(func() { g.slowCommits(slow) }); slow-steadyLoss > 600*time.Millisecond {
			t.Errorf("a hang has cost leases %v", slow-steadyLoss)
		}
		_, steadyLoss := g.across(func() {
			defer g.load(10 * time.Millisecond)()
			g.Run(100 * time.Millisecond)
			g.procs[1].Pause()
			g.Run(slow)
			g.procs[1].Resume()
			g.Run(100 * time.Millisecond)
		})
		if slow-steadyLoss > 600*time.Millisecond {
			t.Errorf("a freeze has cost leases %v", slow-steadyLoss)
		}
		g.Run(40 * time.Second)
	}
}
