package replica_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

const copyID = 77

func (g *group) proposeCopy() (leader uint32, index uint64) { return g.proposeCopyAs(copyID) }

func (g *group) proposeCopyAs(id uint64) (leader uint32, index uint64) {
	p := g.procs[g.awaitLeader(g.running()...)]
	p.Do(func() {
		number := g.newProposal()
		var err error
		index, err = p.r.ProposeCopy(id, payload(number, g.padding))
		p.require(err == nil, "propose the copy: %v", err)
	})
	return p.id, index
}

func (g *group) awaitCopy(id uint32, index uint64) (dir string, err error) {
	g.await("the copy", func() bool {
		dir, err = g.procs[id].r.KeepCopy(copyID, index, replica.CopyLife)
		return !errors.Is(err, replica.ErrCopyNotYet)
	})
	return dir, err
}

func TestFollowersCopyExactlyAtTheEntryWhileTheirFlushesAreSlow(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, repeatable)
	for _, id := range g.ids {
		g.Node(id).WorkTime = virtual.Span{Min: 10 * time.Millisecond, Max: 50 * time.Millisecond}
	}
	stop := g.load(time.Millisecond)
	g.Run(2 * time.Second)
	leader, index := g.proposeCopy()
	g.Run(2 * time.Second)
	stop()
	if _, err := g.awaitCopy(leader, index); !errors.Is(err, replica.ErrNoCopy) {
		t.Errorf("the leader was not spared: %v", err)
	}
	for _, id := range g.others(leader) {
		dir, err := g.awaitCopy(id, index)
		if err = errors.Join(err, replica.VerifyCopy(g.Node(id).CopyDisk(), dir, index)); err != nil {
			t.Error(err)
		}
		if err := replica.VerifyCopy(g.Node(id).CopyDisk(), dir, index+1); !replica.IsDamage(err) {
			t.Errorf("it passes for the copy of another index: %v", err)
		}
	}
}

func TestACopyLastsOnlyWhileItIsAskedFor(t *testing.T) {
	g := newGroup(t, 1, 1, repeatable)
	_, index := g.proposeCopy()
	for range 5 {
		if _, err := g.awaitCopy(1, index); err != nil {
			t.Fatal(err)
		}
		g.Run(replica.CopyLife - time.Second)
	}
	if len(g.files(1, "copy-")) == 0 {
		t.Fatal("the copy has no files")
	}
	g.Run(3 * time.Second)
	if _, err := g.awaitCopy(1, index); !errors.Is(err, replica.ErrNoCopy) || len(g.files(1, "copy-")) > 0 {
		t.Fatalf("the copy is still there: %v, %v", err, g.files(1, "copy-"))
	}
}

func TestAPowerCutAtAnyStepOfARestoreLeavesItToBeRepeated(t *testing.T) {
	for step, crashed := 0, true; crashed; step++ {
		g := newGroup(t, 1, 1, repeatable)
		g.write(20)
		_, index := g.proposeCopy()
		dir, err := g.awaitCopy(1, index)
		g.powerCut(1)
		disk := virtual.NewDisk()
		if err == nil {
			_, err = vfs.Clone(g.Node(1).Disk(), disk, dir, "staged", vfs.CloneSync)
		}
		root, _ := disk.OpenDir("") // it exists
		if err = errors.Join(err, root.Sync()); err != nil {
			t.Fatal(err)
		}

		var after *virtual.Disk
		var steps atomic.Int64
		watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && steps.Add(1) == int64(step+1) {
				after = disk.SyncedPart()
			}
			return nil
		}))
		if err := replica.Restore(watched, dataDir, 1, g.ids, replica.Backup{Dir: "staged"}); err != nil {
			t.Fatal(err)
		}
		crashed = after != nil
		if crashed {
			disk = after
		}
		if err := replica.Restore(disk, dataDir, 1, g.ids, replica.Backup{Dir: "staged"}); err != nil && !errors.Is(err, replica.ErrFounded) {
			t.Fatalf("after step %d: %v", step, err)
		}
		g.Node(1).SwapDisk(disk)
		g.leaders = map[uint64]uint32{}
		g.start(1)
		g.write(1)
		g.settle()
		g.kill(1)
	}
}

func TestTheCopiesOfFailedCutsMakeWayForOneThatIsWanted(t *testing.T) {
	g := newGroup(t, 1, 1, repeatable)
	failCuts := func(first uint64) {
		for i := range uint64(20) {
			g.proposeCopyAs(first + i)
			g.Run(300 * time.Millisecond)
		}
	}
	failCuts(100)
	_, index := g.proposeCopy()
	for _, first := range []uint64{200, 300} {
		if _, err := g.awaitCopy(1, index); err != nil {
			t.Fatal(err)
		}
		failCuts(first)
	}
}
