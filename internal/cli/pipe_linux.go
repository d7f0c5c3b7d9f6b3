package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pipePollMs is how long a wait for a pipe's reader may overlook the end of its context.
const pipePollMs = 100

// awaitDrained returns once all that was written to a pipe has been read. It gives EPIPE if the reader went before that.
func awaitDrained(ctx context.Context, pipe *os.File) error {
	if isLocalSocket(pipe) {
		return awaitReceived(ctx, int(pipe.Fd()))
	}
	fd := pipe.Fd()
	if size, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0); err == nil {
		defer func() { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, size) }() // A pipe that stays small still works.
	}
	for {
		// A pipe of one page can be written only while it is empty, which poll can wait for. If the pipe still holds
		// too much to shrink, poll only sleeps.
		polls, timeout := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, pipePollMs
		if _, err := unix.FcntlInt(fd, unix.F_SETPIPE_SZ, os.Getpagesize()); err != nil {
			polls[0].Events, timeout = 0, 1
		}
		if _, err := unix.Poll(polls, timeout); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		switch unread, err := unix.IoctlGetUint32(int(fd), unix.TIOCINQ); { // also known as FIONREAD
		case err != nil || unread == 0:
			return err
		case polls[0].Revents&unix.POLLERR != 0:
			return syscall.EPIPE
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// isLocalSocket tells whether a file is what ksh and Node.js give a command in place of a pipe.
func isLocalSocket(file *os.File) bool {
	domain, err := unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && domain == unix.AF_UNIX
}

// awaitReceived is awaitDrained for a local socket. Nothing waits until one is empty, so it looks less and less often.
func awaitReceived(ctx context.Context, socket int) error {
	for pause := 10 * time.Microsecond; ; pause = min(2*pause, pipePollMs*time.Millisecond) {
		switch unread, err := unix.IoctlGetUint32(socket, unix.SIOCOUTQ); {
		case err != nil:
			return err
		case unread == 0: // A reader that goes empties the socket too, but leaves an error first.
			failure, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ERROR)
			if failure != 0 {
				return syscall.EPIPE
			}
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil) // Go's own sleep would take a millisecond for each line.
	}
}

// isDrained tells whether all that was written to a pipe or a local socket is known to have been read.
func isDrained(pipe *os.File) bool {
	if isLocalSocket(pipe) {
		unread, err := unix.IoctlGetUint32(int(pipe.Fd()), unix.SIOCOUTQ)
		return err == nil && unread == 0 && isFreeOf(pipe, unix.POLLERR)
	}
	unread, err := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return err == nil && unread == 0
}

// isFreeOf tells whether a socket is known not to have an event. It leaves the socket's error for the next look.
func isFreeOf(socket *os.File, event int16) bool {
	for {
		polls := []unix.PollFd{{Fd: int32(socket.Fd())}}
		if _, err := unix.Poll(polls, 0); !errors.Is(err, unix.EINTR) {
			return err == nil && polls[0].Revents&event == 0
		}
	}
}

// isFullSocket tells whether a file is a socket to which a write would wait.
func isFullSocket(file *os.File) bool {
	room, err := unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_SNDBUF)
	if err != nil {
		return false
	}
	unread, err := unix.IoctlGetUint32(int(file.Fd()), unix.SIOCOUTQ)
	return err == nil && int(unread) >= room
}

// readingAncestor gives a process that could be waiting for this one's exit and holds the pipe's reading end, or 0.
func readingAncestor(pipe *os.File) int {
	var err error
	for pid := os.Getppid(); err == nil && pid > 0; pid, err = parentOf(pid) {
		if isReadBy(pid, pipe) {
			return pid
		}
	}
	return 0
}

// isReadBy tells whether a process is known to hold the pipe's reading end. For a local socket, any process counts.
func isReadBy(pid int, pipe *os.File) bool {
	if isLocalSocket(pipe) {
		return isFreeOf(pipe, unix.POLLHUP)
	}
	own, err := pipe.Stat()
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is sound.
	return err == nil && slices.ContainsFunc(links, func(path string) bool {
		if file, err := os.Stat(path); err != nil || !os.SameFile(file, own) {
			return false
		}
		link, err := os.Lstat(path)
		return err == nil && link.Mode()&unix.S_IRUSR != 0 // A link's mode is that of its descriptor.
	})
}

func parentOf(pid int) (int, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.PPID, err
}
