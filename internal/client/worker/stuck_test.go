package worker_test

import (
	"errors"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/worker"
)

// It is not parallel, since it changes how long every worker waits. This one has room for one run in each partition.
func TestCodeThatHangsBetweenStepsBlocksItsRunAndHoldsUpNoOther(t *testing.T) {
	worker.SetStuckTicks(t, 2)
	s, never := newSite(t), make(chan struct{})
	hang := func(*keelson.Run) error { <-never; return nil }
	stop := s.serve(keelson.WorkerOptions{MaxRuns: 1}, func(run *keelson.Run, input string) (string, error) {
		switch input {
		case "main line":
			return "", hang(run)
		case "branch":
			return "", keelson.Parallel(run, "both", hang, func(*keelson.Run) error { return nil })
		}
		return "done", nil
	})
	defer stop()
	defer close(never)
	for partition, where := range []string{"main line", "branch"} {
		s.start(s.name("stuck", partition), where)
	}
	for partition := range 2 {
		s.until(s.name("stuck", partition), func(info keelson.RunInfo) bool { return errors.Is(info.Err, keelson.ErrPanic) })
		s.start(s.name("innocent", partition), "")
		want(t, "result", s.await(s.name("innocent", partition)), "done")
	}
}

// The run leaves the worker for its wait, and the code gets stuck on its way out.
func TestADeferredFunctionThatHangsKeepsNoRunInTheWorker(t *testing.T) {
	worker.SetStuckTicks(t, 2)
	s, never := newSite(t), make(chan struct{})
	wait := func(run *keelson.Run) error {
		answered := false
		defer func() {
			if !answered {
				<-never
			}
		}()
		_, err := answer.Wait(run, keelson.Forever)
		answered = true
		return err
	}
	stop := s.serve(keelson.WorkerOptions{MaxRuns: 1}, func(run *keelson.Run, input string) (string, error) {
		if input == "branch" {
			return "done", keelson.Parallel(run, "both", wait, func(*keelson.Run) error { return nil })
		}
		return "done", wait(run)
	})
	defer stop()
	defer close(never)
	for partition, where := range []string{"main line", "branch"} {
		s.start(s.name("stuck", partition), where)
	}
	for partition := range 2 {
		id := s.name("stuck", partition)
		s.Await("the run to wait", func() bool { return waiting(s.until(id, func(keelson.RunInfo) bool { return true })) })
		check(t, errorOf(answer.Send(t.Context(), s.client, id, "yes", keelson.SignalOptions{})))
		want(t, "result", s.await(id), "done")
	}
}
