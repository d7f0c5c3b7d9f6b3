package nap

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Timer sleeps for less than a millisecond. time.Sleep cannot: when a process
// has nothing else to do, Go rounds the wait up to a whole one. A kernel timer
// wakes Go's poller on time, and holds no thread meanwhile.
type Timer struct {
	fd    int
	file  *os.File
	ticks [8]byte
}

// Sleep returns early if it cannot get a timer, so callers that care must look at the clock.
func (t *Timer) Sleep(d time.Duration) {
	if t.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		t.fd, t.file = fd, os.NewFile(uintptr(fd), "timer")
	}
	if unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		_, _ = t.file.Read(t.ticks[:])
	}
}

// Close frees the kernel timer.
func (t *Timer) Close() {
	if t.file != nil {
		_ = t.file.Close()
	}
}
