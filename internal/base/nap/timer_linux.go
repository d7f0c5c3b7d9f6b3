package nap

import (
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timers are kernel timers, which wake Go's poller on time and hold no thread meanwhile. The
// garbage collector closes those that go unused.
var timers sync.Pool

// Sleep may return early, so callers that care must look at the clock.
//
// The timer is never read, since setting it clears it. That leaves one system call for a sleep,
// and none of the kind that wakes Go's monitor thread.
func Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	timer, ok := timers.Get().(syscall.RawConn)
	if !ok {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		timer, _ = os.NewFile(uintptr(fd), "timer").SyscallConn() // It fails only for a nil file.
	}
	defer timers.Put(timer)
	// Read calls this at once, and if it returns false, again when the timer has fired.
	set := false
	_ = timer.Read(func(fd uintptr) (over bool) {
		if set {
			return true
		}
		set = true
		err := unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
		return err != nil
	})
}
