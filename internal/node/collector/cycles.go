package collector

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// collecting is set during a cycle that was started from here.
var collecting atomic.Bool

func collect() {
	collecting.Store(true)
	defer collecting.Store(false)
	runtime.GC()
}

// RanWithin tells whether garbage was being collected in the time that has just passed. It misses a cycle that the
// runtime has begun by itself and not yet ended, since the runtime tells of none. It takes some microseconds.
func RanWithin(past time.Duration) bool {
	if collecting.Load() {
		return true
	}
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	return time.Since(stats.LastGC) <= past
}
