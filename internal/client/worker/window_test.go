package worker

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWindowSeatsACrowdInOrderAndFollowsWhatItsStepsMeet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all windows
		line := make([]*seat, 12)
		for i := range line {
			line[i] = all.join(crowd{"k", true})
		}
		wantGranted := func(what string, n int) {
			t.Helper()
			synctest.Wait()
			for i, s := range line {
				if isClosed(s.granted) != (i < n) {
					t.Fatalf("%s: seat %d is not as if %d had been granted", what, i, n)
				}
			}
		}
		wantGranted("at first", 4)
		line[0].leave(1)
		line[0].leave(1)
		wantGranted("after a step was done", 6)
		line[1].leave(-1)
		wantGranted("after one has met a crowd", 6)
		line[2].leave(-1)
		wantGranted("at the least size", 7)
		line[11].leave(0)
		time.Sleep(2 * seatTime)
		wantGranted("after all were stuck", 11)
		if len(all.keys) != 0 {
			t.Error("an empty window is kept")
		}
	})
}
