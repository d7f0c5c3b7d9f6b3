package worker_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson"
)

func TestCallsThatWaitForASlotAreCanceledOrHandedOver(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const runs = 8
	called, answer := make(chan string, 2*runs), make(chan struct{})
	code := func(run *keelson.Run, _ string) (string, error) {
		return keelson.Call(run, "slow", func(ctx context.Context, _ string) (string, error) {
			called <- run.ID()
			select {
			case <-answer:
			case <-ctx.Done():
			}
			return "done", ctx.Err()
		}, keelson.StepOptions{Timeout: time.Hour})
	}
	stop := s.serve(keelson.WorkerOptions{MaxCalls: 2, StopTimeout: time.Millisecond}, code)
	id := func(i int) string { return s.name(fmt.Sprint(i), 0) }
	s.start(id(0), "")
	<-called
	for i := 1; i < runs; i++ {
		s.start(id(i), "")
	}
	s.until(id(runs-1), func(run keelson.RunInfo) bool { return run.Status != keelson.RunReady })
	if err := s.client.CancelRun(t.Context(), id(runs-1), ""); err != nil {
		t.Fatal(err)
	}
	s.until(id(runs-1), func(run keelson.RunInfo) bool { return run.Status == keelson.RunCanceled })

	stop()
	close(answer)
	s.serve(keelson.WorkerOptions{MaxCalls: 2}, code)
	for i := range runs - 1 {
		want(t, "result", s.await(id(i)), "done")
	}
	for len(called) > 0 {
		want(t, "the canceled run has called", <-called == id(runs-1), false)
	}
}
