package worker

import (
	"testing"
	"time"
)

// diner is a worker with one lease, on a simulated clock. Its leader gives it an even share of the runs, or its appetite if that is more.
type diner struct {
	appetite
	lease runRate
	now   time.Time
	used  time.Duration
	// cost is the CPU of a run, and call how long its call takes at a rate of runs.
	cost time.Duration
	call func(rate float64) time.Duration
}

func newDiner(processors int, cost time.Duration) *diner {
	d := &diner{now: time.Unix(1_800_000_000, 0), cost: cost, call: func(float64) time.Duration { return 10 * time.Millisecond }}
	d.cpu, d.cores = func() time.Duration { return d.used }, warmCores(processors)
	return d
}

// dine returns the highest rate of ten seconds, and the last.
func (d *diner) dine(share float64) (highest, last float64) {
	const tick = 10 * time.Millisecond
	owed := 0.0
	for range 10 * time.Second / tick {
		_, wanted := d.of(&d.lease, d.now)
		last = max(share, float64(wanted))
		highest, owed, d.now = max(highest, last), owed+last*tick.Seconds(), d.now.Add(tick)
		for ; owed >= 1; owed-- {
			d.used += d.cost
			d.noteRuns(&d.lease, 1, d.now)
			d.noteCall(d.now.Add(-d.call(last)), d.now)
		}
	}
	return highest, last
}

func TestAWorkerAsksForWhatASmallShareOfItsProcessorsCanDo(t *testing.T) {
	for name, c := range map[string]struct {
		processors  int
		cost        time.Duration
		share, rate float64
	}{
		"quick runs":         {32, 200 * time.Microsecond, 100, 5000},
		"runs that compute":  {32, 5 * time.Millisecond, 100, 200},
		"a small machine":    {4, 200 * time.Microsecond, 100, 2500},
		"a part of one core": {2, 200 * time.Microsecond, 100, 100},
		"few runs":           {32, 200 * time.Microsecond, 40, 40},
		"a share over that":  {32, 200 * time.Microsecond, 10_000, 10_000},
	} {
		if highest, last := newDiner(c.processors, c.cost).dine(c.share); highest > 1.8*c.rate || last < 0.8*c.rate || last > 1.2*c.rate {
			t.Errorf("%s: it got up to %.0f runs a second, and %.0f in the end, and should get about %.0f", name, highest, last, c.rate)
		}
	}
}

func TestAWorkerAsksForLessOnceItsCallsWaitForEachOther(t *testing.T) {
	const pool = 500 // calls a second
	d, calls, slow := newDiner(32, 200*time.Microsecond), 0, 0
	d.call = func(rate float64) time.Duration {
		if calls++; rate > pool {
			slow++
			return 50 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	if highest, last := d.dine(100); highest > 1.2*pool || last < pool/4 || slow > calls/100 {
		t.Errorf("it got up to %.0f runs a second and %.0f in the end, where its calls allow for %d, and %d of %d were slow", highest, last, pool, slow, calls)
	}
}
