package delay

import (
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/base/nap"
)

const (
	// maxLateness bounds the correction, and so how much too soon anything can end.
	maxLateness = 200 * time.Microsecond
	// latenessStep is how far one observation moves the estimate.
	latenessStep = 2 * time.Microsecond
)

// lateness estimates the median time from a kernel timer's expiry until its goroutine runs. On a virtual
// machine that is about 0.1 ms, which would make a delay of 1 ms a tenth too long. So waits are cut by it.
type lateness struct{ median atomic.Int64 }

// The estimates are the process's, since a single connection may wait too seldom to learn its own.
var lineLateness, syncLateness, readLateness lateness

// due is when a timer must expire for a delay that begins now.
func (l *lateness) due(delay time.Duration) time.Time {
	return time.Now().Add(delay - time.Duration(l.median.Load()))
}

// observe is called on waking from a timer. Concurrent calls may lose a step, which does no harm.
func (l *lateness) observe(due time.Time) {
	median := time.Duration(l.median.Load())
	if time.Since(due) > median {
		median += latenessStep
	} else {
		median -= latenessStep
	}
	l.median.Store(int64(min(max(median, 0), maxLateness)))
}

func (l *lateness) sleep(delay time.Duration) {
	due := l.due(delay)
	for time.Until(due) > 0 {
		nap.Sleep(time.Until(due))
	}
	l.observe(due)
}
