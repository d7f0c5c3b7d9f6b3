package collector

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGoalIsCloseForAsLongAsAFloodLasts(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(backstopPercent))
	synctest.Test(t, func(t *testing.T) {
		setPercent(backstopPercent)
		defer setPercent(0)
		want := func(percent int) {
			t.Helper()
			if got := debug.SetGCPercent(percent); got != percent {
				t.Errorf("the goal is %d%%, want %d%%", got, percent)
			}
		}
		for range 10 {
			Tighten()
			time.Sleep(tightTime * 2 / 3)
			want(tightPercent)
		}
		time.Sleep(3 * tightTime)
		want(backstopPercent)
	})
}
