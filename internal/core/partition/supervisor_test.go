package partition_test

import (
	"math"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/witness"
)

// The witness is from before the folder's stay on another machine, and a desk begins in doubt.
func TestDoubtClearsTheBoundOnWhatWasEverApplied(t *testing.T) {
	d, progress := openUnledDesk(t, replica.Config{Group: 1}, &api.Partition{Id: 1, SlotEnd: api.Slots}), new(witness.Progress)
	progress.NoteBoot(0)
	d.p.Track(progress)
	if _, atMost := progress.EverApplied(); !d.p.InDoubt() || atMost != math.MaxUint64 {
		t.Errorf("it claims to have applied at most %d; in doubt: %v", atMost, d.p.InDoubt())
	}
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	if _, atMost := progress.EverApplied(); atMost != d.p.Applied() || progress.Lives() != d.p.Lives() {
		t.Errorf("once it serves, it has applied at most %d, and knows of %d lives", atMost, progress.Lives())
	}
}
