package collector

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is what a node's threads ask of Linux, whose default is up to 3 ms.
const timeSlice = 100 * time.Microsecond

// shortenSlices lets a thread of the node that wakes up have a core at once.
//
// Linux often wakes a thread on a core that is in use, even while others are idle, and lets whoever runs there use up its
// time slice first. An entry needs a dozen such wake-ups in a row. Since Linux 6.12, a thread that asks for shorter slices
// goes ahead instead. That takes no privilege and gives it no larger share of the time, and older kernels ignore it.
// journal/long-runs.md has the numbers.
func shortenSlices() {
	// A new thread inherits the slice. The second pass finds those that were made by one which the first had not yet reached.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task") // Wherever any of this is refused, the node is only slower.
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			// An operator may have chosen another policy, and the nice value stays as it is.
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(timeSlice)
				_ = unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
