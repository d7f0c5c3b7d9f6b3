package worker

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/kit/suspend"
)

func TestALeaseCountsTheTimeOfASuspension(t *testing.T) {
	l := new(lease)
	l.liveUntil.Store(new(suspend.Before(t, time.Hour).Add(time.Minute)))
	if left := l.timeLeft(); left > 0 {
		t.Errorf("after a suspension of an hour, a lease of a minute has %v left", left)
	}
}
