package durable

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestChangesSurviveAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	survivors := func(dir string, want ...string) {
		t.Helper()
		if got, err := fs.CrashClone(vfs.CrashCloneCfg{}).List(dir); err != nil || !slices.Equal(got, want) {
			t.Fatalf("after a power cut, %s has %q (%v), want %q", dir, got, err, want)
		}
	}
	if err := errors.Join(MakeDir(fs, "a/from/folder"), MakeDir(fs, "a/to")); err != nil {
		t.Fatal(err)
	}
	survivors("a/from", "folder")
	if err := Rename(fs, "a/from/folder", "a/to/folder"); err != nil {
		t.Fatal(err)
	}
	survivors("a/from")
	survivors("a/to", "folder")
}
