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

type unsyncable struct{ vfs.File }

func (unsyncable) Sync() error { return errors.New("the disk has failed") }

// Those who share a batch sync each other's files, so the one who meets the failure need not be the file's owner.
func TestABatchThatHasFailedTellsEveryLaterCaller(t *testing.T) {
	file, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	var batch Batch
	if err := batch.File(unsyncable{file}).Sync(); err != nil {
		t.Fatal(err)
	}
	for caller := range 2 {
		if batch.Sync() == nil {
			t.Errorf("caller %d takes the file for durable", caller+1)
		}
	}
}
