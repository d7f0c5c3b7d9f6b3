package keelson_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The order comes between the answer to one step and the start of the next.
func TestNoCallBeginsAfterItsRunWasStopped(t *testing.T) {
	for name, stop := range map[string]func(*keelson.Client, context.Context, string, string, ...keelson.RunOptions) error{
		"cancel": (*keelson.Client).CancelRun, "pause": (*keelson.Client).PauseRun, "terminate": (*keelson.Client).TerminateRun,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			var late atomic.Bool
			between, left := make(chan struct{}, 10), make(chan struct{}, 10)
			ordered := make(chan struct{})
			order, worker := keelson.NewWorkflow[string, string]("order"), keelson.NewWorker(f.client)
			order.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
				defer func() { left <- struct{}{} }()
				if err := run.Commit("reserve", func(*keelson.Tx) error { return nil }); err != nil {
					return "", err
				}
				between <- struct{}{}
				<-ordered
				time.Sleep(200 * time.Millisecond) // It works something out.
				return "", run.Call("charge", func(context.Context, string) error {
					late.Store(true)
					return nil
				})
			})
			f.background(worker.Run)
			f.ok(errorOf(order.Start(f.ctx, f.client, "order", "")))
			received(f, between)
			f.ok(stop(f.client, f.ctx, "order", "fraud"))
			close(ordered)
			received(f, left)
			if late.Load() {
				t.Errorf("the charge began after the %s was acknowledged", name)
			}
		})
	}
}
