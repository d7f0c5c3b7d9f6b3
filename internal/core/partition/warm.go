package partition

import (
	"math"
	"time"

	"keelson.dev/keelson/api"
)

// Served in turn, each of many workers holds a run or two. An entry's answers then go to as many processes as it has commands, each
// with a write, a wake-up and cold caches of its own, which cost more than the step. So of equally near workers the warmest goes
// first: the one that has lately taken the most runs, from all partitions. All leaders thereby choose the same few, without a word
// between them. The others fall idle, and their leases doze or end as spare.
//
// Only the worker knows how much it can take without a step waiting for another, so it states that as its appetite. Beyond that it
// takes turns with the rest. As in nearby.go this is only an order, and no run is kept back for a claim that is not there.
// journal/design/warm-workers.md has the measurements.

// warmth is what a lease's last claim has said, and what the lease has been given since.
type warmth struct {
	level uint32
	until time.Duration
	// perRun is the time in which it has an appetite for one run, and satedUntil is when that has caught up with what it was given.
	perRun, satedUntil time.Duration
}

func (l *leader) noteWarmth(w *claimant, claim *api.Claim, now time.Duration) {
	if claim.Warmth == 0 || claim.Appetite == 0 {
		w.warmth = warmth{}
		return
	}
	w.level, w.until, w.perRun = claim.Warmth, now+warmthLife, time.Second/time.Duration(claim.Appetite)
	l.warmUntil = w.until
}

func (w *warmth) isWarm(now time.Duration) bool { return now < w.until }

// feed counts at most appetiteBurst against the future, so that what it has had in its turns is not held against it for long.
func (w *warmth) feed(runs int, now time.Duration) {
	w.satedUntil = min(max(w.satedUntil, now-appetiteBurst)+time.Duration(runs)*w.perRun, now+appetiteBurst)
}

// placeByWarmth is lower for those who go first. A worker that has long had nothing goes before all, so that new code and
// other SDKs get runs too, and so that the leader hears how warm it has become elsewhere. One that is late only takes turns.
// If it went last, its runs would fall on the cold ones, which may be cold because they have too many.
func (w *claimant) placeByWarmth(now, patience time.Duration) uint32 {
	switch {
	case now-w.servedAt >= coldTurn:
		return 0
	case w.isWarm(now) && now >= w.satedUntil && !w.isBehind(now, patience):
		return math.MaxUint32 - w.level
	}
	return math.MaxUint32
}
