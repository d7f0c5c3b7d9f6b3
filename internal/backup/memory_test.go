package backup_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/node/nodetest"
)

// overlapping notes whether two pieces of files were read at once.
type overlapping struct {
	objects.Store
	reading atomic.Int64
	did     atomic.Bool
}

func (o *overlapping) Read(ctx context.Context, name string, offset int64, into []byte) error {
	if strings.HasPrefix(name, "files/") {
		defer o.reading.Add(-1)
		if o.reading.Add(1) > 1 {
			o.did.Store(true)
		}
		time.Sleep(time.Millisecond) // That gives another read the chance.
	}
	return o.Store.Read(ctx, name, offset, into)
}

func TestAReplayWithLittleMemoryFetchesOneFileAtATime(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 4})
	store := objects.Folder(t.TempDir())
	sh := s.ship(store)
	sh.catchUp()
	length, at := s.newChain().grow(20), sh.catchUp()
	s.check(sh.stop())

	small, watched := startInMemory(t, emptyNode), &overlapping{Store: store}
	job := small.replayJob(watched, at)
	job.Memory = 64 << 20
	s.check(errorOf(job.Restore(t.Context(), small.Addrs, 0)))
	if small.requireChain(length); watched.did.Load() {
		t.Error("several files were on their way at once")
	}
}
