package scrub

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O. If the file system refuses, the file's cached pages are dropped instead.
func bypassCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err != nil {
			_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
		}
	}
}
