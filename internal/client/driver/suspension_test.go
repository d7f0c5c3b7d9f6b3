package driver

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/kit/suspend"
)

func TestAPoppedJobIsInDoubtAfterASuspension(t *testing.T) {
	pop, jobs := &api.Pop{LeaseMs: time.Minute.Milliseconds()}, []*api.Job{{}}
	if newLeases(pop, jobs, time.Now(), false).doubtful() {
		t.Error("a job that has just been popped is in doubt")
	}
	if !newLeases(pop, jobs, suspend.Before(t, time.Hour), false).doubtful() {
		t.Error("after a suspension of an hour, a job with a lease of a minute is trusted")
	}
}
