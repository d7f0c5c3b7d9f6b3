package worker

import (
	"testing"
	"time"
	"unsafe"
)

// beforeSuspension is what the clocks read just before a suspension that has now ended: the monotonic one has not moved since.
func beforeSuspension(length time.Duration) time.Time {
	t := time.Now().Add(-length)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&t)).monotonic += length
	return t
}

func TestALeaseCountsTheTimeOfASuspension(t *testing.T) {
	l := new(lease)
	end := beforeSuspension(time.Hour).Add(time.Minute)
	if time.Until(end) <= 0 {
		t.Fatal("the monotonic clock has seen the suspension, so time.Time is no longer as this test takes it to be")
	}
	l.liveUntil.Store(&end)
	if left := l.timeLeft(); left > 0 {
		t.Errorf("after a suspension of an hour, a lease of a minute has %v left", left)
	}
}
