//go:build open

package keelson_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

// The code needs nine tenths of its time-out, and the cluster keeps its one read waiting for more than the rest.
func TestAShortWaitDoesNotTipAStepOverItsTimeOut(t *testing.T) {
	f, worker, setDelay := newSlowFixture(t)
	free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
	var attempts atomic.Int32
	booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("reserve", func(tx *keelson.Tx) error {
			if attempts.Add(1) == 1 {
				setDelay(250 * time.Millisecond)
			}
			_, err := free.LookupTx(tx, "{truck}")
			setDelay(0)
			if err != nil {
				return err
			}
			select {
			case <-time.After(1800 * time.Millisecond):
				return nil
			case <-tx.Context().Done():
				return tx.Context().Err()
			}
		}, keelson.StepOptions{Timeout: 2 * time.Second, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.ok(errorOf(booking.Execute(f.ctx, f.client, "r", 0)))
}

// The code hangs by itself, after a read that takes a third of its time-out at every attempt.
func TestCodeThatHangsAfterASlowRequestUsesUpItsAttempts(t *testing.T) {
	f, worker, setDelay := newSlowFixture(t)
	free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
	var attempts atomic.Int32
	booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("reserve", func(tx *keelson.Tx) error {
			attempts.Add(1)
			setDelay(200 * time.Millisecond)
			_, err := free.LookupTx(tx, "{truck}")
			setDelay(0)
			if err != nil {
				return err
			}
			<-tx.Context().Done()
			return tx.Context().Err()
		}, keelson.StepOptions{Timeout: 600 * time.Millisecond, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.ok(errorOf(booking.Start(f.ctx, f.client, "r", 0)))
	var info keelson.RunInfo
	f.cluster.Await("the run to end, or to go round", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, "r")
		return !info.EndedAt.IsZero() || attempts.Load() > 5
	})
	if info.EndedAt.IsZero() {
		t.Fatalf("the code has timed out %d times, and the step is allowed one attempt", attempts.Load()-1)
	}
	f.fails(info.Err, context.DeadlineExceeded)
}
