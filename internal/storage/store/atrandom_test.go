package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

func TestNoOpenerLosesReadAtRandom(t *testing.T) {
	fs, large := vfs.NewMem(), make([]byte, 4*separateValues)
	expectNoBlobs := func(s *Store, n int) {
		t.Helper()
		s.Put(numbered(n), large)
		mustFlush(t, s)
		if blobs := s.disk.db.Metrics().BlobFiles.LiveCount; blobs > 0 {
			t.Errorf("store %d has %d blob files", n, blobs)
		}
		succeed(t, s.Close())
	}
	parent, err := Open(fs, dir, Options{ReadAtRandom: numbered(0)[:1]})
	succeed(t, err)
	parent.Put(numbered(0), large)
	var syncs durable.Batch
	clone := parent.Clone()
	succeed(t, errors.Join(clone.Checkpoint("scratch/child", &syncs), syncs.Sync()))
	child, err := clone.Open(fs, "scratch/child", Options{})
	succeed(t, err)
	expectNoBlobs(child, 1)
	expectNoBlobs(parent, 2)
	expectNoBlobs(open(t, fs, dir), 3)
	expectNoBlobs(open(t, fs, "scratch/child"), 4)
}
