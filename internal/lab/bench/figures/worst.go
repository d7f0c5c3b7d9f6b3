package figures

import (
	"math"
	"slices"
)

const (
	// slowestSeconds is the length of a phase's worst stretch.
	slowestSeconds = 10
	// slowReserve is in milliseconds, at p99.
	slowReserve = 100
)

// wholeSeconds are those that lie between two times. Those after the run's last step are empty.
func (t *tally) wholeSeconds(from, to float64) (seconds []*window) {
	for second := int(math.Ceil(from)); second < int(to); second++ {
		if second < len(t.seconds) {
			seconds = append(seconds, t.seconds[second])
		} else {
			seconds = append(seconds, new(window))
		}
	}
	return seconds
}

func (t *tally) slowest(from, to float64) float64 {
	seconds := t.wholeSeconds(from, to)
	span, steps, fewest := min(len(seconds), slowestSeconds), 0, 0
	for i, w := range seconds {
		if steps += w.steps; i >= span {
			steps -= seconds[i-span].steps
		}
		if i < span || steps < fewest {
			fewest = steps
		}
	}
	return ratio(float64(fewest), float64(span))
}

// slowestMeasured sees a dip that lies across the edge of two phases, of which each phase sees only a part.
func (t *tally) slowestMeasured() float64 {
	var rates []float64
	s, first := t.Schedule, 0
	for i, p := range s.Phases {
		if !p.Measure {
			first = i + 1
		} else if i+1 == len(s.Phases) || !s.Phases[i+1].Measure {
			rates = append(rates, t.slowest(s.PhaseStart(first).Seconds(), s.PhaseStart(i+1).Seconds()))
		}
	}
	if len(rates) == 0 {
		return 0
	}
	return slices.Min(rates)
}

func (t *tally) slowUntil(from, to float64) (until float64) {
	for i, w := range t.wholeSeconds(from, to) {
		if w.latencies[timeToReserve].Latency().P99 > slowReserve {
			until = round(math.Ceil(from) + float64(i+1) - from)
		}
	}
	return until
}
