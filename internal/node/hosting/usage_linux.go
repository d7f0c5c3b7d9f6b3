package hosting

import (
	"time"

	"golang.org/x/sys/unix"
)

// threadUsage reads the kernel's counts for the calling thread. The call fails only for wrong arguments.
func threadUsage(time.Duration) usage {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &u)
	return usage{
		cpu: time.Duration(u.Utime.Nano() + u.Stime.Nano()), kernel: time.Duration(u.Stime.Nano()),
		minorFaults: int64(u.Minflt), majorFaults: int64(u.Majflt), sleeps: int64(u.Nvcsw), //nolint:unconvert // they have 32 bits on some machines
	}
}

// updateThreadUsage has the kernel add the time since its last tick, which threadUsage would miss.
func updateThreadUsage() { _ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, new(unix.Timespec)) }
