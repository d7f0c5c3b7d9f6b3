package bench

import "testing"

func TestSleepersOutliveARestartOnSlowDisks(t *testing.T) {
	t.Parallel()
	const sleepers, wakes = 300, 10
	opts := options(t, small+`, "truck_pallets": 10000, "sleeping": {"count": 300, "wakes_per_s": 3}, "node_memory_mb": 1024,
		"network": {"read_ms": 0.5}, "faults": [{"at_s": 0.5, "do": "kill", "who": "leader", "for_s": 0.5}]}`)
	result := pass(t, opts)
	if result.InFlightMax < sleepers-wakes {
		t.Errorf("%d bookings were in flight", result.InFlightMax)
	}
	if want := opts.Workload.Schedule().Len() - sleepers; int(result.TimeToReserve.Samples) != want {
		t.Errorf("%d bookings have a time to reserve, and %d arrived", result.TimeToReserve.Samples, want)
	}
}
