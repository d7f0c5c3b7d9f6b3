package resources

import (
	"io/fs"
	"os"
	"time"
)

// quotaEvery is how often a CPU quota is read again, since it can be changed.
const quotaEvery = 30 * time.Second

// Cores tells how many a process can keep busy. It is for one goroutine at a time, and the zero value is ready.
type Cores struct {
	// Root is for tests, and takes the place of the file system.
	Root fs.FS

	quota  float64
	readAt time.Time
}

// With is the number for so many of the runtime's processors. Under a CPU quota those are at least two, and rounded up.
func (c *Cores) With(processors int) float64 {
	if c.Root == nil {
		c.Root = os.DirFS("/")
	}
	if time.Since(c.readAt) >= quotaEvery {
		c.quota, c.readAt = coreQuota(c.Root), time.Now()
	}
	if c.quota == 0 {
		return float64(processors)
	}
	return min(c.quota, float64(processors))
}

// CoreTimes are sums so far. What a system does not tell is zero.
type CoreTimes struct {
	at time.Time
	// own is the process's. idle and all are those of the cores that it may run on, in ticks of the kernel.
	own       time.Duration
	idle, all float64
}

// InUseSince is the larger of two shares: that of so many cores which the process has used, and that of its machine's which anybody has.
func (c CoreTimes) InUseSince(earlier CoreTimes, cores float64) float64 {
	share := float64(c.own-earlier.own) / float64(max(c.at.Sub(earlier.at), 1)) / cores
	if all := c.all - earlier.all; all > 0 && earlier.all > 0 {
		share = max(share, 1-(c.idle-earlier.idle)/all)
	}
	return share
}
