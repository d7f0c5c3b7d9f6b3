package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/nap"
)

// dyingTime is how long a node runs on with a disk that completes no more syncs, before the power
// is gone. Whatever it acknowledges too early in that time is lost.
const dyingTime = 30 * time.Millisecond

// Disk is the real file system, with a memory of how to undo each change that has not been synced.
//
// A write is durable once its file is synced. A change of names (create, link, rename, remove) is
// durable once any folder is synced after it, as on a file system with one journal. A power loss
// undoes all else, newest first.
type Disk struct {
	vfs.FS
	in    *Injector
	trash string // holds what was removed, until the removal is durable

	dying atomic.Bool
	power sync.RWMutex // every change holds it for reading; PowerOff takes it for good

	mu      sync.Mutex
	changes uint64              // numbers them all
	names   []change            // oldest first
	writes  map[uint64][]change // by inode, oldest first
}

// change is a write, or a change of names, that is not durable yet.
type change struct {
	number uint64
	undo   func() error
	kept   string // a path in the trash that undo needs
}

// NewDisk uses trash, a folder on the same file system as the node's, for its own ends.
func (in *Injector) NewDisk(trash string) (*Disk, error) {
	d := &Disk{FS: vfs.Default, in: in, trash: trash, writes: map[uint64][]change{}}
	return d, errors.Join(os.RemoveAll(trash), os.MkdirAll(trash, 0o755))
}

// PowerOff drops what was not synced, and tells how many changes that was. No later change returns.
func (d *Disk) PowerOff() (dropped int, err error) {
	d.dying.Store(true)
	time.Sleep(dyingTime)
	d.power.Lock()
	d.mu.Lock()
	for _, writes := range d.writes {
		dropped += len(writes)
		err = errors.Join(err, undo(writes))
	}
	return dropped + len(d.names), errors.Join(err, undo(d.names))
}

func undo(changes []change) (err error) {
	for _, c := range slices.Backward(changes) {
		err = errors.Join(err, c.undo())
	}
	return err
}

// upTo splits off the changes that a sync has covered.
func upTo(changes []change, number uint64) (covered, rest []change) {
	n := 0
	for n < len(changes) && changes[n].number <= number {
		n++
	}
	return changes[:n], changes[n:]
}

// changeNames runs do, and remembers how to undo it. do may keep a file at spare.
func (d *Disk) changeNames(do func(spare string) (undo func() error, err error)) error {
	d.power.RLock()
	defer d.power.RUnlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changes++
	spare := filepath.Join(d.trash, strconv.FormatUint(d.changes, 10))
	undo, err := do(spare)
	if err == nil {
		d.names = append(d.names, change{d.changes, undo, spare})
	}
	return err
}

// add runs do, which makes a new name.
func (d *Disk) add(name string, do func() error) error {
	d.in.Announce("create " + name)
	if err := d.checkRoom(name); err != nil {
		return err
	}
	return d.changeNames(func(string) (func() error, error) {
		return func() error { return os.RemoveAll(name) }, do()
	})
}

func (d *Disk) checkRoom(name string) error {
	if d.in.hit(refusedWrite, d.in.present().DiskFull) {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.OpenReadWrite(name, category)
}

func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Stat(name); err != nil {
		if err := d.add(name, func() error { return os.WriteFile(name, nil, 0o644) }); err != nil {
			return nil, err
		}
	}
	inner, err := d.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return d.wrap(inner, name)
}

func (d *Disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	inner, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return reader{inner, d.in}, nil
}

func (d *Disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newname, category)
}

func (d *Disk) OpenDir(name string) (vfs.File, error) {
	inner, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return folder{inner, d}, nil
}

func (d *Disk) Link(oldname, newname string) error {
	return d.add(newname, func() error { return os.Link(oldname, newname) })
}

func (d *Disk) MkdirAll(dir string, perm os.FileMode) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	if err := d.MkdirAll(filepath.Dir(dir), perm); err != nil {
		return err
	}
	if err := d.add(dir, func() error { return os.Mkdir(dir, perm) }); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (d *Disk) Rename(oldname, newname string) error {
	d.in.Announce("rename " + oldname + " to " + newname)
	return d.changeNames(func(spare string) (func() error, error) {
		replaces := os.Link(newname, spare) == nil
		renameBack := func() error {
			if err := os.Rename(newname, oldname); err != nil || !replaces {
				return err
			}
			return os.Rename(spare, newname)
		}
		return renameBack, os.Rename(oldname, newname)
	})
}

func (d *Disk) Remove(name string) error {
	if inside, _ := os.ReadDir(name); len(inside) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return d.discard(name)
}

func (d *Disk) RemoveAll(name string) error {
	if err := d.discard(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Disk) discard(name string) error {
	d.in.Announce("remove " + name)
	return d.changeNames(func(spare string) (func() error, error) {
		return func() error { return os.Rename(spare, name) }, os.Rename(name, spare)
	})
}

// sync runs a real sync under the present Conditions. Then settle learns the last change that it covered.
func (d *Disk) sync(do func() error, settle func(covered uint64, failed bool)) error {
	conditions := d.in.present()
	if d.in.hit(slowSync, conditions.SyncDelay > 0) {
		// A delay of an hour is a stall, which must end when the fault does.
		for began, left := time.Now(), conditions.SyncDelay; left > 0; left = d.in.present().SyncDelay - time.Since(began) {
			nap.Sleep(min(left, 5*time.Millisecond))
		}
	}
	if d.dying.Load() {
		select {} // the power goes before this sync completes
	}
	d.power.RLock()
	defer d.power.RUnlock()
	d.mu.Lock()
	covered := d.changes
	d.mu.Unlock()
	var err error = syscall.EIO
	if !d.in.hit(failedSync, conditions.FailSync) {
		err = do()
	}
	settle(covered, err != nil)
	return err
}
