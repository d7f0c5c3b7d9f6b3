package driver

import "time"

// Since is time.Since for the holder of a lease, which must never count less time than has passed. The monotonic clock stands still
// while a machine is suspended, and the wall clock can be set back, so it goes by whichever has come further.
func Since(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t.Round(0)))
}

// Until is time.Until by the same rule.
func Until(t time.Time) time.Duration { return -Since(t) }
