package driver

import "time"

// A partition refuses a command that was first sent too long ago by its own time. A driver that learns of its wrong clock only
// from that may have sent a copy that went unanswered, and then cannot begin again. So while its clock is in doubt, it sends
// each command first with a time at which no copy can be applied. The refusal tells the cluster's time.

const (
	// longAgoMs is that time.
	longAgoMs = 1
	// clockToleranceMs is how much of the retry window a wrong clock may take away.
	clockToleranceMs = 10_000
)

// clockReading relates this machine's wall clock to the cluster's time.
type clockReading struct {
	// offsetMs is what to add to the one to get the other.
	offsetMs int64
	// The wall clock and the monotonic one, when that was found.
	wallMs int64
	at     time.Time
}

func (d *Driver) setClock(clusterMs int64) {
	now := time.Now()
	d.clock.Store(&clockReading{offsetMs: clusterMs - now.UnixMilli(), wallMs: now.UnixMilli(), at: now})
}

// compareClock trusts this machine's clock if a node's agrees with it.
func (d *Driver) compareClock(nodeMs int64) {
	if now := time.Now().UnixMilli(); !d.opts.DoubtClock && (nodeMs == 0 || isSmallGap(nodeMs-now)) {
		d.setClock(now)
	}
}

// clusterTime gives longAgoMs if the clock has not been checked, or has been stepped since.
func (d *Driver) clusterTime() int64 {
	c, now := d.clock.Load(), time.Now()
	if c == nil || !isSmallGap(now.UnixMilli()-c.wallMs-now.Sub(c.at).Milliseconds()) {
		return longAgoMs
	}
	return now.UnixMilli() + c.offsetMs
}

func isSmallGap(ms int64) bool { return max(ms, -ms) <= clockToleranceMs }
