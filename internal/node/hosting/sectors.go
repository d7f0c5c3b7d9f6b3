package hosting

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/store"
)

// BadSectors is a replica's file system. It tells a sector that cannot be read, which is damage, from a disk that fails
// for a while, which is not: a read's EIO is damage if the same file gave one when the replica was last open.
// A replica syncs its folder before it reads its log or its store, so the disk has then worked in between.
type BadSectors struct {
	vfs.FS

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

// judge takes the outcome of a read.
func (b *BadSectors) judge(path string, err error) error {
	if err == nil || !errors.Is(err, syscall.EIO) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	name := b.PathBase(path)
	b.now[name] = true
	if b.before[name] {
		return fmt.Errorf("%w: %s cannot be read, again: %w", store.ErrDamaged, name, err)
	}
	return err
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
	return n, f.fs.judge(f.path, err)
}

func (f judgedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.judge(f.path, err)
}
