package replica_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
)

// fill gives some nodes a full disk, with so much room for snapshots, and all others room.
func (g *group) fill(room int64, ids ...uint32) {
	g.full = ids
	g.room = func(node uint32) int64 {
		if len(ids) > 0 && node == ids[0] {
			return room
		}
		return math.MaxInt64
	}
	g.Run(time.Second)
}

func TestAFullFollowerTakesEntriesOnlyWhileTheGroupNeedsIt(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(100)
	leader := g.awaitLeader(g.ids...)
	full, other := g.others(leader)[0], g.others(leader)[1]
	g.fill(math.MaxInt64, full)
	g.write(1)
	g.await("a snapshot, which frees its log", func() bool { return g.status(full).Snapshots == 1 })
	last := g.status(full).LastIndex
	g.write(300)
	g.Run(30 * time.Second)
	if s := g.status(full); s.LastIndex != last || s.Snapshots != 1 {
		t.Fatalf("it has gone from entry %d to %d, with %d snapshots that gave it no room", last, s.LastIndex, s.Snapshots-1)
	}
	g.requireWaiting(full, replica.TooFull)

	g.kill(other)
	g.write(10)
	g.start(other)
	g.Run(2 * time.Second)
	last = g.status(full).LastIndex
	if g.write(10); g.status(full).LastIndex != last {
		t.Fatal("it is not spared again")
	}
	g.kill(leader)
	g.write(10)
	g.start(leader)
	g.fill(0)
	g.settle()
	g.requireFounder(g.ids...)
}

func TestANearlyFullFollowerFlushesAsItTakesABacklog(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.padding = 50_000
	g.write(1)
	follower := g.others(g.awaitLeader(g.ids...))[0]
	g.fill(0, follower)
	g.write(100)
	g.full, g.nearlyFull = nil, []uint32{follower}
	var most uint64
	g.await("the backlog", func() bool {
		s := g.status(follower)
		most = max(most, s.LastIndex-s.Flushed)
		return g.procs[follower].count == len(g.history)
	})
	if most > 20 {
		t.Errorf("it has had %d entries that were not flushed", most)
	}
}

func TestASparedFollowerBeginsNoFlushThatCannotFit(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(100)
	leader := g.awaitLeader(g.ids...)
	follower := g.others(leader)[0]
	g.fill(0, follower)
	g.Run(time.Minute)
	if s := g.status(follower); s.Flushed == s.Applied {
		t.Fatal("it has flushed")
	}
	g.kill(g.others(leader)[1])
	g.await("a flush, once it is needed", func() bool { return g.status(follower).Flushed > 100 })
}

func TestALeaderWithAFullDiskHandsOverUnlessAllAreFull(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(10)
	g.settle()
	leader := g.awaitLeader(g.ids...)
	g.fill(0, g.ids...)
	if g.write(10); g.awaitLeader(g.ids...) != leader {
		t.Fatal("the lead has gone from one full disk to another")
	}
	g.fill(0, leader)
	successor := g.awaitLeader(g.others(leader)...)
	if p := g.procs[successor]; p.r.HandOverTo(leader) {
		t.Error("the lead may go back")
	}
}

// crampNode3 leaves it behind, with room for a snapshot only in the place of its state. Something else takes what that frees.
func (g *group) crampNode3() {
	g.write(1000)
	g.settle()
	g.Run(30 * time.Second) // for a flush
	g.leaveBehind(300)
	room := int64(len(g.history) * g.padding * 2 / 3)
	g.room = func(node uint32) int64 {
		if node == 3 {
			return room
		}
		return math.MaxInt64
	}
	g.start(3)
}

func TestAFollowerThatDeletesItsStateForASnapshotKeepsItsVote(t *testing.T) {
	for name, restart := range map[string]func(*group, ...uint32){
		"running": nil, "killed": (*group).kill, "after a power cut": (*group).powerCut,
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, smallLog)
			g.crampNode3()
			g.await("node 3 to make room", func() bool { return g.procs[3].loads > 1 })
			if restart != nil {
				restart(g, 3)
				g.start(3)
			}
			g.Run(30 * time.Second)
			g.requireWaiting(3, replica.TooFull)
			if p := g.procs[3]; p.count != 0 || p.r.Serving() || p.r.Holding().LastIndex != 0 || len(g.files(3, ".blob"))+len(g.files(3, ".sst")) > 2 {
				t.Fatalf("it has %d rows in %v, serves or could be an heir", p.count, g.files(3, "state-"))
			}
			leader := g.awaitLeader(1, 2)
			g.kill(leader)
			g.await("a leader with its vote", func() bool { return g.status(3-leader).Role == replica.RoleLeader })
			g.fill(0)
			g.write(1)
			g.requireFounder(3)
			g.start(leader)
			g.settle()
		})
	}
}

func TestAnEmptiedFollowerTakesNoEntriesThoughTheLogReachesIt(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, func(cfg *replica.Config) { cfg.KeepLogBytes = 1 << 30 })
	g.write(1000)
	g.settle()
	g.Run(30 * time.Second)
	leader := g.awaitLeader(g.ids...)
	full := g.others(leader)[0]
	// Its state is far larger than the leader's, as after deletions there.
	for i := range 1000 {
		g.procs[full].store.Put(fmt.Append([]byte{0}, "junk", i, "\xff\xff"), payload(uint64(i), 1000))
	}
	g.write(1)
	g.Run(30 * time.Second)
	g.fill(0, full)
	g.write(10)
	g.await("it to make room", func() bool { return g.procs[full].count == 0 })
	last := g.status(full).LastIndex
	g.full = nil
	g.write(10)
	g.kill(leader)
	if g.Run(30 * time.Second); g.status(full).LastIndex != last || g.procs[full].count != 0 {
		t.Fatal("it has taken entries without a state")
	}
	g.fill(0)
	g.write(1)
	g.start(leader)
	g.settle()
	g.requireFounder(g.ids...)
}

func TestACrashAtAnyStepOfEmptyingCostsNoVote(t *testing.T) {
	const stride = 5 // Most steps are Pebble's, in a folder that nothing counts on.
	for step, crashed := 0, true; crashed; step += stride {
		g := newGroup(t, 1, 3, smallLog, repeatable)
		g.crampNode3()
		p, left, begun := g.procs[3], step, false
		p.CrashAt(step%2 == 0, func(op errorfs.Op) bool {
			if begun = begun || strings.Contains(op.Path, "incoming"); begun && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				left--
			}
			return left < 0
		})
		g.await("a crash, or the end", func() bool { return p.Dead() || p.loads > 1 })
		g.Run(time.Second)
		crashed = p.Dead()
		g.kill(3)
		g.start(3)
		g.Run(time.Second)
		g.fill(0)
		g.settle()
		g.requireFounder(3)
	}
}
