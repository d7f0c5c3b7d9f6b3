package fault

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is a file of a Disk that is open for writing.
type file struct {
	vfs.File
	disk  *Disk
	inode uint64
	// plain reads what a write will replace, and puts it back. The node's own descriptor may be
	// closed by then, or be set to direct I/O.
	plain *os.File
}

func (d *Disk) wrap(inner vfs.File, name string) (vfs.File, error) {
	plain, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	info, err := plain.Stat()
	if err != nil {
		return nil, errors.Join(err, inner.Close(), plain.Close())
	}
	return &file{inner, d, info.Sys().(*syscall.Stat_t).Ino, plain}, nil
}

func (f *file) Write(b []byte) (int, error) {
	offset, err := syscall.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return f.write(offset, len(b), func() (int, error) { return f.File.Write(b) })
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	return f.write(offset, len(b), func() (int, error) { return f.File.WriteAt(b, offset) })
}

func (f *file) write(offset int64, length int, do func() (int, error)) (int, error) {
	d, plain := f.disk, f.plain
	if err := d.checkRoom(plain.Name()); err != nil {
		return 0, err
	}
	d.power.RLock()
	defer d.power.RUnlock()
	info, err := plain.Stat()
	if err != nil {
		return 0, err
	}
	size := info.Size()
	old := make([]byte, min(max(size-offset, 0), int64(length)))
	if _, err := plain.ReadAt(old, offset); err != nil {
		return 0, err
	}
	n, err := do()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.changes++
	d.writes[f.inode] = append(d.writes[f.inode], change{number: d.changes, undo: func() error {
		_, err := plain.WriteAt(old, offset)
		return errors.Join(err, plain.Truncate(size))
	}})
	return n, err
}

func (f *file) Sync() error     { return f.disk.sync(f.File.Sync, f.settle) }
func (f *file) SyncData() error { return f.disk.sync(f.File.SyncData, f.settle) }

// SyncTo only asks for writing to begin, and promises nothing.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

// settle forgets the writes that a sync has made durable. One that failed loses them all.
func (f *file) settle(covered uint64, failed bool) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	_, rest := upTo(d.writes[f.inode], covered)
	if failed {
		_ = undo(d.writes[f.inode]) // the sync has an error to return already
		rest = nil
	}
	d.writes[f.inode] = rest
	if len(rest) == 0 {
		delete(d.writes, f.inode)
	}
}

// Close leaves plain to the garbage collector if a write may yet be undone.
func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if len(f.disk.writes[f.inode]) == 0 {
		_ = f.plain.Close()
	}
	return f.File.Close()
}

// folder is a folder of a Disk that is open to be synced.
type folder struct {
	vfs.File
	disk *Disk
}

func (f folder) SyncData() error { return f.Sync() }

func (f folder) Sync() error {
	d := f.disk
	return d.sync(f.File.Sync, func(covered uint64, failed bool) {
		if failed {
			return
		}
		d.mu.Lock()
		durable, rest := upTo(d.names, covered)
		d.names = rest
		d.mu.Unlock()
		for _, c := range durable {
			_ = os.RemoveAll(c.kept) // the next start empties the trash anyway
		}
	})
}

// reader is a file of a Disk that is open for reading.
type reader struct {
	vfs.File
	in *Injector
}

func (r reader) Read(b []byte) (int, error) {
	if r.in.hit(failedRead, r.in.present().FailRead) {
		return 0, syscall.EIO
	}
	return r.File.Read(b)
}

func (r reader) ReadAt(b []byte, offset int64) (int, error) {
	if r.in.hit(failedRead, r.in.present().FailRead) {
		return 0, syscall.EIO
	}
	return r.File.ReadAt(b, offset)
}
