package collector

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"keelson.dev/keelson/internal/node/resources"
)

// limitStep is the least change of the runtime's limit that is worth making, since each stops the world.
const limitStep = 8 << 20

// keepsWithin is set if KeepWithin has set the runtime's limit, which Run may then move.
var keepsWithin atomic.Bool

// KeepWithin has the runtime collect harder as the process nears its memory. It is for a process that calls Run.
// $GOMEMLIMIT has the last word.
func KeepWithin(memory resources.Memory) {
	if memory == 0 || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limit := heldAtMost(memory)
	if os.Getenv("GOGC") == "" {
		limit = limitBeside(memory, 0)
	}
	debug.SetMemoryLimit(limit)
	keepsWithin.Store(true)
}

// heldAtMost leaves the rest for the program's code, for sockets, and for a burst.
func heldAtMost(memory resources.Memory) int64 {
	return int64(max(memory, resources.MinMemory)) / 10 * 9
}

// limitBeside is the runtime's limit while the process holds so much that the runtime does not count. There is always room
// for the ground ahead of the heap, which is part of that. The runtime does count the ballast, which takes no memory.
// It keeps half in any case, since to collect without end would not help.
func limitBeside(memory resources.Memory, uncounted int64) int64 {
	most := heldAtMost(memory)
	return most + minGarbage - min(max(uncounted, int64(aheadOf(memory))), most/2)
}

// followUncounted takes from the runtime's limit whatever else the kernel finds in the process. In a build with cgo, that is
// the cache of blocks, and all that the C allocator keeps. See journal/bugs/BM1-memory-outside-the-heap-was-not-counted.md.
func followUncounted(memory resources.Memory) {
	if !keepsWithin.Load() {
		return
	}
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	held := heldBytes()
	metrics.Read(samples)
	counted := int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()) - minGarbage
	limit, now := limitBeside(memory, held-counted), int64(samples[2].Value.Uint64())
	if limit <= now-limitStep || limit >= now+limitStep {
		debug.SetMemoryLimit(limit)
	}
}
