package replica_test

import (
	"math"
	"testing"
	"time"
)

// fillFollower puts a follower's disk in the worst shortage, without room for a snapshot.
func (g *group) fillFollower() (leader, full uint32) {
	leader = g.awaitLeader(g.ids...)
	g.full = g.others(leader)[0]
	g.cramp(g.full, "member-")
	g.Run(time.Second)
	return leader, g.full
}

// Any of the entries may be a deletion, which is all that gives it room.
func TestAFollowerWithAFullDiskAppliesEntriesThatCommitWithoutIt(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(100)
	_, full := g.fillFollower()
	g.write(10)
	g.await("the entries", func() bool { return g.procs[full].count == len(g.history) })
}

func TestAFollowerWithAFullDiskGetsTheRaise(t *testing.T) {
	b := newBuilds(t)
	_, full := b.fillFollower()
	b.raise()
	b.await("the raise", func() bool { return b.procs[full].r.Format() == newFormat })
}

func TestAFollowerWithAFullDiskStaysAbleToCommit(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(10)
	leader, _ := g.fillFollower()
	for range 50 {
		g.write(20)
		g.Run(time.Second)
	}
	g.kill(leader)
	g.write(1)
}

// Another replica of its node could take the room that the state leaves.
func TestAFollowerKeepsItsStateThoughASnapshotWouldFitInItsPlace(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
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
	g.Run(time.Minute)
	if g.requireWaiting(3, "too full for a snapshot"); g.procs[3].count < 1000 {
		t.Fatalf("it has only %d rows", g.procs[3].count)
	}
}
