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

func TestAFullLineLosesItsRacesAndOutlastsASplit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const runs = 12 // One slot has a line of eight.
	called, answer := make(chan string, 10*runs), make(chan struct{})
	s.serve(keelson.WorkerOptions{MaxCalls: 2}, func(run *keelson.Run, plan string) (string, error) {
		call := func(run *keelson.Run) error {
			_, err := keelson.Call(run, "slow", func(ctx context.Context, _ string) (string, error) {
				called <- plan
				select {
				case <-answer:
				case <-t.Context().Done():
				}
				return "", ctx.Err()
			}, keelson.StepOptions{Timeout: time.Hour})
			return err
		}
		if plan == "wait" {
			return "done", call(run)
		}
		winner, err := keelson.Race(run, "race", call, func(run *keelson.Run) error { return keelson.Sleep(run, "nap", 50*time.Millisecond) })
		return fmt.Sprint(winner), err
	})
	id := func(plan string, i int) string { return s.name(fmt.Sprint(plan, i, "-"), 0) }
	waiting := []string{id("first", 0)}
	s.start(waiting[0], "wait")
	<-called
	for i := range runs {
		s.start(id("race", i), "race")
	}
	for i := range runs {
		want(t, "winner", s.await(id("race", i)), "1")
		waiting = append(waiting, id("wait", i))
		s.start(id("wait", i), "wait")
	}
	s.Split(1)
	close(answer)
	for _, id := range waiting {
		want(t, "result", s.await(id), "done")
	}
	for len(called) > 0 {
		want(t, "the plan of a run that has called", <-called, "wait")
	}
}
