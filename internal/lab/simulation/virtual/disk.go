package virtual

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a file system in memory that knows what has been synced. It behaves as Pebble's crashable one does, but its copies
// share their bytes, and a sync copies nothing. A run makes many of both.
type Disk struct {
	mu     sync.Mutex // for all of its files too
	root   *inode
	locked map[string]bool
}

// NewDisk makes an empty disk.
func NewDisk() *Disk { return &Disk{root: newFolder(0), locked: map[string]bool{}} }

// SyncedPart gives a copy of what a power cut would leave.
func (d *Disk) SyncedPart() *Disk { return d.clone(false) }

func everything(d *Disk) *Disk { return d.clone(true) }

func (d *Disk) clone(keepsUnsynced bool) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{root: d.root.clone(keepsUnsynced), locked: map[string]bool{}}
}

// entry is a name in a folder, which may be free.
type entry struct {
	folder *inode
	name   string
}

func (e entry) get() *inode {
	if e.name == "" {
		return e.folder
	}
	return e.folder.children[e.name]
}

// find walks a path. It makes the folders on the way if makes is set.
func (d *Disk) find(name string, makes bool) (entry, error) {
	e := entry{folder: d.root}
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." {
			continue
		}
		folder, err := e.asFolder(makes)
		if err != nil {
			return e, err
		}
		e = entry{folder, part}
	}
	return e, nil
}

func (e entry) asFolder(makes bool) (*inode, error) {
	n := e.get()
	switch {
	case n == nil && makes:
		n = newFolder(0)
		e.folder.setChild(e.name, n)
	case n == nil:
		return nil, fs.ErrNotExist
	case !n.isFolder():
		return nil, syscall.ENOTDIR
	}
	return n, nil
}

// at calls do with the disk locked.
func (d *Disk) at(op, name string, do func(entry) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	e, err := d.find(name, op == "mkdir")
	if err == nil {
		err = do(e)
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

// open puts a new file in place of whatever replaces accepts, which is nil for a free name.
func (d *Disk) open(name string, writable bool, replaces func(*inode) bool) (f vfs.File, err error) {
	err = d.at("open", name, func(e entry) error {
		n := e.get()
		if replaces(n) {
			n = new(inode)
			e.folder.setChild(e.name, n)
		} else if n == nil {
			return fs.ErrNotExist
		}
		f = &file{disk: d, inode: n, name: e.name, writable: writable}
		return nil
	})
	return f, err
}

// Create is of vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, true, func(*inode) bool { return true })
}

// OpenReadWrite is of vfs.FS.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, true, func(n *inode) bool { return n == nil })
}

// Open is of vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, false, func(*inode) bool { return false })
}

// OpenDir is of vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// ReuseForWrite is of vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

// between is at for two names, of which the first must exist.
func (d *Disk) between(op, from, to string, do func(from, to entry) error) error {
	return d.at(op, from, func(source entry) error {
		if source.get() == nil {
			return fs.ErrNotExist
		}
		target, err := d.find(to, false)
		if err != nil {
			return err
		}
		return do(source, target)
	})
}

// Link is of vfs.FS.
func (d *Disk) Link(from, to string) error {
	return d.between("link", from, to, func(from, to entry) error {
		if to.get() != nil {
			return fs.ErrExist
		}
		to.folder.setChild(to.name, from.get())
		return nil
	})
}

// Rename is of vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.between("rename", from, to, func(from, to entry) error {
		n := from.get()
		from.folder.setChild(from.name, nil)
		to.folder.setChild(to.name, n)
		return nil
	})
}

// Remove is of vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.at("remove", name, func(e entry) error {
		if n := e.get(); n == nil {
			return fs.ErrNotExist
		} else if len(n.children) > 0 {
			return syscall.ENOTEMPTY
		}
		e.folder.setChild(e.name, nil)
		return nil
	})
}

// RemoveAll is of vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	err := d.at("remove", name, func(e entry) error {
		e.folder.setChild(e.name, nil)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// MkdirAll is of vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	return d.at("mkdir", name, func(e entry) error {
		_, err := e.asFolder(true)
		return err
	})
}

// Lock is of vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	err := d.at("lock", name, func(e entry) error {
		if d.locked[name] {
			return syscall.EAGAIN
		}
		d.locked[name] = true
		e.folder.setChild(e.name, new(inode))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return fileLock{d, name}, nil
}

type fileLock struct {
	disk *Disk
	name string
}

func (l fileLock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	delete(l.disk.locked, l.name)
	return nil
}

// List is of vfs.FS. The names come in any order.
func (d *Disk) List(name string) (names []string, err error) {
	err = d.at("open", name, func(e entry) error {
		folder, err := e.asFolder(false)
		if err == nil {
			names = slices.AppendSeq(make([]string, 0, len(folder.children)), maps.Keys(folder.children))
		}
		return err
	})
	return names, err
}

// Stat is of vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

// PathBase is of vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin is of vfs.FS.
func (*Disk) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir is of vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// GetDiskUsage is of vfs.FS.
func (*Disk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, vfs.ErrUnsupported }

// Unwrap is of vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
