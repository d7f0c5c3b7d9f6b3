package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// vouchTwice has nodes 1 and 2 go on after a vouch, until leave takes node 1 away. Then node 2 gets an older disk,
// and is vouched for with node 3, while their clocks are off by skew.
func (g *group) vouchTwice(skew time.Duration, leave func()) {
	g.write(5)
	g.settle()
	backup, before := g.Node(2).CopyDisk(), len(g.history)
	g.powerCut(1, 2, 3)
	g.start(1, 2)
	g.Run(5 * time.Second)
	g.vouch(1, 2)
	g.write(5)

	leave()
	g.givenUp = map[uint32]uint64{1: 1<<32 | 1}
	g.kill(2)
	g.Run(time.Second) // Nothing of the first history is still on its way.
	g.Node(2).SwapDisk(backup)
	g.powerCut(2)
	g.history, g.acked = g.history[:before], before
	g.Node(2).Skew, g.Node(3).Skew = skew, skew
	g.start(2, 3)
	g.Run(5 * time.Second)
	g.vouch(2, 3)
}

func (g *group) requireNode1Rebuilt() {
	g.t.Helper()
	g.write(1)
	g.settle()
	if g.requireFounder(2, 3); g.isFounder(1) || len(g.files(1, "diverged-")) == 0 {
		g.t.Fatalf("node 1 was not rebuilt, or has not kept its folder: %v", g.files(1, ""))
	}
}

func TestWritesAfterASecondVouchAreKeptThoughTheClocksWereSetBack(t *testing.T) {
	for name, leave := range map[string]func(g *group){
		"killed":   func(g *group) { g.kill(1) },
		"rebooted": func(g *group) { g.powerCut(1) },
		"paused as the leader": func(g *group) {
			for g.awaitLeader(1, 2) != 1 {
				g.kill(2)
				g.start(2)
				g.write(1)
			}
			g.procs[1].Pause()
			g.procs[1].term = 0 // so that writes go to the other side's leader
		},
		"with a newer table": func(g *group) {
			placement := g.placement
			g.place(1, 2, 4)
			g.awaitVoters(1, 1, 2, 4)
			g.kill(1, 4)
			g.ids, g.placement, g.told[1], g.told[2], g.told[3] = placement.Nodes, placement, placement, placement, placement
		},
	} {
		for _, skew := range []time.Duration{-time.Hour, 0} {
			t.Run(fmt.Sprint(name, ", ", skew), func(t *testing.T) {
				g := newGroup(t, 1, 3)
				g.vouchTwice(skew, func() { leave(g) })
				g.write(5)
				if p := g.procs[1]; p != nil {
					p.Resume()
				}
				g.start(1)
				g.Run(10 * time.Second)
				g.requireNode1Rebuilt()
			})
		}
	}
}

// All clocks are behind an earlier vouch, so each of the two only takes the next era.
func vouchedTwiceInOneEra(t *testing.T, seed uint64) *group {
	g := newGroup(t, seed, 3)
	g.powerCut(g.ids...)
	g.start(1, 2)
	g.Run(5 * time.Second)
	g.vouch(1, 2)
	g.write(1)
	g.start(3)
	g.await("node 3 to be rebuilt", func() bool { return !g.isFounder(3) && g.status(3).Member != 0 })
	g.awaitVoters(1, g.ids...)
	g.write(1)
	g.Run(5 * time.Second)
	for _, id := range g.ids {
		g.Node(id).Skew = -time.Hour
	}
	g.vouchTwice(-time.Hour, func() { g.kill(1) })
	g.write(10)
	return g
}

func TestARivalOfTheSameEraKeepsItsFolderWhenItIsMovedAway(t *testing.T) {
	for seed := range uint64(4) {
		g := vouchedTwiceInOneEra(t, seed)
		leader := g.awaitLeader(2, 3)
		g.Run(time.Duration(seed%2) * 3 * time.Minute) // so that a flush has the era, or only the log
		group := replica.Served{Index: g.status(leader).Applied, EraStart: g.procs[leader].r.Holding().EraStart}
		terms := map[uint32]uint64{leader: g.status(leader).Term}
		g.kill(2, 3)
		g.start(1)
		g.Run(time.Second + time.Duration(seed/2)*3*time.Minute)
		terms[1] = g.status(1).Term
		g.kill(1)
		for id, term := range terms {
			group.Term = term + 1 // The group's elections have brought it close to this log's term.
			before := len(g.files(id, "diverged-"))
			err := replica.KeepUncovered(replica.Config{Node: id, FS: g.Node(id).Disk(), Dir: dataDir}, group)
			if kept := len(g.files(id, "diverged-")) > before; err != nil || kept != (id == 1) {
				t.Errorf("seed %d: whether the folder of node %d is kept is %t, with the error %v", seed, id, kept, err)
			}
		}
	}
}

func TestTwoVouchesThatChooseTheSameEraAreToldApart(t *testing.T) {
	for seed := range uint64(4) {
		g := vouchedTwiceInOneEra(t, seed)
		g.start(1)
		g.Run(10 * time.Second)
		g.write(1)
		g.settle()
		g.kill(g.ids...)
	}
}

// The follower has one write of the second history, which it has not applied, and the leader is gone.
func TestTheOnlyHolderOfAWriteAfterASecondVouchElectsNoRival(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.vouchTwice(-time.Hour, func() { g.kill(1) })
	g.write(1)
	leader := g.awaitLeader(2, 3)
	g.kill(2, 3)
	g.start(g.others(leader)...)
	g.noProgress()
	g.start(leader)
	g.requireNode1Rebuilt()
}

// No disk tells which history is the later, so the group waits until an operator has chosen one.
func TestRivalHistoriesWaitForAnOperatorAfterAPowerCut(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0} {
		g := newGroup(t, 1, 3)
		g.vouchTwice(skew, func() { g.kill(1) })
		g.write(5)
		g.powerCut(g.ids...)
		g.start(g.ids...)
		g.noProgress()
		g.requireWaiting(2, "nodes [1] have another history")
		g.kill(1)
		g.vouch(2, 3)
		g.write(5)
		g.start(1)
		g.requireNode1Rebuilt()
		g.kill(g.ids...)
	}
}

// Node 1's lineage no longer goes back to the era that the second history begins in.
func TestWritesAfterASecondVouchAreKeptThoughTheFirstHistoryHasHadMany(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.vouchTwice(-time.Hour, func() {
		for range 9 {
			g.powerCut(1, 2)
			g.start(1, 2)
			g.Run(5 * time.Second)
			g.vouch(1, 2)
			g.write(1)
		}
		g.kill(1)
	})
	g.write(5)
	g.start(1)
	g.Run(10 * time.Second)
	g.requireNode1Rebuilt()
}

func TestANodeThatHasMissedManyVouchesIsRebuilt(t *testing.T) {
	g := newGroup(t, 1, 3)
	for _, ids := range slices.Concat([][]uint32{{1, 2}}, slices.Repeat([][]uint32{{2, 3}}, 9)) {
		g.powerCut(g.running()...)
		g.start(ids...)
		g.Run(5 * time.Second)
		g.vouch(ids...)
		g.write(1)
		if ids[0] == 1 {
			g.start(3)
			g.await("node 3 to be rebuilt", func() bool { return !g.isFounder(3) && g.status(3).Member != 0 })
			g.awaitVoters(1, g.ids...)
			g.write(1)
			g.Run(5 * time.Second)
		}
	}
	g.start(1)
	g.await("node 1 to be rebuilt", func() bool { return !g.isFounder(1) && g.status(1).Member != 0 })
	g.awaitVoters(2, g.ids...)
	g.write(1)
	g.settle()
}
