package backup_test

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/node/nodetest"
)

var ledger = keelson.NewStreams[[]byte]("")

func TestOneBadSectorSparesOneOfAnyTwoBackupsInARow(t *testing.T) {
	t.Parallel()
	s, parent := start(t, nodetest.Options{Nodes: 1, Partitions: 1}), t.TempDir()
	s.check(errorOf(ledger.Append(t.Context(), s.connect(), "ledger", [][]byte{parcel(0)})))
	var segments []os.FileInfo
	for _, day := range []string{"monday", "tuesday", "wednesday", "thursday"} {
		manifest, err := s.meddledJob(filepath.Join(parent, day), func(call) error { return nil }).Take(t.Context(), unpaced)
		s.check(err)
		for _, c := range manifest.Copies {
			if i := slices.IndexFunc(c.Files, func(file *api.CopyFile) bool { return file.Size > parcelBytes }); i >= 0 {
				info, err := os.Stat(filepath.Join(parent, day, "partition-1", c.Files[i].Name))
				s.check(err)
				segments = append(segments, info)
			}
		}
	}
	for i := range 3 {
		if os.SameFile(segments[i], segments[i+1]) || i > 0 && !os.SameFile(segments[i-1], segments[i+1]) {
			t.Errorf("backup %d must share with the last but one, and not with the last", i+2)
		}
	}
}

func TestALaterBackupFetchesOnlyWhatNoEarlierOneHas(t *testing.T) {
	t.Parallel()
	s, parent := start(t, nodetest.Options{Nodes: 3, Partitions: 1}), t.TempDir()
	// take gives the files that hold a parcel, and those of them that it has fetched.
	take := func(name string, full bool) (segments, fetched []string) {
		var asked sync.Map
		job := s.meddledJob(filepath.Join(parent, name), func(c call) error {
			if chunk := new(api.Chunk); c.method == "ReadCopy" && chunk.UnmarshalVT(c.body) == nil && chunk.Partition == 1 {
				asked.Store(chunk.Name, true)
			}
			return nil
		})
		job.Full = full
		manifest, err := job.Take(t.Context(), unpaced)
		s.check(err)
		for _, c := range manifest.Copies {
			for _, file := range c.Files {
				if _, was := asked.Load(file.Name); file.Size > parcelBytes {
					if segments = append(segments, file.Name); was {
						fetched = append(fetched, file.Name)
					}
				}
			}
		}
		return segments, fetched
	}

	s.check(errorOf(ledger.Append(t.Context(), s.connect(), "ledger", [][]byte{parcel(0)})))
	first, _ := take("monday", false)
	s.check(errorOf(ledger.Append(t.Context(), s.connect(), "ledger", [][]byte{parcel(1)})))
	if all, fetched := take("tuesday", false); len(first) != 1 || len(all) != 2 || !slices.Equal(fetched, all[1:]) {
		t.Fatalf("the first backup has %q, and the second has fetched %q of %q", first, fetched, all)
	}

	s.check(os.Truncate(filepath.Join(parent, "monday", "partition-1", first[0]), 1))
	if _, fetched := take("wednesday", false); !slices.Equal(fetched, first) {
		t.Errorf("%q was damaged, and %q was fetched", first, fetched)
	}
	if all, fetched := take("thursday", true); len(all) != 2 || !slices.Equal(fetched, all) {
		t.Errorf("a full backup has fetched %q of %q", fetched, all)
	}

	s.check(os.RemoveAll(filepath.Join(parent, "monday")), os.RemoveAll(filepath.Join(parent, "tuesday")))
	restored, read := startEmpty(t, 1).restore(filepath.Join(parent, "wednesday")), 0
	for record, err := range ledger.Read(t.Context(), restored.connect(), "ledger") {
		if restored.check(err); !bytes.Equal(record.Value, parcel(read)) {
			t.Errorf("record %d is not as it was appended", read)
		}
		read++
	}
	if read != 2 {
		t.Errorf("%d records were restored", read)
	}
}

// linkingFS has its own way to make a hard link.
type linkingFS struct {
	vfs.FS
	link func(from, to string) error
}

func (fs linkingFS) Link(from, to string) error { return fs.link(from, to) }

func TestABackupDoesWithoutALinkThatCannotBeMade(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	s.check(errorOf(ledger.Append(t.Context(), s.connect(), "ledger", [][]byte{parcel(0)})))
	for why, link := range map[string]func(from, to string) error{
		"the file system has no links": func(from, to string) error { return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM} },
		"the earlier one is removed":   func(from, to string) error { return cmp.Or(os.Remove(from), os.Link(from, to)) },
	} {
		var tried atomic.Bool
		job := s.job(s.take() + "-later")
		s.check(errorOf(job.Take(t.Context(), unpaced))) // Only the third backup links.
		job.Dir += "-still"
		job.FS = linkingFS{job.FS, func(from, to string) error {
			tried.Store(true)
			return link(from, to)
		}}
		manifest, err := job.Take(t.Context(), unpaced)
		if err != nil || !tried.Load() {
			t.Errorf("if %s: %v, and a link was tried: %t", why, err, tried.Load())
		}
		for _, c := range manifest.GetCopies() {
			s.check(archive.Check(vfs.Default, archive.CopyDir(vfs.Default, job.Dir, c.Partition), c, io.Discard))
		}
	}
}
