package durable

import (
	"errors"
	"slices"
	"strings"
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

// forgetfulFS is Linux after a failed sync: its files can be read, and a sync saves only what is written from now on.
type forgetfulFS struct {
	vfs.FS
	saved *[]byte
}

func (fs forgetfulFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return &forgetfulFile{File: f, saved: fs.saved}, err
}

type forgetfulFile struct {
	vfs.File
	dirty []byte
	saved *[]byte
}

func (f *forgetfulFile) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty = append(f.dirty[:offset], p...)
	return f.File.WriteAt(p, offset)
}

func (f *forgetfulFile) Sync() error {
	*f.saved = f.dirty
	return nil
}

func TestARewriteSavesWhatAFailedSyncHasLeftInTheCache(t *testing.T) {
	fs, data := forgetfulFS{vfs.NewMem(), new([]byte)}, strings.Repeat("0123456789", 10_000)
	if err := errors.Join(WriteFile(fs, "file", []byte(data)), Rewrite(fs, "file")); err != nil || string(*fs.saved) != data {
		t.Fatalf("%d of %d bytes were saved: %v", len(*fs.saved), len(data), err)
	}
}
