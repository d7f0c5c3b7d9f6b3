package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// noCopyOnWrite is the kernel's FS_NOCOW_FL.
const noCopyOnWrite = 0x00800000

// bypassCache asks for direct I/O, which makes a write and its sync cheaper.
// A file system that refuses is merely slower.
func bypassCache(file vfs.File) vfs.File {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err == nil {
			return directFile{file}
		}
	}
	return file
}

// directFile goes back to the page cache if the refusal comes only with a write, as it does where direct I/O needs
// a larger alignment than blockSize. Not every file system tells that to statx.
type directFile struct{ vfs.File }

func (f directFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	if _, failed := unix.FcntlInt(f.Fd(), unix.F_SETFL, 0); failed != nil {
		return n, errors.Join(err, failed)
	}
	return f.File.WriteAt(p, offset)
}

// overwriteInPlace asks Btrfs not to move an empty file's blocks at each write, which would make each sync commit metadata.
// The records have checksums of their own. Other file systems refuse, which does no harm.
func overwriteInPlace(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if flags, err := unix.IoctlGetUint32(int(fd), unix.FS_IOC_GETFLAGS); err == nil {
			_ = unix.IoctlSetPointerInt(int(fd), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite))
		}
	}
}
