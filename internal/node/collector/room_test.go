package collector

import "testing"

func TestACacheGivesWayToABacklogAndGrowsAgain(t *testing.T) {
	const mib, cache = 1 << 20, 100 << 20
	r, given := room{wanted: shareOf(1536 * mib).room}, int64(0)
	give := func(bytes int64) int64 {
		given = min(bytes, cache)
		return given
	}
	for _, c := range []struct{ leftBesideAll, cycles, least, most int64 }{
		{300, 5, 0, 0}, {200, 1, 56, 56}, {200, 20, 56, 56}, {50, 100, 100, 100}, {300, 1, 70, 95}, {300, 15, 0, 0},
	} {
		for range c.cycles {
			r.ask(give, c.leftBesideAll*mib+given)
		}
		if given < c.least*mib || given > c.most*mib {
			t.Errorf("%+v: the cache does without %d MiB", c, given/mib)
		}
	}
}

func TestATightGoalLeavesTheRoomOnlyBelowALimit(t *testing.T) {
	const live = 3 << 30
	if percent := shareOf(0).tightPercent(live); percent != tightPercent {
		t.Errorf("without a limit, the goal is %d%%", percent)
	}
	const small = 200 << 20
	// The runtime may begin a cycle at 70% of the way to its goal.
	if garbage := int64(shareOf(512<<20).tightPercent(small)) * (small + minGarbage) / 100 * 7 / 10; garbage < minGarbage {
		t.Errorf("a small node has room for %d MiB", garbage>>20)
	}
}

func TestOtherCachesGiveWayOnlyAfterTheGiver(t *testing.T) {
	for _, c := range []struct {
		left, toGive int64
		isShort      bool
	}{{shortRoom / 2, leastRoom, false}, {shortRoom, askStep, false}, {shortRoom / 2, askStep, true}} {
		r, before := &room{wanted: leastRoom}, Shortages()
		if r.ask(func(bytes int64) int64 { return min(bytes, c.toGive) }, c.left); Shortages() > before != c.isShort {
			t.Errorf("%+v gave %d shortages", c, Shortages()-before)
		}
	}
}

func TestEachCycleThatIsShortOfRoomIsOneShortage(t *testing.T) {
	r, before := &room{wanted: leastRoom}, Shortages()
	for i, c := range []struct {
		left      int64
		shortages uint64
	}{{shortRoom, 0}, {shortRoom / 2, 1}, {shortRoom / 2, 2}, {shortRoom, 2}, {leastRoom, 2}, {shortRoom / 2, 3}} {
		if r.ask(func(bytes int64) int64 { return min(bytes, askStep) }, c.left); Shortages()-before != c.shortages {
			t.Errorf("after cycle %d there have been %d shortages, want %d", i, Shortages()-before, c.shortages)
		}
	}
}
