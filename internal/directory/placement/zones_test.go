package placement_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestADrainWaitsForTheNeighborInItsZone(t *testing.T) {
	w := newWorld(t, 6, 3, inZones(6, 3)...)
	w.down[2] = true
	w.run(1)
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	if w.run(20); w.moves > 0 {
		t.Fatalf("replicas have left the zone: %q", w.notes)
	}
	w.down[2] = false
	w.settle(patient)
	w.requireDone()
}

func TestADrainWaitsForItsWholeZoneAsAnyRepairWould(t *testing.T) {
	w := newWorld(t, 6, 3, inZones(6, 3)...)
	w.down[1], w.down[2] = true, true
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	if w.run(20); w.moves > 0 {
		t.Fatalf("replicas have left the zone: %q", w.notes)
	}
	w.down[1], w.down[2] = false, false
	w.settle(patient)
	w.requireDone()
}
