// Package suspend lets a test act as if its machine had been suspended.
package suspend

import (
	"testing"
	"time"
	"unsafe"
)

// Before is what the clocks read just before a suspension that has now ended: the monotonic one has not moved since.
func Before(t testing.TB, length time.Duration) time.Time {
	then := time.Now().Add(-length)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&then)).monotonic += length
	if time.Since(then).Abs() > length/2 {
		t.Fatal("the monotonic clock has seen the suspension, so time.Time is no longer as this package takes it to be")
	}
	return then
}
