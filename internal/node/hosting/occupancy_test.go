package hosting

import (
	"testing"
	"time"
)

func TestOccupancyFollowsABurstSoonAndAveragesOverSlowCommits(t *testing.T) {
	var o occupancy
	var now time.Duration
	live := func(occupied, idle time.Duration, turns int) (most float64) {
		for range turns {
			o.add(occupied)
			now += occupied
			most = max(most, o.shareAt(now))
			now += idle
			most = max(most, o.shareAt(now))
		}
		return most
	}
	if most := live(80*time.Millisecond, 170*time.Millisecond, 40); most < 0.3 || most >= fullShare {
		t.Errorf("a loop that worked for a third of each slow commit had a share of up to %.2f", most)
	}
	if live(time.Millisecond, 0, 200); o.share < fullShare {
		t.Errorf("after 200 ms without a break, its share is %.2f", o.share)
	}
	if live(0, time.Minute, 1); o.share > 0.01 {
		t.Errorf("after a rest, its share is %.2f", o.share)
	}
}

func TestALeaderHasTimeToSpareUnlessItsLoopOrItsNodesCoresAreFull(t *testing.T) {
	for _, c := range []struct {
		share            float64
		coresFull, spare bool
	}{{0.3, false, true}, {0.3, true, false}, {0.6, false, false}, {0.01, true, true}} {
		need := new(Need)
		need.reading.Store(true) // so that no real reading is taken
		need.coresFull.Store(c.coresFull)
		l := &loop{Hosted: &Hosted{cfg: Config{Need: need}}, leading: true}
		if l.stopwatch.occupancy.share = c.share; l.hasTimeToSpare(0) != c.spare {
			t.Errorf("wrong for %+v", c)
		}
	}
}
