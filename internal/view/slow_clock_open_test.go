//go:build open

package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// After a reboot, only two clocks answer. The right one shows an outage of a minute, and the slow one none.
func TestATTLEndsInAnOutageThatOnlyOneOfTwoClocksShows(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Put{Key: "k", TtlMs: 5000}))
	p.pass(1)
	p.at.Ceiling = p.at.Now + 60_000
	p.do(effect(&api.Put{Key: "other"}))
	p.settle()
	if got, _ := p.ask(query(&api.Get{Key: "k"})); got.GetKey().Version != 0 {
		t.Error("the key is read 55 s after its TTL")
	}
}
