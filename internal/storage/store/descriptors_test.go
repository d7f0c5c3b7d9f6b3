package store

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheBoundOnOpenFilesCoversAllFilesOfStores(t *testing.T) {
	const bound, stores = 512 * 3 / 8, 32
	openFiles := func() int {
		all, err := os.ReadDir("/dev/fd")
		if err != nil {
			t.Skip(err)
		}
		return len(all)
	}
	cache, before := NewFileCache(bound), openFiles()
	defer cache.Close()
	for range stores {
		s, err := Open(vfs.Default, t.TempDir(), Options{FileCache: cache, Repeatable: true})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
	}
	if open := openFiles() - before; open > bound {
		t.Errorf("%d empty stores have %d files open, want at most %d", stores, open, bound)
	}
}

// peakFS notes the most files that were ever open for reading through it.
type peakFS struct {
	countingFS
	peak *atomic.Int64
}

func (fs peakFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.countingFS.Open(name, opts...)
	for open, peak := fs.open.Load(), fs.peak.Load(); open > peak && !fs.peak.CompareAndSwap(peak, open); {
		peak = fs.peak.Load()
	}
	return f, err
}

func TestReadsUnderWayStayWithinTheBoundOnOpenFiles(t *testing.T) {
	t.Parallel()
	const bound, flushes, readers = 12, compactionDepth - 1, 8
	fs, cache := peakFS{countingFS{vfs.Default, new(atomic.Int64)}, new(atomic.Int64)}, NewFileCache(bound)
	s, err := Open(fs, t.TempDir(), Options{FileCache: cache, Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	valueOf := func(key []byte) []byte { return bytes.Repeat(key, separateValues) } // so that it is in a blob file
	flush := func(n byte) {
		for table := range byte(readers) {
			for _, key := range [][]byte{{1 + table, n}, {1 + table, 100 + n}} { // so that the files of all flushes overlap
				s.Insert(key, valueOf(key))
			}
		}
		mustFlush(t, s)
	}
	readAll := func(want int) {
		var reading sync.WaitGroup
		for table := range byte(readers) {
			reading.Go(func() {
				r, rows := newReader(s.disk, 1+table, noHistory), 0
				defer r.close()
				must(r.open())
				for more := r.rows.First(); more && bytes.Equal(r.rows.Value(), valueOf(r.rows.Key())); more = r.rows.Next() {
					rows++
				}
				if rows != want {
					t.Errorf("a scan found %d right rows, want %d: %v", rows, want, r.rows.Error())
				}
			})
		}
		reading.Wait()
	}
	for n := range byte(flushes) {
		flush(n)
	}
	readAll(2 * flushes)
	flush(flushes) // which compacts
	readAll(2 * (flushes + 1))
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	cache.Close() // It waits for the files that Pebble closes in the background.
	if peak, held := fs.peak.Load(), cache.descriptors.held.Load(); peak > bound || held != 0 {
		t.Errorf("%d files were open at once, and %d are still counted; want at most %d, and none", peak, held, bound)
	}
}

// syncedFolders counts the syncs of folders.
type syncedFolders struct {
	vfs.FS
	syncs *int
}

type syncedFolder struct {
	vfs.File
	syncs *int
}

func (fs syncedFolders) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	return syncedFolder{dir, fs.syncs}, err
}

func (f syncedFolder) Sync() error {
	*f.syncs++
	return f.File.Sync()
}

func TestAReleasedFolderIsStillSynced(t *testing.T) {
	t.Parallel()
	syncs, dir := 0, t.TempDir()
	fs := &folderHandles{FS: syncedFolders{vfs.Default, &syncs}}
	var handles [2]vfs.File
	for i := range handles {
		var err error
		if handles[i], err = fs.OpenDir(dir); err != nil {
			t.Fatal(err)
		}
		defer handles[i].Close()
	}
	fs.release()
	if err := handles[0].Sync(); err != nil || syncs != 1 {
		t.Errorf("got %v after %d syncs, want one", err, syncs)
	}
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	if handles[1].Sync() == nil {
		t.Error("a folder that cannot be opened was said to be synced")
	}
}
