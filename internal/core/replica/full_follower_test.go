package replica_test

import (
	"fmt"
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

// A snapshot would fit in the place of its state, but another replica of its node would take that room.
func TestAFollowerWithAFullDiskKeepsAStateThatIsLargerThanItsLeaders(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(1000)
	g.settle()
	for i := range 1000 {
		g.procs[g.others(g.awaitLeader(g.ids...))[0]].store.Put(fmt.Append([]byte{0}, "junk", i, "\xff\xff"), payload(uint64(i), 1000))
	}
	g.write(1)
	g.Run(30 * time.Second) // for a flush
	leader, _ := g.fillFollower()
	g.write(10)
	g.Run(30 * time.Second)
	g.kill(g.others(leader)[1])
	g.write(1)
}

// crampNode3 leaves it behind, with room for a snapshot only in the place of its state. meanwhile runs before it starts again.
func (g *group) crampNode3(meanwhile func()) {
	g.write(1000)
	g.settle()
	g.Run(30 * time.Second) // for a flush
	g.kill(3)
	g.write(1)
	meanwhile()
	g.Run(11 * time.Second)
	g.write(300)
	g.Run(30 * time.Second) // for the log to be dropped
	room := int64(len(g.history) * g.padding * 2 / 3)
	g.room = func(node uint32) int64 {
		if node == 3 {
			return room
		}
		return math.MaxInt64
	}
	g.start(3)
	g.Run(time.Minute)
}

func TestAVouchForAnOldDiskElectsBesideAFollowerWithoutRoomForASnapshot(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	var old backup
	var kept int
	g.crampNode3(func() { old, kept = g.backUp(2), len(g.history) })
	g.requireWaiting(3, "too full for a snapshot")
	g.givenUp = map[uint32]uint64{1: g.status(1).Member}
	g.kill(1, 2)
	g.Node(2).SwapDisk(old.disk)
	g.powerCut(2)
	g.history, g.acked = g.history[:kept], kept
	g.start(2)
	g.Run(5 * time.Second)
	g.vouch(2, 3)
	g.write(1)
}
