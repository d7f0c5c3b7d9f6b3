package partition

import (
	"testing"
	"time"
)

// settledInterval is what a pacer arrives at, under a steady load whose entries take a fixed time, and all but a few
// of them wait for some more.
func settledInterval(requestsPerS float64, took, queueing time.Duration) time.Duration {
	var p pacer
	for i := range 20 * pacerMemory {
		delay := queueing
		if i%(2*pacerMemory) == 0 {
			delay = 0
		}
		p.applied(took+delay, int(requestsPerS*p.interval().Seconds()+0.5))
	}
	return p.interval()
}

func TestTheIntervalBetweenEntriesFollowsTheLoadAndTheTimeOfACommit(t *testing.T) {
	const us = time.Microsecond
	for _, c := range []struct {
		name                     string
		requestsPerS             float64
		took, queueing, from, to time.Duration
	}{
		{"few requests", 1000, 1000 * us, 0, maxGatherTime, maxGatherTime},
		{"many requests", 18_000, 1000 * us, 0, 1300 * us, 1500 * us},
		{"a flood", 500_000, 1000 * us, 0, minGatherTime, minGatherTime},
		{"many requests and slow commits", 18_000, 6000 * us, 0, 1900 * us, 2000 * us},
		{"many requests and crowded cores", 18_000, 1000 * us, 2000 * us, 1600 * us, 2000 * us},
		{"a full loop", 18_000, 1000 * us, time.Second, maxGatherTime, maxGatherTime},
	} {
		if got := settledInterval(c.requestsPerS, c.took, c.queueing); got < c.from || got > c.to {
			t.Errorf("with %s, entries are %v apart, and should be %v to %v", c.name, got, c.from, c.to)
		}
	}
}

func TestOneStallHardlyLengthensTheInterval(t *testing.T) {
	p := pacer{requests: 25, quickest: time.Millisecond}
	before := p.interval()
	if p.applied(time.Minute, 25); p.interval() > before {
		t.Errorf("the interval went from %v to %v", before, p.interval())
	}
}
