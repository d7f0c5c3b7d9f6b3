package partition_test

import (
	"testing"

	"keelson.dev/keelson/internal/storage/witness"
)

// Otherwise an operator could refuse an item whose effects this replica has shown to a reader.
func TestEntriesWhoseRowsWereTakenCountAsApplied(t *testing.T) {
	d, progress := newDesk(t), new(witness.Progress)
	d.p.Track(progress)
	last := d.p.Applied() + 5
	d.p.Skip(d.p.Status().Term, last, nil)
	if applied, _ := progress.EverApplied(); applied != last {
		t.Errorf("the witness has %d as applied, and not %d", applied, last)
	}
	if _, _, deaths := progress.CountDeath(); deaths != 0 {
		t.Error("a kill would count as a death on the last of them")
	}
}
