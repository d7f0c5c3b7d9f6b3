package audit

import (
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/workload"
)

func TestManySmallFindingsHideNeitherTheWorstNorAnotherKind(t *testing.T) {
	a := &Audit{schedule: &workload.Schedule{Workload: new(workload.Workload)}, breaches: map[promise]*breaches{}}
	for _, by := range []time.Duration{1, 2, 3, 4, time.Hour, 5} {
		a.breachBy(by, timersKeep, "early by %s", by)
	}
	a.breach(timersKeep, "an invented signal")
	if verdict := a.Verdict(); !strings.Contains(verdict, "early by 1h") || !strings.Contains(verdict, "an invented signal") || strings.Contains(verdict, "4ns") {
		t.Fatal(verdict)
	}
}
