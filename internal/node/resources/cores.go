package resources

import "time"

// CoreTimes are sums so far. What a system does not tell is zero.
type CoreTimes struct {
	at time.Time
	// own is the process's. idle and all are those of the cores that it may run on, in ticks of the kernel.
	own       time.Duration
	idle, all float64
}

// InUseSince is the larger of two shares: that of so many cores which the process has used, and that of its machine's which anybody has.
func (c CoreTimes) InUseSince(earlier CoreTimes, cores int) float64 {
	share := float64(c.own-earlier.own) / float64(max(c.at.Sub(earlier.at), 1)) / float64(cores)
	if all := c.all - earlier.all; all > 0 && earlier.all > 0 {
		share = max(share, 1-(c.idle-earlier.idle)/all)
	}
	return share
}
