package nap

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Timer sleeps for less than a millisecond. time.Sleep cannot: when a process
// has nothing else to do, Go rounds the wait up to a whole one. A kernel timer
// wakes Go's poller on time, and holds no thread meanwhile.
//
// The timer is never read, since setting it clears it. That leaves one system
// call for a sleep, and none of the kind that wakes Go's monitor thread.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// Sleep may return early, so callers that care must look at the clock.
func (t *Timer) Sleep(d time.Duration) {
	if d <= 0 || t.file == nil && !t.open() {
		return
	}
	set := false
	_ = t.raw.Read(func(fd uintptr) (over bool) {
		over, set = set, true
		return over || unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) != nil
	})
}

func (t *Timer) open() bool {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return false
	}
	t.file = os.NewFile(uintptr(fd), "timer")
	t.raw, _ = t.file.SyscallConn() // It fails only for a nil file.
	return true
}

// Close frees the kernel timer.
func (t *Timer) Close() {
	if t.file != nil {
		_ = t.file.Close()
	}
}
