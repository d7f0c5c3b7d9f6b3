//go:build open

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
