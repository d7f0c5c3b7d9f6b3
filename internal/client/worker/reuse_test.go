package worker

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// If the step were used again, the watcher would ask about another run's step, and might hand that run back.
func TestAStepIsNotUsedAgainOnceItHasAWatcher(t *testing.T) {
	s := newStep(api.StepKind_STEP_KIND_COMMIT, "slow")
	s.Branch = &Branch{run: &run{worker: new(worker)}}
	all, e := &s.run.worker.executions, &execution{step: s}
	e.began, e.timeout = time.Now(), time.Hour
	all.add(e)
	all.watchAll()
	all.returned(e)
	if s.release(); s.name != "slow" {
		t.Error("the step was cleared while its watcher could still read it")
	}
}
