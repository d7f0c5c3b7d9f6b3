package keelson_test

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A Call that returns no bytes must give the code the same value the first time and at a replay.
func TestACallWithoutBytesLooksTheSameAtAReplay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	ship := keelson.NewWorkflow[string, string]("ship")
	ready := keelson.NewSignal[string]("ready")
	sawNil := make(chan bool, 100)
	worker := keelson.NewWorker(f.client)
	ship.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		label, err := keelson.Call(run, "find label", func(context.Context, string) ([]byte, error) { return nil, nil })
		if err != nil {
			return "", err
		}
		sawNil <- label == nil
		step := "reprint label"
		if label == nil {
			step = "buy label"
		}
		if err := run.Call(step, func(context.Context, string) error { return nil }); err != nil {
			return "", err
		}
		_, err = ready.Wait(run, time.Hour) // The run leaves the worker's memory here.
		return step, err
	})
	f.background(worker.Run)

	f.ok(errorOf(ship.Start(f.ctx, f.client, "r", "")))
	first := received(f, sawNil)
	f.cluster.Await("the wait", func() bool {
		info, err := f.client.DescribeRun(f.ctx, "r")
		return err == nil && info.Status == keelson.RunWaiting
	})
	f.ok(errorOf(ready.Send(f.ctx, f.client, "r", "")))
	if again := received(f, sawNil); again != first {
		info := f.blockedOrEnded("r")
		t.Fatalf("the result was nil: %v the first time, and %v at the replay. The run is %s: %v", first, again, info.Status, info.Err)
	}
	f.ok(errorOf(ship.Await(f.ctx, f.client, "r")))
}
