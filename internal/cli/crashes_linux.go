package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// keepCrashFromWaiting is for a standard error that can be full. The runtime writes a panic straight to descriptor 2, with all goroutines
// stopped, and would wait there for good. So os.Stderr becomes a copy, and descriptor 2 one that never waits: the same pipe, opened anew.
// A socket cannot be opened anew, and to change it would affect all who share it. A panic then reaches the log at the next start.
func keepCrashFromWaiting() {
	if info, err := os.Stderr.Stat(); err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 || firstStderr != nil {
		return
	}
	const flags = unix.O_WRONLY | unix.O_NONBLOCK | unix.O_CLOEXEC
	anew, err := unix.Open("/proc/self/fd/2", flags, 0)
	if err != nil {
		if anew, err = unix.Open(os.DevNull, flags, 0); err != nil {
			return
		}
	}
	defer unix.Close(anew)
	copied, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	firstStderr, os.Stderr = os.Stderr, os.NewFile(uintptr(copied), os.Stderr.Name())
	_ = unix.Dup2(anew, unix.Stderr) // Otherwise it stays as it was.
}

// firstStderr must stay in use, or the collector would close descriptor 2.
var firstStderr *os.File
