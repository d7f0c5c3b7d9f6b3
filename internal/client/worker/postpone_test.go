package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func TestStepsThatArePutOffComeBackAtASteadyPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(worker)
		putOff := func(key string) time.Duration {
			old := &api.Activation{CreatedAtMs: time.Now().Add(-time.Hour).UnixMilli()}
			s := &step{Branch: &Branch{run: &run{Activation: old, worker: w}}}
			return time.Duration(s.postponed(key, "why").Step.Retry.AfterMs) * time.Millisecond
		}
		for i := range 500 {
			if got, want := putOff("busy"), minPostpone+time.Duration(i)*returnInterval; got != want {
				t.Fatalf("step %d is put off by %v, want %v", i, got, want)
			}
		}
		if got := putOff("other"); got != minPostpone {
			t.Errorf("the only step on another key is put off by %v", got)
		}
		for range 10_000 {
			if got := putOff("busy"); got > maxPostpone {
				t.Fatalf("a step of a large backlog is put off by %v", got)
			}
		}
		time.Sleep(maxPostpone)
		if got := putOff("busy"); got != minPostpone {
			t.Errorf("once all have come back, a step is put off by %v", got)
		}
		if n := len(w.postponements.next); n != 1 {
			t.Errorf("%d keys are remembered, want 1", n)
		}
	})
}
