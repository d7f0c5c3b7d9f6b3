package store

import (
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes an open file for a descriptor, and one seek can open a file for each flush that awaits compaction. No check before a
// read can bound that. So an open table keeps its descriptor only if there is room, and otherwise each read opens it for a moment.

// passingShare is the part of a bound that is left for such reads.
const passingShare = 8

// descriptors are those of all stores that share a FileCache.
type descriptors struct {
	held atomic.Int64
	// keepBelow is the count from which no table keeps one. Other files always do.
	keepBelow int64
	// passing holds a token for each table that is open for a moment.
	passing chan struct{}
}

func newDescriptors(bound int64) *descriptors {
	passing := min(max(bound/passingShare, 1), maxCachedFiles)
	return &descriptors{keepBelow: bound - passing, passing: make(chan struct{}, passing)}
}

// take counts one more, if there is room.
func (d *descriptors) take() bool {
	if d.held.Add(1) > d.keepBelow {
		d.held.Add(-1)
		return false
	}
	return true
}

// count is for the result of opening a file that must have a descriptor.
func (d *descriptors) count(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.held.Add(1)
	return &countedFile{File: f, open: &d.held}, nil
}

// rationedFS counts every descriptor that is opened through it.
type rationedFS struct {
	vfs.FS
	all *descriptors
}

func (fs rationedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.all.count(fs.FS.Create(name, category))
}

func (fs rationedFS) OpenDir(name string) (vfs.File, error) { return fs.all.count(fs.FS.OpenDir(name)) }

func (fs rationedFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	fs.all.held.Add(1)
	return countedLock{lock, fs.all}, nil
}

type countedLock struct {
	io.Closer
	all *descriptors
}

func (l countedLock) Close() error {
	l.all.held.Add(-1)
	return l.Closer.Close()
}

// Open rations the tables and blob files that are opened with an option. Pebble does so, and removes no file while it reads it.
// A scrub gives no option, and so can read on in a file that has been removed.
func (fs rationedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if len(opts) == 0 || !strings.HasSuffix(name, tableSuffix) && !strings.HasSuffix(name, blobSuffix) {
		return fs.all.count(fs.FS.Open(name, opts...))
	}
	f := &rationedFile{fs: fs, name: name, opts: slices.Clone(opts)}
	if err := f.use(func(open vfs.File) error { f.File = open; return nil }); err != nil {
		return nil, err
	}
	return f, nil
}

// rationedFile is a file that never changes. It keeps a descriptor from the first use at which there is room.
type rationedFile struct {
	vfs.File // may be closed, and is only there to refuse writes
	fs       rationedFS
	name     string
	opts     []vfs.OpenOption
	kept     atomic.Pointer[vfs.File]
	offset   int64 // of Read
}

func (f *rationedFile) use(do func(vfs.File) error) error {
	if kept := f.kept.Load(); kept != nil {
		return do(*kept)
	}
	all := f.fs.all
	keep := all.take()
	if !keep {
		all.passing <- struct{}{}
		defer func() { <-all.passing }()
	}
	open, err := f.fs.FS.Open(f.name, f.opts...)
	if err == nil && keep && f.kept.CompareAndSwap(nil, &open) {
		return do(open)
	}
	if keep {
		defer all.held.Add(-1)
	}
	if err != nil {
		return err
	}
	defer func() { _ = open.Close() }() // It was only read.
	return do(open)
}

func (f *rationedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.use(func(open vfs.File) error {
		n, err = open.ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f *rationedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *rationedFile) Stat() (info vfs.FileInfo, err error) {
	err = f.use(func(open vfs.File) error {
		info, err = open.Stat()
		return err
	})
	return info, err
}

func (f *rationedFile) Prefetch(offset, length int64) error {
	return f.use(func(open vfs.File) error { return open.Prefetch(offset, length) })
}

func (f *rationedFile) Fd() uintptr { return vfs.InvalidFd }

func (f *rationedFile) Close() error {
	kept := f.kept.Swap(nil)
	if kept == nil {
		return nil
	}
	defer f.fs.all.held.Add(-1)
	return (*kept).Close()
}

// folderHandles are those that Pebble takes of a store's folder as it opens. They are five, and it hardly uses four of them again.
type folderHandles struct {
	vfs.FS
	mu       sync.Mutex
	released bool
	all      []*folderHandle
}

func (fs *folderHandles) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err != nil || fs.released || dir.Fd() == vfs.InvalidFd { // A folder in memory has no descriptor to give back.
		return dir, err
	}
	h := &folderHandle{File: dir, reopen: func() (vfs.File, error) { return fs.FS.OpenDir(name) }}
	fs.all = append(fs.all, h)
	return h, nil
}

// release is called once Pebble has opened the store. Each handle opens the folder again at its next sync.
func (fs *folderHandles) release() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, h := range fs.all {
		_ = h.Close() // Nothing is written through it.
	}
	fs.all, fs.released = nil, true
}

type folderHandle struct {
	vfs.File // nil while it is released
	mu       sync.Mutex
	reopen   func() (vfs.File, error)
}

func (h *folderHandle) Sync() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.File == nil {
		dir, err := h.reopen()
		if err != nil {
			return err
		}
		h.File = dir
	}
	return h.File.Sync()
}

func (h *folderHandle) Close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	dir := h.File
	if h.File = nil; dir == nil {
		return nil
	}
	return dir.Close()
}
