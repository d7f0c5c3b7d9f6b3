package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/storage/raftlog"
)

func TestDetachMakesAKilledReplicasFolderWhole(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	const last = 5
	fs, h := vfs.NewMem(), home{1, 7}
	shared := NewSharedLog(fs, "log", 0, nil)
	configs := []Config{{Group: 1, FS: fs, Dir: "one", SharedLog: shared}, {Group: 2, FS: fs, Dir: "two", SharedLog: shared}}
	one, err := configs[0].openLog(h)
	check(err)
	two, err := configs[1].openLog(h)
	check(err)
	for index := range uint64(last) {
		for _, log := range []*raftlog.Log{one, two} {
			log.Share(true)
			log.Stage(nil, []*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1))}})
			w := log.Take()
			check(w.Run())
			log.Done(w)
		}
	}
	cfg := configs[0]
	dir := folder{fs, cfg.Dir}.logDir(h)
	if _, err := raftlog.Open(fs, dir, cfg.Log); err == nil {
		t.Fatal("the folder was whole already")
	}
	cfg.SharedLog = NewSharedLog(fs, "log", 0, nil)
	check(Detach(cfg), cfg.SharedLog.Close())
	alone, err := raftlog.Open(fs, dir, cfg.Log)
	check(err)
	if got, _ := alone.LastIndex(); got != last {
		t.Fatalf("the log ends at %d", got)
	}
}
