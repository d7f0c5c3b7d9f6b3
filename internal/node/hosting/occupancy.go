package hosting

import "time"

// The share is looked at every occupancyPeriod, and follows about the last occupancyMemory. So it covers the lulls between slow commits too.
const (
	occupancyPeriod = 100 * time.Millisecond
	occupancyMemory = 300 * time.Millisecond
)

// A leader whose loop is occupied for fullShare of the time has none to spare. From busyShare on, nor has one whose node's cores are full.
const (
	fullShare = 0.5
	busyShare = 0.05
)

// hasTimeToSpare is called at ticks.
func (l *loop) hasTimeToSpare(now time.Duration) bool {
	share, need := l.stopwatch.occupancy.shareAt(now), l.cfg.Need
	if !l.leading || share < busyShare || need == nil {
		return share < fullShare
	}
	need.readIfDue()
	return share < fullShare && !need.coresFull.Load()
}

// occupancy is the share of its time for which a loop is in a turn, or waits for a core to begin one.
type occupancy struct {
	share float64
	// occupied has been added since the look at lookedAt.
	occupied, lookedAt time.Duration
}

func (o *occupancy) add(occupied time.Duration) { o.occupied += occupied }

func (o *occupancy) shareAt(now time.Duration) float64 {
	if passed := now - o.lookedAt; passed >= occupancyPeriod {
		o.share += (float64(o.occupied) - o.share*float64(passed)) / float64(max(passed, occupancyMemory))
		o.occupied, o.lookedAt = 0, now
	}
	return o.share
}
