//go:build open

package placement_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

// Any of them may be the only right one.
func TestAMoveThatMeetsATieKeepsItsVoters(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "a", "a", "a")
	had := slices.Clone(w.layout.Partition(1).Nodes)
	w.must(w.setDuty(had[2], api.Duty_DUTY_DRAIN))
	for !slices.Contains(w.layout.Partition(1).Leaving, had[2]) {
		w.round()
	}
	w.tied = map[uint32]bool{1: true}
	if w.settle(patient); !slices.Contains(w.layout.Partition(1).Hosts(), had[2]) {
		t.Fatalf("a replica has gone in a tie: %q", w.notes)
	}
}
