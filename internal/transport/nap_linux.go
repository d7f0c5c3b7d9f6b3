package transport

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// napper sleeps for less than a millisecond. time.Sleep cannot: when a process
// has nothing else to do, Go rounds the wait up to a whole one. A kernel timer
// wakes Go's poller on time, and holds no thread meanwhile.
type napper struct {
	fd    int
	timer *os.File
	ticks [8]byte
}

// nap returns early if it cannot get a timer, which costs only some batching.
func (n *napper) nap(d time.Duration) {
	if n.timer == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		n.fd, n.timer = fd, os.NewFile(uintptr(fd), "timer")
	}
	if unix.TimerfdSettime(n.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		_, _ = n.timer.Read(n.ticks[:])
	}
}

func (n *napper) close() {
	if n.timer != nil {
		_ = n.timer.Close()
	}
}
