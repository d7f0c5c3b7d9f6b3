package durable

import (
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// syncsAtOnce bounds the threads that one batch keeps waiting for the disk. It is enough for all the files of a fork.
const syncsAtOnce = 128

// Batch puts off syncs until its own Sync, which makes them side by side, so that they take about as long as one.
// It is for files that nothing durable refers to yet, since their syncs no longer come in any order.
// The zero value is ready, and is safe for concurrent use.
type Batch struct {
	mu   sync.Mutex
	owed []*batchedFile
	err  error
	// finished is set once syncs are no longer put off.
	finished bool
}

// Sync makes all the syncs that were put off, and closes the files that were kept open for them.
// Once one has failed, so does every later call, since the file may have been that caller's.
func (b *Batch) Sync() error {
	b.mu.Lock() // A second caller must wait too, since its files may be among these.
	defer b.mu.Unlock()
	return b.syncOwed()
}

// finish is a last Sync. A file's later syncs wait for it, and are then made at once.
func (b *Batch) finish() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finished = true
	return b.syncOwed()
}

func (b *Batch) syncOwed() error {
	var all errgroup.Group
	all.SetLimit(syncsAtOnce)
	errs := make([]error, len(b.owed))
	for i, f := range b.owed {
		if f.Fd() == vfs.InvalidFd { // A file in memory has no wait to share, and a simulation wants one order of events.
			errs[i] = f.syncNow()
		} else {
			all.Go(f.syncNow)
		}
	}
	b.owed, b.err = nil, cmp.Or(b.err, errors.Join(append(errs, all.Wait())...))
	return b.err
}

// File is f with its syncs put off.
func (b *Batch) File(f vfs.File) vfs.File { return &batchedFile{File: f, batch: b} }

// FS is fs with the syncs of all files and folders put off.
func (b *Batch) FS(fs vfs.FS) vfs.FS { return batchedFS{fs, b} }

type batchedFile struct {
	vfs.File
	batch        *Batch
	owed, closed bool // under batch.mu
}

func (f *batchedFile) Sync() error {
	if f.putOff() {
		return nil
	}
	return f.File.Sync()
}

func (f *batchedFile) SyncData() error {
	if f.putOff() {
		return nil
	}
	return f.File.SyncData()
}

// putOff leaves the file's sync to the batch, unless that is finished.
func (f *batchedFile) putOff() bool {
	f.batch.mu.Lock()
	defer f.batch.mu.Unlock()
	if !f.owed && !f.batch.finished {
		f.owed, f.batch.owed = true, append(f.batch.owed, f)
	}
	return f.owed
}

func (f *batchedFile) Close() error {
	f.batch.mu.Lock()
	defer f.batch.mu.Unlock()
	if f.closed = true; f.owed {
		return nil
	}
	return f.File.Close()
}

func (f *batchedFile) syncNow() error {
	f.owed = false
	err := f.File.Sync()
	if f.closed {
		err = errors.Join(err, f.File.Close())
	}
	return err
}

type batchedFS struct {
	vfs.FS
	batch *Batch
}

func (fs batchedFS) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return fs.batch.File(f), nil
}

func (fs batchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs batchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs batchedFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }
