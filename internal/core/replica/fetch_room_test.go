package replica_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

func (p *proc) limitDisk() {
	if p.g.room != nil {
		limits := replica.DiskLimits{KeepLog: math.MaxInt64, ExtraLog: math.MaxInt64, Snapshot: p.g.room(p.id)}
		if p.id == p.g.full {
			limits.Shortage = replica.Shortage(api.TotalShortage)
		}
		p.r.LimitDisk(limits)
	}
}

// cramp leaves a node no room for a snapshot while it has a file with that in its name.
func (g *group) cramp(id uint32, part string) {
	g.room = func(node uint32) int64 {
		if node == id && len(g.files(id, part)) > 0 {
			return 0
		}
		return math.MaxInt64
	}
}

func (g *group) flipLogManifest(id uint32) {
	if err := g.Node(id).FlipBit(g.files(id, "/log/manifest")[0], 0); err != nil {
		g.t.Fatal(err)
	}
}

func TestAFollowerWithoutRoomForASnapshotKeepsItsStateAndItsVote(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(300)
	g.cramp(3, "member-")
	g.start(3)
	g.Run(time.Minute)
	g.requireWaiting(3, "too full for a snapshot")
	if err := g.procs[3].err; err != nil {
		t.Fatalf("it has stopped: %v", err)
	}
	leader := g.awaitLeader(1, 2)
	g.kill(leader)
	g.await("a leader with its vote", func() bool { return g.status(3-leader).Role == replica.RoleLeader })
	g.cramp(3, "no such file")
	g.write(1)
	g.requireFounder(3)
	g.start(leader)
	g.settle()
	if s := g.status(3); s.Waiting != "" {
		t.Fatal(s.Waiting)
	}
}

func TestADamagedFolderMakesWayForASnapshotOnlyIfThatThenFits(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(1500)
	g.flipLogManifest(3)
	g.cramp(3, "damaged-")
	g.start(3)
	g.Run(time.Minute)
	if g.requireWaiting(3, "too full for a snapshot"); len(g.files(3, "damaged-")) == 0 {
		t.Fatal("a folder was deleted that is far smaller than the snapshot")
	}
	g.cramp(3, "no such file")
	g.settle()
	g.await("the damaged folder to go", func() bool { return len(g.files(3, "damaged-")) == 0 })
	g.write(300)
	g.settle()

	g.kill(3)
	g.flipLogManifest(3)
	g.cramp(3, "damaged-")
	g.start(3)
	g.settle()
}

func TestAFolderWithoutALogMakesWayIfItsStateIsFromAfterAVouch(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.vouchWithoutNode1(func() { g.write(1) })
	g.start(1)
	g.settle()
	g.write(1500)
	g.settle()
	g.Run(3 * time.Minute) // for a flush
	g.kill(2)
	g.flipLogManifest(2)
	g.cramp(2, "damaged-")
	g.start(2)
	g.settle()
	if kept := slices.Concat(g.files(2, "damaged-"), g.files(2, "diverged-")); len(kept) > 0 {
		t.Fatalf("it keeps %v", kept)
	}
}

func TestADamagedFolderThatAVouchGaveUpMakesNoWay(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.vouchWithoutNode1(func() { g.write(300) })
	g.flipLogManifest(1)
	g.cramp(1, "damaged-")
	g.start(1)
	g.Run(time.Minute)
	if g.requireWaiting(1, "too full for a snapshot"); len(g.files(1, "damaged-")) == 0 {
		t.Fatal("the only copy of some writes is gone")
	}
}
