package hosting

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
)

func TestAFollowerReadsOnWhileTheReaderThatSyncsItsLogHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGroup(t, 3, 0)
		var hangs atomic.Bool
		mended := make(chan struct{})
		defer close(mended)
		g.slowDisk.Store(new(func(op errorfs.Op) bool {
			if op.Kind == errorfs.OpFileSyncData && bytes.Contains(debug.Stack(), []byte("readPeer")) && !hangs.Swap(true) {
				<-mended
			}
			return false
		}))
		for range 4 * aloneWrites {
			g.put(1, 1, func() {})
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(3 * replica.TickInterval); !hangs.Load() {
			t.Fatal("no reader has synced a log")
		}
		committed := map[uint64]bool{}
		for _, h := range g.replicas {
			if err := h.call(t.Context(), func(l *loop) { committed[l.partition.Committed()] = true }); err != nil {
				t.Fatal(err)
			}
		}
		if len(committed) != 1 {
			t.Errorf("the replicas have heard of different commits: %v", committed)
		}
	})
}
