package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// One node is away, and one of the other two clocks is an hour fast. Then all reboot, so no monotonic clock counts the outage.
// Afterward a majority agrees on a time that shows the fast clock to be the wrong one.
func TestATTLThatWasSetBesideAFastClockCountsAnOutage(t *testing.T) {
	const ttl, hour = 1000, 3_600_000
	p := newPartition(t)
	p.at.Ceiling = p.at.Now + hour
	p.do(effect(&api.Put{Key: "k", TtlMs: ttl}))
	p.at.Now += 60 * ttl
	p.at.Ceiling = p.at.Now
	p.pass(1)
	p.settle()
	if got, _ := p.ask(query(&api.Get{Key: "k"})); got.GetKey().Version != 0 {
		t.Fatalf("a minute after a TTL of a second, the key is %v", got)
	}
}

// Two clocks are an hour apart when a TTL of ten minutes is set. What the clocks show later decides when it ends, to the millisecond.
func TestATTLEndsByTheClockThatProvesRight(t *testing.T) {
	const minute, ttl, hour = 60_000, 600_000, 3_600_000
	// In each stage log time first jumps, with no time on the steady clock. Then a minute passes.
	type stage struct{ jump, apart int64 }
	for name, test := range map[string]struct {
		ttl    int64
		stages []stage
		left   int64
	}{
		"the later was fast, and there is an outage":      {ttl, []stage{{5 * minute, 0}}, 4 * minute},
		"the clocks still disagree after the outage":      {ttl, []stage{{5 * minute, hour}, {0, 0}}, 3 * minute},
		"they agree before an outage of over their error": {3 * hour, []stage{{0, 0}, {2 * hour, 0}}, hour - 2*minute},
		"they disagree again afterward":                   {ttl, []stage{{5 * minute, 0}, {0, hour}}, 3 * minute},
		"the earlier was slow":                            {ttl, []stage{{hour, 0}}, 9 * minute},
		"it was slow, and there is an outage":             {ttl, []stage{{hour + 5*minute, 0}}, 4 * minute},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			p.at.Ceiling = p.at.Now + hour
			p.do(effect(&api.Put{Key: "k", TtlMs: test.ttl}))
			pass := func(ms, apart int64) bool {
				p.pass(ms)
				p.at.Ceiling = p.at.Now + apart
				p.do(effect(&api.Put{Key: "other"}))
				p.settle()
				got, _ := p.ask(query(&api.Get{Key: "k"}))
				return got.GetKey().Version != 0
			}
			var last stage
			for _, last = range test.stages {
				p.at.Now += last.jump
				pass(1, last.apart)
				pass(minute-1, last.apart)
			}
			if !pass(test.left, last.apart) {
				t.Fatal("the key has expired early")
			}
			if pass(1, last.apart) {
				t.Fatal("the key has not expired in time")
			}
		})
	}
}
