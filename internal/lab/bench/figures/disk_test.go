package figures

import (
	"reflect"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/workload"
)

func TestReadsAreSharedOutAmongWakeUpsAndNewBookings(t *testing.T) {
	reads := func(table, place, outcome string) StoreSeries {
		return StoreSeries{Name: "disk_reads", Table: table, Place: place, Outcome: outcome}
	}
	w := window{length: 10 * time.Second, replicas: 3, woken: 100, taken: 200, stores: StoreCounts{
		reads("runs", "beside", "found"): 420, reads("runs", "loop", "found"): 30,
		reads("runs", "beside", "absent"): 45, reads("idempotency-keys", "beside", "absent"): 15,
		reads("keys", "beside", "found"): 90, reads("runs", "loop", "scanned"): 30,
		{Name: "disk_read_bytes", Table: "runs", Place: "beside", Outcome: "found"}: 1_500_000,
		{Name: "fetched_rows", Table: "jobs"}:                                       900,
		{Name: "fetched_rows_used", Table: "jobs"}:                                  300,
		{Name: "file_reads", Pattern: "scattered"}:                                  660,
		{Name: "file_reads", Pattern: "sequential"}:                                 9000,
		{Loop: "a/1"}: 50, {Loop: "b/1"}: 10, {Loop: "c/1"}: 0,
	}}
	got := w.disk()
	if ofRuns := got.sum("runs", "disk_reads loop"); ofRuns != 2 {
		t.Errorf("runs are read %v times a second on loops", ofRuns)
	}
	got.Tables = nil
	want := &Disk{
		ReadsPerWakeUp: 1.5, BytesPerWakeUp: 5000, ReadsPerNewBooking: 0.1, OtherReadsPerBooking: 0.2, VainFetchesPerBooking: 1,
		LoopReadsPerS: 2, LoopReadsPerSMax: 5, ReadsPerS: 21, ScatteredReadsPerS: 22,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if w.uncounted = true; w.disk() != nil {
		t.Error("phases of which one was not counted have figures")
	}
	w.uncounted = false
	if w.stores = nil; w.disk() != nil {
		t.Error("nodes that count nothing have figures")
	}
}

func TestAPhasesWorstStretch(t *testing.T) {
	var run tally
	for second := range 40 {
		w, reserve := &window{steps: 100}, time.Millisecond
		if second >= 15 && second < 20 {
			w.steps, reserve = 20, time.Second
		}
		w.latencies[timeToReserve].Add(reserve)
		run.seconds = append(run.seconds, w)
	}
	for phase, want := range map[[2]float64][2]float64{{0, 15}: {100, 0}, {5, 40}: {60, 15}, {16, 18}: {20, 2}, {30, 45}: {50, 0}} {
		if got := [2]float64{run.slowest(phase[0], phase[1]), run.slowUntil(phase[0], phase[1])}; got != want {
			t.Errorf("in the seconds %v, the lowest rate and the end of slow bookings are %v, and not %v", phase, got, want)
		}
	}
}

func TestADipAcrossTwoPhasesIsSeenWhole(t *testing.T) {
	w, err := workload.Parse([]byte(`{"phases": [{"seconds": 10, "measure": false}, {"seconds": 20, "measure": true}, {"seconds": 20, "measure": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	run := tally{Run: Run{Schedule: w.Schedule()}}
	for second := range 50 {
		steps := 100
		if second < 10 {
			steps = 0
		} else if second >= 25 && second < 35 {
			steps = 84
		}
		run.seconds = append(run.seconds, &window{steps: steps})
	}
	if got := [3]float64{run.slowest(10, 30), run.slowest(30, 50), run.slowestMeasured()}; got != [3]float64{92, 92, 84} {
		t.Errorf("the lowest rates of each phase, and of both, are %v", got)
	}
}
