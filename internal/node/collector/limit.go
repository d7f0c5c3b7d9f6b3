package collector

import (
	"os"
	"runtime/debug"

	"keelson.dev/keelson/internal/node/resources"
)

// KeepWithin has the runtime collect harder as the process nears its memory. It is for a process that calls Run.
// $GOMEMLIMIT has the last word.
func KeepWithin(memory resources.Memory) {
	if memory == 0 || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limit := int64(max(memory, resources.MinMemory)) / 10 * 9 // The rest is for the program's code, and for sockets.
	if os.Getenv("GOGC") == "" {
		// The runtime counts the ballast, which takes no memory, and not the ground ahead of the heap, which does.
		limit += int64(minGarbage - aheadOf(memory))
	}
	debug.SetMemoryLimit(limit)
}
