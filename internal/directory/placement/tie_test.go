package placement_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

// Any of them may be the only right one.
func TestADrainGivesUpNoReplicaWhileTheyDisagree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "a", "a", "a")
	w.tied = map[uint32]bool{1: true}
	had := slices.Clone(w.layout.Partition(1).Nodes)
	w.must(w.setDuty(had[2], api.Duty_DUTY_DRAIN))
	w.run(2)
	w.down[had[2]] = true
	w.run(3)
	w.down[had[2]] = false
	if w.settle(patient); !slices.Equal(w.layout.Partition(1).Nodes, had) {
		t.Fatalf("a replica has gone in a tie: %q", w.notes)
	}
	w.tied = nil
	w.settle(patient)
	w.requireDone()
}

func TestMovesThatWaitForTiesHoldUpNoOther(t *testing.T) {
	t.Parallel()
	const partitions = 32
	w := newWorld(t, partitions, 3, "a", "a", "a")
	w.tied, w.down[3] = map[uint32]bool{}, true
	for id := uint32(1); id < partitions; id++ {
		w.tied[id] = true
	}
	w.join("a")
	if w.settle(patient); slices.Contains(w.layout.Partition(partitions).Hosts(), 3) {
		t.Fatalf("a sound partition keeps its lost replica: %q", w.notes)
	}
}
