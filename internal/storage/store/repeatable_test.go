package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestARepeatableCompactionEndsWithItsOldFilesGone(t *testing.T) {
	var removed atomic.Int32
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(time.Millisecond) // so that Pebble's cleaner loses any race
			removed.Add(1)
		}
		return nil
	}))
	s, err := Open(fs, "state", Options{Repeatable: true})
	must(err)
	defer s.Close()
	const flushes = 3
	for n := range flushes {
		s.Put(numbered(0), []byte{byte(n)})
		mustFlush(t, s)
	}
	s.disk.uncompacted = compactionDepth
	must(s.disk.compactIfDue())
	if n := removed.Load(); n < flushes {
		t.Errorf("only %d files are gone", n)
	}
}
