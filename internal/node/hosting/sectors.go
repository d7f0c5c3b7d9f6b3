package hosting

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/scrub"
	"keelson.dev/keelson/internal/storage/store"
)

// BadSectors is a replica's file system. It tells a sector that cannot be read, which is damage, from a disk that fails
// for a while, which is not: a read's EIO is damage if the same file gave one when the replica was last open.
// A new file must also work at that moment, or one outage of a disk that all nodes share would condemn every replica.
type BadSectors struct {
	vfs.FS
	// Dir is the replica's folder.
	Dir string

	mu sync.Mutex
	// These are by the files' last names, since a snapshot links to them from a new folder each time.
	now, before map[string]bool
}

// Reopen is called each time before the replica is opened.
func (b *BadSectors) Reopen() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.before, b.now = b.now, map[string]bool{}
}

// judge takes the outcome of a read. It repeats that after the probe, since an outage may have ended in between.
func (b *BadSectors) judge(path string, err error, again func() (int, error)) error {
	if err == nil || !errors.Is(err, syscall.EIO) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	name := b.PathBase(path)
	b.now[name] = true
	if !b.before[name] || b.probe() != nil {
		return err
	}
	if _, second := again(); errors.Is(second, syscall.EIO) {
		return fmt.Errorf("%w: %s cannot be read, again: %w", store.ErrDamaged, name, err)
	}
	return err
}

// probe writes, syncs and reads a file. To sync a folder would prove nothing, since one without changes needs no disk for that.
func (b *BadSectors) probe() error {
	path := b.PathJoin(b.Dir, "probe")
	f, err := b.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = b.Remove(path) }() // One that is left over is ignored.
	_, err = f.Write([]byte{0})
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if f, err = b.FS.Open(path); err != nil {
		return err
	}
	return errors.Join(scrub.Touch(f), f.Close())
}

func (b *BadSectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return judgedFile{f, b, name}, nil
}

type judgedFile struct {
	vfs.File
	fs   *BadSectors
	path string
}

func (f judgedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.judge(f.path, err, func() (int, error) { return f.File.Read(p[n:]) })
}

func (f judgedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.judge(f.path, err, func() (int, error) { return f.File.ReadAt(p[n:], offset+int64(n)) })
}
