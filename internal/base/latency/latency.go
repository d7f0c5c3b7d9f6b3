// Package latency counts how long things take, without a clock, a lock or an allocation.
package latency

import (
	"slices"
	"time"
)

const ms = time.Millisecond

// Bounds are the upper ends of the buckets. They lie closest where a healthy commit or sync does.
var Bounds = [...]time.Duration{
	ms / 4, ms / 2, ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms, 25 * ms, 50 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 5000 * ms,
}

// Histogram is a plain value, which belongs to one goroutine.
type Histogram struct {
	// Counts has a bucket for each of Bounds, and one for all that took longer.
	Counts [len(Bounds) + 1]uint64
	Sum    time.Duration
}

// Add counts one duration.
func (h *Histogram) Add(took time.Duration) {
	bucket, _ := slices.BinarySearch(Bounds[:], took)
	h.Counts[bucket]++
	h.Sum += took
}
