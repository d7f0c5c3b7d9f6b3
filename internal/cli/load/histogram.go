package load

import (
	"math"
	"sync/atomic"
	"time"
)

// bucketsPerDoubling makes a latency less than 1.1% too high.
const bucketsPerDoubling = 64

// histogram counts nanoseconds by their logarithm.
type histogram [64 * bucketsPerDoubling]atomic.Uint64

func (h *histogram) add(d time.Duration) {
	h[int(math.Log2(float64(max(d, 1)))*bucketsPerDoubling)].Add(1)
}

func (h *histogram) report(elapsed time.Duration) (r Report) {
	for i := range h {
		r.Requests += h[i].Load()
	}
	quantile := func(q float64) float64 {
		bucket, rank := 0, uint64(math.Ceil(q*float64(r.Requests)))
		for seen := uint64(0); seen < rank; bucket++ {
			seen += h[bucket].Load()
		}
		return math.Round(math.Exp2(float64(bucket)/bucketsPerDoubling)/1e3) / 1e3
	}
	r.PerSecond = math.Round(float64(r.Requests) / elapsed.Seconds())
	r.P50, r.P99, r.P999, r.Max = quantile(0.5), quantile(0.99), quantile(0.999), quantile(1)
	return r
}
