//go:build open

package view_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/replica"
)

// ZZ1: neither the disk nor the layout knows of the leap by the fast clock. The journal shows that no rule passes this.
func TestADiskFromBeforeALeapByAFastClockGivesOutNoNumberAgain(t *testing.T) {
	losses(t, "+rbv", 0)
}

// ZZ1b: both disks know of the leap by the fast clock, but each gains only the time since its own last entry.
func TestANewerDiskFromAfterALeapByAFastClockGivesOutNoLowerNumber(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	recoverAfter := func(p *partition, wait time.Duration) uint64 {
		p.pass(wait.Milliseconds())
		p.Leap(replica.LeapSize, 0, 0, p.at.Now)
		return put(p)
	}
	f := newFork(t)
	f.both(func(p *partition) {
		p.Leap(replica.LeapSize, 0, 0, p.at.Now+time.Hour.Milliseconds())
		put(p)
		p.pass(10 * time.Minute.Milliseconds())
	})
	older, newer := f.heir, f.majority
	put(newer)
	if first, second := recoverAfter(older, time.Minute), recoverAfter(newer, 2*time.Minute); second <= first {
		t.Errorf("version %d follows %d", second, first)
	}
}
