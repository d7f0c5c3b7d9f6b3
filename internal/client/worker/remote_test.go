package worker

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestARemoteCallIsNotClearedOnWordFromBeforeAFreeze(t *testing.T) {
	e := &execution{step: &step{Branch: &Branch{run: &run{lease: new(lease)}}}}
	e.owner, e.step.kind, e.step.heardUntil = e, api.StepKind_STEP_KIND_CALL, time.Now().Add(-2*time.Second)
	e.step.run.lease.liveUntil.Store(new(time.Now().Add(time.Hour)))
	if left := ClearedFor(e, time.Second); left > 0 {
		t.Errorf("the call may begin for %v", left)
	}
	if left := ClearedFor(e, 10*time.Minute); left <= 0 {
		t.Errorf("a call within its grace may begin for %v", left)
	}
}
