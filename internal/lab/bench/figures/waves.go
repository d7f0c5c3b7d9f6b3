package figures

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// minWave is how many must come due at one instant to be reported as a wave.
const minWave = 1000

// Wave is timers or leases that came due at one instant. Times are in seconds.
type Wave struct {
	Of    string  `json:"of"`
	Count int     `json:"count"`
	Due   float64 `json:"due_at_s"`
	// From is Due or, if all nodes were down then, when they were started again.
	From float64 `json:"counted_from_s"`
	// Drained is the time until the last timer's wait was acknowledged, or the last job.
	Drained   float64    `json:"drained_after_s"`
	Meanwhile *Aftermath `json:"meanwhile"`
}

type waveName struct {
	of  string
	due time.Duration
}

type waveTally struct {
	count int
	end   timeline.Time
}

func (t *tally) addToWave(of string, due time.Duration, end timeline.Time) {
	w := t.waves[waveName{of, due}]
	t.waves[waveName{of, due}] = waveTally{w.count + 1, max(w.end, end)}
}

func (t *tally) largeWaves() (waves []Wave) {
	for name, w := range t.waves {
		if w.count < minWave {
			continue
		}
		from, end := t.nodesUpAt(name.due).Seconds(), w.end.Duration().Seconds()
		waves = append(waves, Wave{
			Of: name.of, Count: w.count, Due: name.due.Seconds(), From: from,
			Drained: round(end - from), Meanwhile: t.aftermath(from, math.Ceil(end)),
		})
	}
	slices.SortFunc(waves, func(a, b Wave) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Of, b.Of)) })
	return waves
}

// nodesUpAt is the first time from when on at which no fault has all nodes.
func (t *tally) nodesUpAt(when time.Duration) time.Duration {
	for _, f := range t.Schedule.Faults {
		if f.Who == "all_nodes" && f.At.Duration() <= when {
			when = max(when, (f.At + f.For).Duration())
		}
	}
	return when
}
