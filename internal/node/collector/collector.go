// Package collector runs Go's garbage collector early, so that a replica's loop never has to help it.
//
// Left alone, the runtime starts a cycle just in time to end at its goal. A burst, such as the batch
// of a flush, then takes the heap past the goal, and every goroutine that allocates is made to mark
// until the cycle is over. So the goal is put far away, and cycles are started from here, where the
// runtime would have ended them. journal/apply-cost.md has the numbers.
//
// That is paid for in memory, which a node with little to do should not hold. So while its heap is
// small and hardly grows, it keeps little garbage and no huge pages. See journal/idle-groups.md.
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

	// A node is idle while it has less than idleLive in use, and allocates less than idleGarbage
	// between two looks, which are idleLookEvery apart. It then collects at that much garbage.
	idleLive      = 32 << 20
	idleGarbage   = 8 << 20
	idleLookEvery = time.Second
	// A busy node becomes idle after it has looked so for this many times idleLookEvery.
	calmLooks = 5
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
	h := newHeap()
	for ctx.Err() == nil {
		h.runIdle(ctx)
		ground.take()
		h.runBusy(ctx, ground)
		ground.leave()
	}
}

// heap is what the last look showed, without the ballast.
type heap struct {
	samples                  []metrics.Sample
	live, garbage, allocated int64
}

func newHeap() *heap {
	h := &heap{samples: []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}}
	h.look()
	return h
}

func (h *heap) look() {
	metrics.Read(h.samples)
	live, objects := int64(h.samples[0].Value.Uint64()), int64(h.samples[1].Value.Uint64())
	h.live, h.garbage, h.allocated = live-minGarbage, objects-live, int64(h.samples[2].Value.Uint64())
}

// lookAfter reports false if ctx ends first.
func (h *heap) lookAfter(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		h.look()
		return true
	case <-ctx.Done():
		return false
	}
}

func (h *heap) isIdleSince(allocated int64) bool {
	return h.live < idleLive && h.allocated-allocated < idleGarbage
}

// runIdle returns when the node has become busy.
func (h *heap) runIdle(ctx context.Context) {
	for before := h.allocated; h.lookAfter(ctx, idleLookEvery) && h.isIdleSince(before); before = h.allocated {
		if h.garbage > idleGarbage {
			runtime.GC()
		}
	}
}

// runBusy returns when the node has become idle.
func (h *heap) runBusy(ctx context.Context, ground *ground) {
	for calm := 0; calm < calmLooks; calm++ {
		before := h.allocated
		for range idleLookEvery / lookEvery {
			if ground.prepare(); h.garbage > max(h.live/3, minGarbage) {
				runtime.GC()
			}
			if !h.lookAfter(ctx, lookEvery) {
				return
			}
		}
		if !h.isIdleSince(before) {
			calm = -1
		}
	}
}
