package scrub

import (
	"bytes"
	"testing"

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
