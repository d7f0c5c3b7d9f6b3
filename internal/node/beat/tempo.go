package beat

import (
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/core/partition"
)

const (
	// Interval is the usual time between beats.
	Interval = partition.EntryInterval
	// entryTime is the node's budget: its beats slow down to budgetInterval rather than have more than one entry in that time.
	entryTime      = 250 * time.Microsecond
	budgetInterval = 2 * Interval
	// While its cores are full they slow down further, to waitFactor times what the turns for one entry wait for a core.
	// The limits are leaderTime for each leader, and maxInterval, past which an entry's own cost is a small part of all.
	waitFactor  = 3
	leaderTime  = 1500 * time.Microsecond
	maxInterval = 40 * time.Millisecond
	// intervalMemory is about how many beats all that is judged by.
	intervalMemory = 8
)

// tempo decides how far apart beats are.
//
// The entries of many leaders are small, and so cost more than their commands. They grow in number until they fill the cores,
// and each hop of a commit then waits for one. That time is better spent in waiting for a beat, which makes entries larger.
// journal/design/crowded-nodes.md has the measurements.
type tempo struct {
	// entries and waited are sums since the last beat.
	entries, waited atomic.Int64
	coresFull       atomic.Bool

	// These are moving averages of the two sums, and belong to the clock's goroutine.
	meanEntries, meanWaited float64
}

// NoteEntry counts one that a follower of the clock has made.
func (t *tempo) NoteEntry() { t.entries.Add(1) }

// NoteWait adds the time for which one of the node's loops has waited for a core. One stall is soon forgotten.
func (t *tempo) NoteWait(waited time.Duration) {
	if t.coresFull.Load() {
		t.waited.Add(int64(min(waited, maxInterval)))
	}
}

// SetCoresFull says whether the node is short of cores. Loops also wait for each other where it is not.
func (t *tempo) SetCoresFull(full bool) { t.coresFull.Store(full) }

// restart forgets what was counted while the clock stood still.
func (t *tempo) restart() {
	t.waited.Store(0)
	t.meanEntries, t.meanWaited = 0, 0
}

// next is called once for each beat, with the number of leaders that follow the clock.
func (t *tempo) next(leaders int) time.Duration {
	t.meanEntries += (float64(t.entries.Swap(0)) - t.meanEntries) / intervalMemory
	t.meanWaited += (float64(t.waited.Swap(0)) - t.meanWaited) / intervalMemory
	budgeted := min(time.Duration(t.meanEntries*float64(entryTime)), budgetInterval)
	relieving := min(time.Duration(waitFactor*t.meanWaited/max(t.meanEntries, 1)), time.Duration(leaders)*leaderTime)
	return min(max(Interval, budgeted, relieving), maxInterval)
}
