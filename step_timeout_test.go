package keelson_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestOnlyTheDefaultTimeoutOfACallGrows(t *testing.T) {
	t.Parallel()
	for name, timeout := range map[string]time.Duration{"default": 0, "set": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			var given []time.Duration
			export, worker := keelson.NewWorkflow[string, string]("export"), keelson.NewWorker(f.client)
			export.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
				return "", run.Call("mail", func(ctx context.Context, _ string) error {
					deadline, _ := ctx.Deadline()
					if given = append(given, time.Until(deadline)); len(given) > 1 {
						return nil
					}
					time.Sleep(2 * time.Second)
					return errors.New("it took too long")
				}, keelson.StepOptions{Timeout: timeout, FirstDelay: time.Second}) // The run leaves the worker in between.
			})
			stop := f.background(worker.Run)
			f.ok(errorOf(export.Start(f.ctx, f.client, "r", "")))
			f.ok(errorOf(export.Await(f.ctx, f.client, "r")))
			stop()
			f.gives(5*time.Minute)(given[0].Round(time.Minute), nil)
			f.gives(timeout == 0)(given[1] > 5*time.Minute, nil)
		})
	}
}
