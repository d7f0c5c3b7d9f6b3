package figures

import (
	"math"
	"math/bits"
	"time"
)

// precisionBits gives each power of two 128 buckets, so a quantile is less than 0.8% too high.
const precisionBits = 7

// Histogram counts durations. The zero value is empty, and it grows only as far as its largest.
type Histogram struct {
	counts []uint32
	total  uint64
	max    time.Duration
}

// Latency is in milliseconds. With no samples, all are 0.
type Latency struct {
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	P999    float64 `json:"p999"`
	Max     float64 `json:"max"`
	Samples uint64  `json:"samples"`
}

// Add counts a negative duration as 0.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-precisionBits-1, 0)
	bucket := shift<<precisionBits + int(micros>>shift)
	if bucket >= len(h.counts) {
		h.counts = append(h.counts, make([]uint32, bucket+1-len(h.counts))...)
	}
	h.counts[bucket]++
	h.total, h.max = h.total+1, max(h.max, d)
}

// Merge adds the samples of another.
func (h *Histogram) Merge(other *Histogram) {
	h.counts = append(h.counts, make([]uint32, max(len(other.counts)-len(h.counts), 0))...)
	for bucket, count := range other.counts {
		h.counts[bucket] += count
	}
	h.total, h.max = h.total+other.total, max(h.max, other.max)
}

// quantile is the top of the bucket that holds the sample of that rank.
func (h *Histogram) quantile(q float64) time.Duration {
	rank, seen := uint64(math.Ceil(q*float64(h.total))), uint64(0)
	for bucket, count := range h.counts {
		seen += uint64(count)
		if seen >= rank {
			shift := max(bucket>>precisionBits-1, 0)
			return min(time.Duration(bucket-shift<<precisionBits+1)<<shift*time.Microsecond, h.max)
		}
	}
	return 0
}

// Latency sums the Histogram up.
func (h *Histogram) Latency() Latency {
	return Latency{millis(h.quantile(0.5)), millis(h.quantile(0.99)), millis(h.quantile(0.999)), millis(h.max), h.total}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
