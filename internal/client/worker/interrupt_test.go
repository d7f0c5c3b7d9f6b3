package worker_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

func TestCallInProgressEndsWhenItsRunIsTakenAway(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	entered, left := make(chan struct{}), make(chan error)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		return keelson.Call(run, "call", func(ctx context.Context, _ string) (string, error) {
			entered <- struct{}{}
			<-ctx.Done()
			left <- ctx.Err()
			return "", ctx.Err()
		}, keelson.StepOptions{Timeout: time.Minute})
	})
	for id, control := range map[string]func(context.Context, string, string, ...keelson.RunOptions) error{
		"terminated": s.client.TerminateRun, "paused": s.client.PauseRun,
	} {
		s.start(id, "")
		<-entered
		check(t, control(t.Context(), id, ""))
		if err := <-left; !errors.Is(err, context.Canceled) {
			t.Fatalf("the call of the run that was %s ended with: %v", id, err)
		}
	}
}

// The client's later readers of the key would wait behind that turn for longer than this step's time-out.
func TestStepThatIsInterruptedPassesOnItsTurnOnABusyKey(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const key = "{r}/n"
	check(t, counts.Put(t.Context(), s.client, key, 0))
	var attempts atomic.Int32
	hasTurn, interrupted := make(chan struct{}), make(chan struct{})
	code := func(run *keelson.Run, _ string) (string, error) {
		if attempts.Load() > 0 {
			return keelson.Commit(run, "swap", func(tx *keelson.Tx) (string, error) {
				_, err := counts.GetTx(tx, key)
				return "done", err
			}, keelson.StepOptions{Timeout: time.Second, MaxAttempts: 10, MaxDelay: time.Millisecond})
		}
		return keelson.Commit(run, "swap", func(tx *keelson.Tx) (string, error) {
			_, err := counts.GetTx(tx, key)
			if attempts.Add(1) == 1 {
				return "", errors.Join(err, byRival(func() error { return errorOf(counts.Add(t.Context(), s.client, key, 1)) }))
			}
			close(hasTurn)
			<-tx.Context().Done()
			close(interrupted)
			return "", err
		})
	}
	stop := s.serve(keelson.WorkerOptions{StopTimeout: time.Second}, code)
	s.start("r", "")
	<-hasTurn
	stop()
	<-interrupted
	s.serve(keelson.WorkerOptions{}, code)
	want(t, "result", s.await("r"), "done")
}
