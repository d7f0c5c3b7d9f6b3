package collector

import (
	"cmp"
	"os"
	"runtime"
	"sync/atomic"

	"keelson.dev/keelson/internal/base/nap"
)

// napTime is well under the 10 ms after which the runtime takes a processor back from a system call.
const napTime = lookEvery / 8

// frequentSyncs in lookEvery are worth a vigil, however little the node allocates.
const frequentSyncs = 6

var syncs atomic.Int64

// NoteSync counts a sync of a log.
func NoteSync() { syncs.Add(1) }

// keepVigil sleeps for lookEvery in the kernel, so that the runtime never sees all processors idle.
//
// Whenever it does, its monitor thread goes to sleep, and the next system call wakes that to poll
// every 20 µs. A follower is idle before each write to its log, and spent an eighth of its CPU so.
// Left undisturbed, the monitor backs off to 10 ms. journal/design/commit-cycle.md has the numbers.
func keepVigil() {
	for range lookEvery / napTime {
		napInKernel(napTime)
		nap.Yield() // That shows the monitor that the goroutine gets on.
	}
}

// addProcessor makes up for the one that a vigil holds. The runtime does not follow the CPU quota until that is undone.
func addProcessor() (undo func()) {
	before := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	processors.Store(int64(before))
	return func() {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.SetDefaultGOMAXPROCS()
		} else {
			runtime.GOMAXPROCS(before)
		}
		processors.Store(0)
	}
}

// processors is 0 unless one has been added.
var processors atomic.Int64

// Processors is the runtime's number of those, without the one that is only for the vigil.
func Processors() int { return cmp.Or(int(processors.Load()), runtime.GOMAXPROCS(0)) }
