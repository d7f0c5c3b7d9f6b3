package partition

import (
	"cmp"
	"time"
)

// leastSleep is as much as log time may trail the true time anyway.
const leastSleep = time.Second

// sleepToldFor outlasts the next reading of the group's clocks, which may be the first to show that they disagree.
const sleepToldFor = 2 * time.Second

// sleepWatch notices that the leader's machine may have slept. That looks just like a clock that was set forward, so the views
// treat it as an outage which only wall clocks have measured: see state.Tx.WatchForOutage.
type sleepWatch struct {
	// offset is the wallOffset at the last entry, and toldAt the index of the last one that has told of a sleep.
	offset time.Duration
	toldAt uint64
	// tellUntil is a monotonic time, or 0.
	tellUntil time.Duration
}

func (p *Partition) wallOffset() time.Duration {
	return time.Duration(p.host.Wall().UnixNano()) - p.host.Mono()
}

func (s *sleepWatch) proposed(offset, now time.Duration, index uint64, told bool) {
	if told {
		s.toldAt, s.tellUntil = index, cmp.Or(s.tellUntil, now+sleepToldFor)
	}
	if now >= s.tellUntil {
		s.offset, s.tellUntil = offset, 0
	}
}

func (l *leader) hasUnloggedSleep() bool {
	return l.wallOffset() > l.sleep.offset+leastSleep || len(l.inFlight) > 0 && l.inFlight[0].index <= l.sleep.toldAt
}
