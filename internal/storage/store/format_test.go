package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// A replica would wipe a damaged store.
func TestFilesOfANewerPebbleAreNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	s, err := Open(fs, "store", Options{})
	if err != nil {
		t.Fatal(err)
	}
	marker, _, err := atomicfs.LocateMarker(fs, "store", "format-version")
	if err := errors.Join(err, s.Close(), marker.Move("900"), marker.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, "store", Options{}); err == nil || IsDamage(err) {
		t.Fatalf("Open gave %v", err)
	}
}
