package hosting

import (
	"time"

	"golang.org/x/sys/unix"
)

// bootTime is when the machine's monotonic clock read zero. Counting from there, a process can use the times that the last one has left in the witness.
func bootTime() time.Time {
	const exactTo = 100 * time.Microsecond
	for {
		var up unix.Timespec
		now := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &up) // never fails for this clock
		if time.Since(now) <= exactTo {
			return now.Add(-time.Duration(up.Nano()))
		}
	}
}
