package figures

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/bench/workload"
)

// A backlog is gone once fewer bookings wait than goneShare of the burst's.
const goneShare = 0.01

// Burst is what became of a phase with more load than the one before it.
type Burst struct {
	// EpisodeStepsPerS has all steps from its start until the last of its bookings has ended.
	EpisodeStepsPerS float64 `json:"episode_steps_per_s"`
	// BacklogGoneAfter counts from its end.
	BacklogGoneAfter float64 `json:"backlog_gone_after_s"`
}

// burstTally is nil for a workload without a burst, and then counts nothing.
type burstTally struct {
	start, end time.Duration
	bookings   int
	lastEnded  time.Duration
	// For each grain: the steps that were acknowledged, and those that began to wait less those.
	steps, waiting []int32
}

func newBurstTally(s *workload.Schedule) *burstTally {
	measured := func(p workload.Phase) bool { return p.Measure }
	i := slices.IndexFunc(s.Phases, measured)
	if i < 1 || slices.ContainsFunc(s.Phases[i+1:], measured) || s.Phases[i].BookingsPerS <= s.Phases[i-1].BookingsPerS {
		return nil
	}
	return &burstTally{start: s.PhaseStart(i), end: s.PhaseStart(i + 1)}
}

func (t *burstTally) addBooking(arrival, ended time.Duration) {
	if t != nil && t.start <= arrival && arrival < t.end {
		t.bookings++
		t.lastEnded = max(t.lastEnded, ended)
	}
}

func (t *burstTally) addStep(waitingSince, acked time.Duration) {
	if t == nil {
		return
	}
	t.steps, t.waiting = growTo(t.steps, acked), growTo(t.waiting, acked)
	t.steps[acked/grain]++
	t.waiting[max(min(waitingSince, acked), 0)/grain]++
	t.waiting[acked/grain]--
}

func (t *burstTally) figures() *Burst {
	if t == nil {
		return nil
	}
	steps, waiting, gone := 0, 0, t.end
	for i, change := range t.waiting {
		now := time.Duration(i) * grain
		if t.start <= now && now <= t.lastEnded {
			steps += int(t.steps[i])
		}
		if waiting += int(change); float64(waiting) >= goneShare*float64(t.bookings) {
			gone = max(gone, now+grain)
		}
	}
	return &Burst{EpisodeStepsPerS: ratio(float64(steps), (t.lastEnded - t.start).Seconds()), BacklogGoneAfter: (gone - t.end).Seconds()}
}
