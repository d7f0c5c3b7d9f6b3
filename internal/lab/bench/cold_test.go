package bench

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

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

func TestClonesPassTheAuditThroughASplitAndARebuild(t *testing.T) {
	t.Parallel()
	const sleepers = 3000
	opts := options(t, small+`, "truck_pallets": 10000, "sleeping": {"count": 3000, "wakes_per_s": 50, "cloned": true}, "ended": 2000,
		"caches_shared_by": 5, "faults": [{"at_s": 0.5, "do": "split", "who": "leader"}, {"at_s": 1, "do": "wipe", "who": "follower", "for_s": 0.1}]}`)
	result := pass(t, opts)
	if result.Fill.Runs != 5000 || result.InFlightMax < sleepers/2 || result.UnobservedSteps != 0 {
		t.Errorf("%d runs were filled, %d were in flight, and %d steps went unobserved", result.Fill.Runs, result.InFlightMax, result.UnobservedSteps)
	}
	// The nodes begin with empty caches.
	if disk := result.Phases[0].Disk; disk.ReadsPerWakeUp == 0 || disk.ScatteredReadsPerS == 0 || disk.LoopBusyShareMax == 0 {
		t.Errorf("waking the sleepers took %+v", disk)
	}
}

func TestCountsBeginAgainWithANodeOrAReplica(t *testing.T) {
	page := func(started, reads, onLoop int) scrape {
		s, err := parseScrape("n", fmt.Appendf(nil, `# TYPE process_start_time_seconds gauge
process_start_time_seconds %d
# TYPE keelson_store_disk_reads_total counter
keelson_store_disk_reads_total{table="runs",place="loop",outcome="found"} %d
# TYPE keelson_loop_disk_reads_total counter
keelson_loop_disk_reads_total{partition="0"} 7
keelson_loop_disk_reads_total{partition="1"} %d
`, started, reads, onLoop))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	for name, c := range map[string]struct {
		now           scrape
		reads, onLoop float64
	}{
		"both run on":            {page(1, 150, 60), 50, 10},
		"the replica is rebuilt": {page(1, 150, 20), 50, 20},
		"the node is restarted":  {page(2, 150, 60), 150, 60},
	} {
		want := figures.StoreCounts{{Name: "disk_reads", Table: "runs", Place: "loop", Outcome: "found"}: c.reads, {Loop: "n/1"}: c.onLoop}
		if got := c.now.since(page(1, 100, 50)); !maps.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
	loop, busy := figures.StoreSeries{Loop: "n/1"}, page(1, 120, 0)
	delete(busy.counts, loop)
	if got := page(1, 150, 60).since(busy.over(page(1, 100, 50)))[loop]; got != 10 {
		t.Errorf("a loop that had missed a reading has made %v reads", got)
	}
}

func TestPhasesHaveNoCountsIfANodeIsSilentAtTheirEdge(t *testing.T) {
	w := &workload.Workload{Phases: slices.Repeat([]workload.Phase{{Seconds: 10}}, 4), Faults: make([]workload.Fault, 1)}
	one := figures.StoreSeries{Name: "disk_reads"}
	got := countPhases(w, func(at time.Duration, into *figures.StoreCounts) bool {
		into.Add(figures.StoreCounts{one: 1})
		return at != 5*time.Second && at != 20*time.Second
	})
	if want := []figures.StoreCounts{{one: 2}, nil, nil, {one: 2}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
