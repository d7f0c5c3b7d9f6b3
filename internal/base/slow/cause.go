// Package slow works out where the time of a slow entry went. It has no clock of its own: a replica and
// its host tell a Timeline what they have measured, and only about what took unusually long.
package slow

import (
	"slices"
	"time"
)

// Cause is something that an entry can wait for. docs/monitoring.md says what to do about each.
type Cause uint8

// The first causes are what the entry itself was waiting for. Those from Loop on kept the leader's loop from looking at it.
const (
	Queue        Cause = iota // its requests waited for an entry to be made
	Disk                      // the leader's own sync of the log
	FollowerDisk              // that of the follower whose acknowledgment committed it
	Follower                  // that follower's loop or process, which was held up
	Network                   // the rest of the wait for that acknowledgment
	Compaction                // a write stall: flushes or compactions were too far behind for it to be applied
	Apply                     // applying it, and the entries before it
	Loop                      // the loop's other work, such as queries and answers
	Reads                     // rows that were not in memory
	Collector                 // the garbage collector
	Scheduler                 // a wait for a core, or a process that was paused
	PageFaults
	causes
)

var names = [causes]string{
	"queue", "disk", "follower_disk", "follower", "network", "compaction", "apply", "loop", "reads", "collector", "scheduler", "page_faults",
}

// String is the name in metrics and logs.
func (c Cause) String() string { return names[c] }

// Times divides a stretch of time among the causes, by which it is indexed.
type Times [causes]time.Duration

// Total is the length of the stretch.
func (t *Times) Total() (total time.Duration) {
	for _, d := range t {
		total += d
	}
	return total
}

// Largest is the cause with the most time.
func (t *Times) Largest() Cause { return Cause(slices.Index(t[:], slices.Max(t[:]))) }

// Totals sum up slow entries. Each entry counts under its largest cause, with all of its time.
type Totals [causes]struct {
	Entries uint64
	Time    time.Duration
}

func (t *Totals) add(times *Times) {
	total := &t[times.Largest()]
	total.Entries++
	total.Time += times.Total()
}
