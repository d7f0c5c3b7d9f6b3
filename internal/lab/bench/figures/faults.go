package figures

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// gapLead is how long before an event its gap may begin, since that is at the last acknowledgment.
const gapLead = 100 * time.Millisecond

// Fault is one that was injected, and what came of it. Times are in seconds.
type Fault struct {
	Do     string   `json:"do"`
	On     []string `json:"on"`
	At     float64  `json:"at_s"`
	Undone float64  `json:"undone_at_s"`
	// CaughtUp is when the harmed nodes were voters again, and had applied all that was committed.
	// It is null if that did not come about, or no node was harmed.
	CaughtUp *float64 `json:"caught_up_at_s"`

	// Outage lasts until the fault is undone, and Return from then until a second before the next fault, or the end
	// of the phases. CatchUp is from Undone to CaughtUp.
	Outage  *Aftermath `json:"outage,omitempty"`
	Return  *Aftermath `json:"return,omitempty"`
	CatchUp *Aftermath `json:"catch_up,omitempty"`
}

// Aftermath is the stretch of time after an event. But for the gap, it counts in the run's whole seconds.
type Aftermath struct {
	Gap float64 `json:"gap_ms"`
	// HealthyAfter is the time from the event until two seconds in a row are healthy, or else to the
	// stretch's end. SettledAfter is until all the rest of them are.
	HealthyAfter     float64 `json:"healthy_after_s"`
	SettledAfter     float64 `json:"settled_after_s"`
	Seconds          int     `json:"seconds"`
	UnhealthySeconds int     `json:"unhealthy_seconds"`
	TimeToReserve    Latency `json:"time_to_reserve_ms"`
	SlowestStep      float64 `json:"slowest_step_p99_ms"`
}

// gap is one that is long enough to be put down to a fault.
type gap struct{ from, length time.Duration }

const minFaultGap = 10 * time.Millisecond

func (t *tally) faults() []Fault {
	faults := slices.SortedFunc(slices.Values(t.Faults), func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	for i := range faults {
		f, next := &faults[i], t.length.Seconds()
		if j := slices.IndexFunc(faults, func(later Fault) bool { return later.At > f.Undone }); j >= 0 {
			next = faults[j].At - 1 // what is due in that second may meet the fault
		}
		f.Outage, f.Return = t.aftermath(f.At, f.Undone), t.aftermath(f.Undone, next)
		if f.CaughtUp != nil {
			f.CatchUp = t.aftermath(f.Undone, math.Ceil(*f.CaughtUp))
		}
	}
	return faults
}

func (t *tally) aftermath(from, to float64) *Aftermath {
	a := new(Aftermath)
	for _, g := range t.longGaps {
		if began := (g.from + gapLead).Seconds(); began >= from && began < to {
			a.Gap = max(a.Gap, millis(g.length))
		}
	}
	var all window
	var streak int // of healthy seconds, until it has reached two
	for second := int(from); second < min(max(int(to), int(from)+1), len(t.seconds)); second++ {
		w := t.seconds[second]
		a.Seconds++
		if w.load().Healthy {
			streak++
		} else {
			a.UnhealthySeconds++
			a.SettledAfter = round(float64(second+1) - from)
			if streak < 2 {
				streak, a.HealthyAfter = 0, a.SettledAfter
			}
		}
		for m := range all.latencies {
			all.latencies[m].Merge(&w.latencies[m])
		}
	}
	load := all.load()
	a.TimeToReserve = load.TimeToReserve
	for _, step := range load.Step {
		a.SlowestStep = max(a.SlowestStep, step.P99)
	}
	return a
}
