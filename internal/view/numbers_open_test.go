//go:build open

package view_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/replica"
)

// W5b: an election cannot step the counter while a leap by a fast clock has left it beyond its mark.
func TestADeposedLeadersVersionsAreItsOwnAfterALeapByAFastClock(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	eachLoss(t, "versions", func(t *testing.T, f fork, lose func()) {
		f.both(func(p *partition) {
			p.Leap(replica.LeapSize, 0, 0, p.at.Now+time.Hour.Milliseconds())
			p.elect()
			put(p)
		})
		f.majority.elect()
		lost, back := put(f.majority), put(f.heir)
		lose()
		if back == lost {
			t.Errorf("the lost write and the one that came back both have the version %d", lost)
		}
	})
}
