package scrub

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

func TestASmallFileTakesOneReadEvenFromItsEnd(t *testing.T) {
	t.Parallel()
	mem, data, reads := vfs.NewMem(), bytes.Repeat([]byte("0123456"), 10_000), 0
	if err := durable.WriteFile(mem, "/file", bytes.Clone(data)); err != nil {
		t.Fatal(err)
	}
	file, err := (&pacedFS{FS: mem, wait: func(int) error { reads++; return nil }}).Open("/file")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, at := range []int{len(data) - 50, len(data) - 9000, 0, 30_000} {
		got := make([]byte, 50)
		if _, err := file.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, data[at:][:50]) || reads != 1 {
			t.Fatalf("at %d, after %d reads of the disk: %q, %v", at, reads, got, err)
		}
	}
}

func TestOnlyAFewChecksRunAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var pace Pace
		var begun atomic.Int64
		end := make(chan struct{})
		for range 10 * checksAtOnce {
			go func() {
				_ = pace.Check(t.Context(), vfs.NewMem(), Part{Check: func(vfs.FS) error { begun.Add(1); <-end; return nil }})
			}()
		}
		synctest.Wait()
		atOnce := begun.Load()
		close(end)
		if synctest.Wait(); atOnce != checksAtOnce || begun.Load() != 10*checksAtOnce {
			t.Errorf("%d ran at once, and %d in all", atOnce, begun.Load())
		}
	})
}
