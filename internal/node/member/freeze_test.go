package member

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestThatIsReadJustAfterAStallMayBeAsOldAsThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := freezes{now: time.Now, watched: true, wall: time.Now(), mono: time.Now()}
		run := func(d time.Duration) {
			for range d / lookForFreezeEvery {
				time.Sleep(lookForFreezeEvery)
				f.count()
			}
		}
		wantArrival := func(when string, want time.Time) {
			t.Helper()
			if got := f.arrival(time.Now()); !got.Equal(want) {
				t.Errorf("%s, a request may have come at %v, and not at %v", when, want, got)
			}
		}
		run(time.Minute)
		wantArrival("without a stall", time.Now())
		stalled := time.Now()
		time.Sleep(leastStall)
		wantArrival("before the watcher has run", stalled)
		run(time.Second)
		time.Sleep(time.Minute)
		wantArrival("after a second stall", stalled)
		run(catchUp)
		wantArrival("once the node has caught up", time.Now())
	})
}
