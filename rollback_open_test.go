//go:build open

package keelson_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// BB3: a newer worker is lost in a call of one branch while the other waits. The signals are sent only after that.
func TestAfterARollbackASignalForAWaitThatWasOpenIsSetAside(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	load, offer := keelson.NewWorkflow[string, int]("load"), keelson.NewSignal[int]("offer")
	posting := make(chan struct{}, 100)
	serve := func(version uint32) (stop func()) {
		worker := keelson.NewWorker(f.client)
		load.Handle(worker, func(run *keelson.Run, _ string) (price int, err error) {
			err = keelson.Parallel(run, "both", func(run *keelson.Run) error {
				return run.Call("post", func(ctx context.Context, _ string) error {
					if posting <- struct{}{}; version == 1 {
						<-ctx.Done()
					}
					return ctx.Err()
				})
			}, func(run *keelson.Run) (err error) {
				price, err = offer.Wait(run, time.Hour)
				return err
			})
			return price, err
		}, keelson.HandleOptions{Version: version})
		return f.background(worker.Run)
	}
	stop := serve(1)
	f.ok(errorOf(load.Start(f.ctx, f.client, "l", "")))
	received(f, posting)
	f.cluster.Await("the wait", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "l")
		return slices.ContainsFunc(info.OpenSteps, func(step keelson.OpenStep) bool { return step.Signal == "offer" })
	})
	stop()
	f.ok(errorOf(keelson.NewSignal[bool]("offer").Send(f.ctx, f.client, "l", true)))
	f.ok(errorOf(offer.Send(f.ctx, f.client, "l", 7)))
	serve(0)
	f.cluster.Await("the end", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "l")
		if info.Err != nil {
			t.Fatal(info.Err)
		}
		return info.Status == keelson.RunCompleted
	})
	if price, err := load.Await(f.ctx, f.client, "l"); price != 7 {
		t.Errorf("got %d, %v", price, err)
	}
}
