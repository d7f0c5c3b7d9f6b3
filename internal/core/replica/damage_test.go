package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// damageRows flips a bit in the Machine's rows. Only they make files this large, and nothing else reads them.
func (g *group) damageRows(id uint32) {
	files := slices.DeleteFunc(g.files(id, ".sst"), func(file string) bool {
		info, err := g.Node(id).Disk().Stat(file)
		return err != nil || info.Size() < 8<<10
	})
	if err := g.Node(id).FlipBit(files[0], 0); err != nil {
		g.t.Fatal(err)
	}
}

func TestGroupOfOneRefusesAnEmptyOrDamagedDisk(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.kill(1)
	for _, file := range g.files(1, "/log/") {
		if err := g.Node(1).FlipBit(file, 0); err != nil {
			t.Fatal(err)
		}
	}
	g.start(1)
	g.requireWaiting(1, "no other replica to repair")
	if len(g.files(1, "damaged")) > 0 {
		t.Fatal("its only copy was moved")
	}
	g.Node(1).SwapDisk(nil)
	g.start(1)
	g.requireWaiting(1, "is empty")
}

func TestDamagedDiskIsKeptUntilItIsRebuilt(t *testing.T) {
	damages := map[string]func(g *group, path string) error{
		"flipped": func(g *group, path string) error { return g.Node(1).FlipBit(path, 0) },
		"missing": func(g *group, path string) error { return g.Node(1).Disk().Remove(path) },
	}
	for name, damage := range damages {
		for _, part := range []string{"/log/", ".sst", "MANIFEST", "/state-"} {
			t.Run(name+" "+strings.Trim(part, "/.-"), func(t *testing.T) {
				g := newGroup(t, 1, 3, smallLog)
				g.write(300)
				g.kill(g.ids...)
				for _, file := range g.files(1, part) {
					if err := damage(g, file); err != nil {
						t.Fatal(err)
					}
				}
				g.start(1)
				g.await("the damage to be found", func() bool {
					p := g.procs[1]
					return g.status(1).Role == replica.RoleJoining || p.r != nil && !p.checkRows()
				})
				g.Run(time.Minute)
				if len(g.files(1, "damaged-")) == 0 {
					t.Fatal("the damaged data is gone")
				}
				g.start(2, 3)
				g.settle()
				g.await("the damaged data to go", func() bool { return len(g.files(1, "damaged-")) == 0 })
			})
		}
	}
}

// A compaction finds damage away from the loop, and an idle replica has no flush that would tell it.
func TestDamageFoundAwayFromTheLoopStopsAnIdleReplica(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, repeatable)
	g.leaveBehind(300)
	g.start(3)
	g.settle()
	g.kill(2)
	g.damageRows(2)
	g.start(2)
	g.Run(time.Minute)
	g.requireFounder(2)
	readUnheeded := func() (err error) {
		defer func() { err = store.Recovered(recover()) }()
		for range g.procs[2].store.Scan([]byte{2}, []byte{3}) {
		}
		return nil
	}
	if err := readUnheeded(); !store.IsDamage(err) {
		t.Fatalf("the story needs the store to find damage, and got %v", err)
	}
	g.await("node 2 to be rebuilt", func() bool { return g.status(2).Role == replica.RoleJoining })
	g.settle()
}

func TestOddOneOutStopsAndIsRebuilt(t *testing.T) {
	for _, odd := range []uint32{1, 2} {
		g := newGroup(t, 1, 3)
		g.write(5)
		g.procs[odd].skewed = true
		g.write(1)
		g.settle()
		g.procs[odd].skewed = false
		g.await("the odd one to stop", func() bool { return !g.status(odd).Serving })
		g.requireWaiting(odd, "the state differs")
		g.await("its peers to notice", func() bool { return g.status(3).Mismatch != "" })
		g.settle()
		g.write(1)
		g.await("the alarm to end", func() bool { return g.status(3).Mismatch == "" })
		g.requireFounder(g.others(odd)...)
	}
}

func TestFoundRefusesBadInput(t *testing.T) {
	fs := vfs.NewMem()
	for _, founders := range [][]uint32{nil, {2, 3}, {1, 1, 2}, {0, 1, 2}} {
		if replica.Found(fs, dataDir, 1, founders, format.Oldest) == nil {
			t.Errorf("node 1 founded a group of %v", founders)
		}
	}
	if err := replica.Found(fs, dataDir, 1, []uint32{1}, format.Oldest); err != nil {
		t.Fatal(err)
	}
	if err := replica.Found(fs, dataDir, 1, []uint32{1}, format.Oldest); !errors.Is(err, replica.ErrFounded) {
		t.Errorf("founding again: %v", err)
	}
	if _, err := replica.Open(replica.Config{Node: 2, FS: fs, Dir: dataDir}, nil, nil); err == nil || !strings.Contains(err.Error(), "node 1's") {
		t.Errorf("opening another node's folder: %v", err)
	}
}

func TestNewerEntryFormatStopsTheReplicaAndKeepsItsData(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	s := g.status(1)
	future := &replicapb.Raft{
		Type: uint32(raftpb.MsgApp), From: s.Member, To: g.status(2).Member, Term: s.Term, LogTerm: s.Term,
		Index: s.LastIndex, Commit: s.LastIndex + 1, Entries: []*replicapb.Entry{{Term: s.Term, Data: []byte{200}}},
	}
	g.Net.Isolate(2)
	g.deliver(1, 2, &replicapb.Message{Raft: future})
	g.await("node 2 to stop", func() bool { return g.procs[2].r == nil })
	g.requireWaiting(2, "upgrade this program")
	if len(g.files(2, "damaged")) > 0 {
		t.Fatal("a newer format was taken for damage")
	}
}

// Its only peers are learners, which can elect no leader to rebuild it from.
func TestTheOnlyVoterKeepsADamagedDiskWhileItsGroupGrows(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.place(1, 2, 3)
	g.kill(3)
	g.await("a learner", func() bool { return g.status(2).Role == replica.RoleLearner })
	g.kill(2)
	g.procs[1].r.Fail(store.ErrDamaged)
	g.Run(10 * time.Second)
	if len(g.files(1, "damaged-")) > 0 {
		t.Fatal("its only copy was set aside")
	}
	g.awaitLeader(1)
}

func TestAReplicaRecomputesItsStoresOwnRowsAndStaysTheSameMember(t *testing.T) {
	for _, size := range []int{1, 3} {
		g := newGroup(t, 1, size, smallLog, repeatable)
		g.write(300)
		g.kill(1)
		disk, found := g.Node(1).Disk(), false
		var dir string
		for _, file := range g.files(1, ".sst") {
			for range 2 { // The second flip takes the first back.
				if dir = disk.PathDir(file); !found && g.Node(1).FlipBit(file, 0) == nil {
					found = store.CanRecompute(disk, dir, nil)
				}
			}
		}
		if !found {
			t.Fatal("no file has only rows that were replaced since")
		}
		g.start(1)
		g.write(1500) // A compaction meets the file.
		g.settle()
		g.requireFounder(1)
		g.kill(1)
		if err := store.Verify(g.Node(1).Disk(), dir); err != nil {
			t.Fatal(err)
		}
	}
}
