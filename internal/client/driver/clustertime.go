package driver

import (
	"time"

	"keelson.dev/keelson/api"
)

// A partition refuses a command that was first sent too long ago by its own time. A driver that learns of its wrong clock only
// from that may have sent a copy that went unanswered, and then cannot begin again. So while its clock is in doubt, it sends
// each command first with a time at which no copy can be applied. The refusal tells the cluster's time.

const (
	// clockToleranceMs is how much of the retry window a wrong clock may take away.
	clockToleranceMs = 10_000
	// harmlessLeadMs is well within what a partition lets a clock be ahead.
	harmlessLeadMs = 3_600_000
)

// clockReading relates this machine's wall clock to the cluster's time.
type clockReading struct {
	// offsetMs is what to add to the one to get the other.
	offsetMs int64
	// The wall clock and the monotonic one, when that was found.
	wallMs int64
	at     time.Time
}

// setClock keeps a clock that is a little ahead. A partition's time may trail and then jump, and a refusal may come late,
// so to follow it back could make a right clock slow for good.
func (d *Driver) setClock(clusterMs int64) {
	offsetMs := clusterMs - time.Now().UnixMilli()
	if offsetMs < 0 && offsetMs >= -harmlessLeadMs {
		offsetMs = 0
	}
	d.setOffset(offsetMs)
}

func (d *Driver) setOffset(ms int64) {
	now := time.Now()
	d.clock.Store(&clockReading{offsetMs: ms, wallMs: now.UnixMilli(), at: now})
}

// compareClock trusts this machine's clock if a node's agrees with it. It takes off a lead that no late greeting can explain,
// since a partition must take a command from the future for one of any age.
func (d *Driver) compareClock(nodeMs int64, dialed time.Time) {
	switch now := time.Now(); {
	case d.opts.DoubtClock:
	case nodeMs == 0:
		d.setOffset(0)
	case isSmallGap(nodeMs - now.UnixMilli()):
		d.setOffset(min(0, nodeMs-now.UnixMilli()+now.Sub(dialed).Milliseconds()+1))
	}
}

// clusterTime gives api.LongAgoMs if the clock has not been checked, or has been stepped since.
func (d *Driver) clusterTime() int64 {
	c, now := d.clock.Load(), time.Now()
	if c == nil || !isSmallGap(now.UnixMilli()-c.wallMs-now.Sub(c.at).Milliseconds()) {
		return api.LongAgoMs
	}
	return now.UnixMilli() + c.offsetMs
}

func isSmallGap(ms int64) bool { return max(ms, -ms) <= clockToleranceMs }
