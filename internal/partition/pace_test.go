package partition

import (
	"testing"
	"time"
)

// settledInterval is what a pacer arrives at, under a steady load whose entries take a fixed time.
func settledInterval(requestsPerS float64, took time.Duration) time.Duration {
	var p pacer
	for range 20 * pacerMemory {
		p.applied(took, int(requestsPerS*p.interval().Seconds()+0.5))
	}
	return p.interval()
}

func TestTheIntervalBetweenEntriesFollowsTheLoadAndTheTimeOfACommit(t *testing.T) {
	const us = time.Microsecond
	for _, c := range []struct {
		name           string
		requestsPerS   float64
		took, from, to time.Duration
	}{
		{"few requests", 1000, 1000 * us, maxGatherTime, maxGatherTime},
		{"many requests", 18_000, 1000 * us, 900 * us, 1100 * us},
		{"a flood", 500_000, 1000 * us, minGatherTime, minGatherTime},
		{"many requests and slow commits", 18_000, 6000 * us, 1900 * us, 2000 * us},
		{"a full loop", 18_000, time.Second, 2900 * us, maxGatherTime},
	} {
		if got := settledInterval(c.requestsPerS, c.took); got < c.from || got > c.to {
			t.Errorf("with %s, entries are %v apart, and should be %v to %v", c.name, got, c.from, c.to)
		}
	}
}

func TestOneStallHardlyLengthensTheInterval(t *testing.T) {
	p := pacer{requests: 18, took: time.Millisecond}
	before := p.interval()
	if p.applied(time.Minute, 18); p.interval() > before {
		t.Errorf("the interval went from %v to %v", before, p.interval())
	}
}
