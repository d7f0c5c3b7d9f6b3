package witness

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

func open(path string, user int) (*File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	if !inMemory(filepath.Dir(path)) {
		return nil, fmt.Errorf("open witness: %s is not on a tmpfs; choose a folder under %s", path, Dir)
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	defer f.Close()
	// Anybody can make a folder under Dir. Whoever owned the file could forge marks, or kill the process by truncating it.
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	if int(stat.Uid) != user {
		return nil, fmt.Errorf("open witness: %s belongs to user %d, and not to this one", path, stat.Uid)
	}
	// A real write, because a store to a hole in a full tmpfs would kill the process.
	const size = int(unsafe.Sizeof(page{}))
	if _, err := f.WriteAt([]byte{0}, int64(size)); err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map witness %s: %w", path, err)
	}
	return &File{mapped, (*page)(unsafe.Pointer(&mapped[0]))}, nil
}

func unmap(mapped []byte) error { return unix.Munmap(mapped) }

func inMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
