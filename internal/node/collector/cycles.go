package collector

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// collecting is set during a cycle that was started from here.
var collecting atomic.Bool

// cyclePercent is the runtime's goal during such a cycle, which is still far away, and which the share moves further.
const cyclePercent = 140

// collect runs a cycle for a busy node, and keeps the memory that it frees.
//
// After a cycle the runtime gives back what it does not expect to need in the next, and it expects the heap to
// change as its goal has. But what is live here rises and falls with every flush. The runtime would give back tens of
// megabytes each time, which breaks up huge pages, and a moment later a loop would fault them in again, 4 KiB at a
// time. A goal that is lower during the cycle than after it makes the runtime keep a quarter more, so that it
// gives back only what it gets to while the cycle lasts.
func collect() {
	collecting.Store(true)
	defer collecting.Store(false)
	setPercent(cyclePercent)
	defer setPercent(backstopPercent)
	runtime.GC()
}

// ending has the looks on either side of the end of the last cycle.
type ending struct{ before, after heap }

// isNextDue tells whether to start a cycle. Near its limit the runtime comes first, and what that cycle frees
// counts as garbage until it has been swept. A cycle that was asked for meanwhile would follow it, and find next to nothing.
func (e ending) isNextDue(now heap, s share) bool {
	if now.pauses != e.after.pauses {
		return false // The runtime is marking.
	}
	now.garbage = min(now.garbage, now.allocated-e.before.allocated)
	return s.isDue(now, now.at.Sub(e.after.at))
}

// RanWithin tells whether garbage was being collected in the time that has just passed. It misses a cycle that the
// runtime has begun by itself and not yet ended. It takes some microseconds.
func RanWithin(past time.Duration) bool {
	if collecting.Load() {
		return true
	}
	last := lastCycle.Load()
	if last == nil || time.Since(last.readAt).Abs() > readEvery {
		stats := gcStats.Get().(*debug.GCStats)
		defer gcStats.Put(stats)
		debug.ReadGCStats(stats)
		last = &cycle{endedAt: stats.LastGC, readAt: time.Now()}
		lastCycle.Store(last)
	}
	return time.Since(last.endedAt) <= past
}

// readEvery spares a node that is short of CPU, on which every turn of every loop asks. Each reading locks the heap.
const readEvery = time.Millisecond

// gcStats keep the room for the history of pauses, which is 4 KiB.
var gcStats = sync.Pool{New: func() any { return new(debug.GCStats) }}

type cycle struct{ endedAt, readAt time.Time }

var lastCycle atomic.Pointer[cycle]
