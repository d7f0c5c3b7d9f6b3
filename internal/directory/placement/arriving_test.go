package placement_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// Node 5 has room for two replicas, and most of the first is already on its disk.
func TestADrainTakesNoFullDiskWhileAnArrivingReplicaHidesAnothersRoom(t *testing.T) {
	t.Parallel()
	const size = 100 << 20
	w := newWorld(t, 2, 3, "", "", "")
	w.size = func(_, _ uint32) uint64 { return size }
	w.join("", "")
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	first := w.layout.Partition(1)
	first.Nodes, first.Arriving, first.Leaving, first.Placed = []uint32{2, 3, 5}, []uint32{5}, []uint32{1}, w.layout.Version
	w.spare = map[uint32]int64{4: -1, 5: 2.5*size - 0.9*size}
	w.report()
	d := w.planner.Decide(w.layout, w.statuses, time.Second)
	if second := d.Layout.Partition(2); !slices.Contains(second.Nodes, 5) {
		t.Errorf("the second replica does not go to node 5: %q", d.Notes)
	}
}
