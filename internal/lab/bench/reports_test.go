package bench

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

func TestOnlyManyWorkersThatNothingKillsReportLessOften(t *testing.T) {
	for name, c := range map[string]struct {
		worker  *local
		workers int
		faults  []workload.Fault
		every   time.Duration
	}{
		"few":             {new(local), 4, nil, 10 * time.Millisecond},
		"many":            {new(local), 64, []workload.Fault{{Do: "kill", Who: "leader"}}, 160 * time.Millisecond},
		"a thousand":      {new(local), 1000, nil, 200 * time.Millisecond},
		"one is killed":   {new(local), 64, []workload.Fault{{Do: "kill", Who: "worker"}}, 10 * time.Millisecond},
		"started by hand": {nil, 64, nil, 10 * time.Millisecond},
	} {
		w := &workload.Workload{Workers: c.workers, Faults: c.faults}
		if every := (&part.Assignment{Workload: w, Sparing: isSafe(c.worker, w)}).ReportEvery(); every != c.every {
			t.Errorf("%s: a worker reports every %s, and should every %s", name, every, c.every)
		}
	}
}
