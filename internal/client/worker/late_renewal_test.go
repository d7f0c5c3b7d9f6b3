package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func TestAbandonedCodeIsExcusedOnlyByALeaseThatWasInDoubtAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		for sureFor, want := range map[time.Duration]bool{timeout / 2: true, timeout + stopGrace/2: false, timeout + 2*stopGrace: false} {
			l := new(lease)
			l.liveUntil.Store(new(time.Now().Add(sureFor)))
			r := newRun(t.Context(), new(worker), l, &api.Activation{Hold: new(api.Hold)})
			e := &execution{step: &step{Branch: &r.main}}
			e.began, e.timeout = time.Now(), timeout
			time.Sleep(e.untilAbandoned())
			if got := e.wasHeldUpAtDeadline(); got != want {
				t.Errorf("with a time-out of %v and a lease that was sure for %v: held up is %v", timeout, sureFor, got)
			}
		}
	})
}
