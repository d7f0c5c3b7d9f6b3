package virtual

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inode is a file or a folder as it is now, with what undoes each change since its last sync.
type inode struct {
	children map[string]*inode // nil for a file
	// replaced has what each changed name stood for at the last sync, or nil if it was free.
	replaced map[string]*inode

	data []byte
	// shared data is also another inode's, and is copied before it changes.
	shared      bool
	syncedBytes int
	overwritten []patch
}

type patch struct {
	at  int
	old []byte
}

func newFolder(names int) *inode {
	return &inode{children: make(map[string]*inode, names), replaced: map[string]*inode{}}
}

func (n *inode) isFolder() bool { return n.children != nil }

// setChild frees the name if child is nil.
func (n *inode) setChild(name string, child *inode) {
	if _, ok := n.replaced[name]; !ok {
		n.replaced[name] = n.children[name]
	}
	if n.children[name] = child; child == nil {
		delete(n.children, name)
	}
}

func (n *inode) write(p []byte, at int) {
	if n.shared {
		n.data, n.shared = bytes.Clone(n.data), false
	}
	if at < n.syncedBytes {
		n.overwritten = append(n.overwritten, patch{at, bytes.Clone(n.data[at:min(at+len(p), n.syncedBytes)])})
	}
	n.data = append(n.data, make([]byte, max(at-len(n.data), 0))...)
	fitted := copy(n.data[at:], p)
	n.data = append(n.data, p[fitted:]...)
}

func (n *inode) sync() {
	clear(n.replaced)
	n.syncedBytes, n.overwritten = len(n.data), nil
}

// clone gives a copy in which all is synced, and in which two names of one file are two files.
func (n *inode) clone(keepsUnsynced bool) *inode {
	if n.isFolder() {
		return n.cloneFolder(keepsUnsynced)
	}
	data := n.data
	if !keepsUnsynced {
		data = n.syncedData()
	}
	n.shared = true
	return &inode{data: data, shared: true, syncedBytes: len(data)}
}

func (n *inode) syncedData() []byte {
	data := n.data[:n.syncedBytes]
	if len(n.overwritten) > 0 {
		data = bytes.Clone(data)
	}
	for _, p := range slices.Backward(n.overwritten) {
		copy(data[p.at:], p.old)
	}
	return data
}

// cloneFolder always brings back a name whose removal was not synced.
func (n *inode) cloneFolder(keepsUnsynced bool) *inode {
	children := maps.Clone(n.children)
	for name, synced := range n.replaced {
		if !keepsUnsynced || children[name] == nil {
			children[name] = synced
		}
	}
	c := newFolder(len(children))
	for name, child := range children {
		if child != nil {
			c.children[name] = child.clone(keepsUnsynced)
		}
	}
	return c
}

// file is an open file or folder. Any use after Close panics.
type file struct {
	disk     *Disk
	inode    *inode
	name     string
	writable bool
	at       int64
}

func (f *file) Close() error {
	if f.inode == nil {
		panic("virtual: " + f.name + " is closed twice")
	}
	f.inode = nil
	return nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.at)
	if f.at += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.inode.isFolder() {
		return 0, syscall.EISDIR
	} else if at >= int64(len(f.inode.data)) {
		return 0, io.EOF
	}
	n := copy(p, f.inode.data[at:])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.at)
	f.at += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.inode.isFolder() || !f.writable {
		return 0, syscall.EBADF
	}
	f.inode.write(p, int(at))
	return len(p), nil
}

func (f *file) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.inode.sync()
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return fileInfo{f.name, int64(len(f.inode.data)), f.inode.isFolder()}, nil
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises nothing, and so does nothing.
func (*file) SyncTo(int64) (fullSync bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error            { return nil }
func (*file) Prefetch(_, _ int64) error               { return nil }
func (*file) Fd() uintptr                             { return vfs.InvalidFd }

type fileInfo struct {
	name     string
	size     int64
	isFolder bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isFolder }
func (fileInfo) ModTime() time.Time     { return Epoch }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isFolder {
		return fs.ModeDir | 0o755
	}
	return 0o755
}
