package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A few bytes are to any disk what a block is to one with larger sectors.
func TestASegmentTakesAWriteThatDirectIORefuses(t *testing.T) {
	t.Parallel()
	f := folder{vfs.Default, t.TempDir()}
	file, err := f.openSegment(1)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt([]byte("record"), 1)
	if err := syncAndClose(file, err); err != nil {
		t.Fatal(err)
	}
	if got, err := f.readFile(segmentName(1), 1, toEnd); string(got) != "record" {
		t.Errorf("the segment has %q: %v", got, err)
	}
}
