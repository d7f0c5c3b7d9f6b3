package figures

import (
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// activity is what one partition acknowledged, grain by grain.
type activity struct{ grains []acknowledged }

// acknowledged sums up the acknowledgments within one grain.
type acknowledged struct {
	any          bool
	first, last  time.Duration
	waitingSince time.Duration // of the oldest work among them
}

func (a *activity) add(waitingSince time.Duration, acked timeline.Time) {
	if acked == 0 {
		return
	}
	at := acked.Duration()
	a.grains = growTo(a.grains, at)
	g := &a.grains[at/grain]
	if !g.any {
		*g = acknowledged{any: true, first: at, last: at, waitingSince: waitingSince}
	}
	g.first, g.last, g.waitingSince = min(g.first, at), max(g.last, at), min(g.waitingSince, waitingSince)
}

// gaps visits each stretch that had work waiting and no acknowledgment. It walks backward, because
// whatever is acknowledged later may have been waiting already.
func (a *activity) gaps(visit func(from, length time.Duration)) {
	var next acknowledged
	gapAfter := func(last time.Duration) {
		if from := max(last, next.waitingSince); next.any && from < next.first {
			visit(from, next.first-from)
		}
	}
	for i := len(a.grains) - 1; i >= 0; i-- {
		if g := a.grains[i]; g.any {
			gapAfter(g.last)
			if next.any {
				g.waitingSince = min(g.waitingSince, next.waitingSince)
			}
			next = g
		}
	}
	gapAfter(0)
}
