// Package collector runs Go's garbage collector early, so that a replica's loop never has to help it.
//
// Left alone, the runtime starts a cycle just in time to end at its goal. A burst, such as the batch
// of a flush, then takes the heap past the goal, and every goroutine that allocates is made to mark
// until the cycle is over. So the goal is put far away, and cycles are started from here, where the
// runtime would have ended them. journal/apply-cost.md has the numbers.
package collector

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minGarbage spares a small, busy heap from being collected many times a second.
	minGarbage = 128 << 20
	// backstopPercent is the runtime's own goal, which only a great burst reaches.
	backstopPercent = 200
	// In lookEvery a busy node allocates a small part of minGarbage.
	lookEvery = 50 * time.Millisecond
)

// Run collects whenever there is a third as much garbage as live data, most of which is caches that cost
// nothing to mark, until ctx ends. If $GOGC is set, it
// leaves the pace to the runtime. $GOMEMLIMIT holds either way, and counts the ballast.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// The ballast keeps the runtime's goal far from a small heap too. Untouched, it takes no memory.
	ballast := make([]byte, minGarbage)
	defer runtime.KeepAlive(ballast)
	ground := newGround()
	defer debug.SetGCPercent(debug.SetGCPercent(backstopPercent))
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for {
		ground.prepare()
		metrics.Read(samples)
		live, heap := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		if heap-live > max((live-minGarbage)/3, minGarbage) {
			runtime.GC()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
