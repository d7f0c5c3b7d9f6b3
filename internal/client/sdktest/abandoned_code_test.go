package sdktest_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestALateSuccessInABranchIsRecordedOnceTheCallBesideItHasEnded(t *testing.T) {
	f, began, succeed := newFixture(t, nodetest.Options{}), make(chan bool, 100), make(chan bool)
	var mailed atomic.Int32
	serve := func(timeout time.Duration, export func(context.Context) error) (stop func()) {
		worker := keelson.NewWorker(f.client)
		courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
			return "done", keelson.Parallel(run, "both", func(run *keelson.Run) error {
				return run.Call("export", func(ctx context.Context, _ string) error { return export(ctx) }, keelson.StepOptions{Timeout: timeout})
			}, func(run *keelson.Run) error {
				if _, err := keelson.NewSignal[int]("go").Wait(run, time.Hour); err != nil {
					return err
				}
				return run.Call("mail", func(context.Context, string) error {
					if mailed.Add(1) == 1 {
						close(succeed)
						time.Sleep(300 * time.Millisecond) // The success usually reaches home meanwhile.
					}
					return nil
				})
			})
		})
		return f.background(worker.Run)
	}
	stop := serve(10*time.Millisecond, func(context.Context) error { <-succeed; return nil })
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.awaitFailedAttempt("r")
	stop()
	serve(time.Hour, func(ctx context.Context) error { began <- true; <-ctx.Done(); return ctx.Err() })
	received(f, began)
	f.ok(errorOf(keelson.NewSignal[int]("go").Send(f.ctx, f.client, "r", 1)))
	f.gives("done")(courier.Await(f.ctx, f.client, "r"))
	f.gives(int32(1))(mailed.Load(), nil)
}

func (f fixture) awaitFailedAttempt(id string) (info keelson.RunInfo) {
	f.cluster.Await("a failed attempt", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, id)
		for _, step := range info.OpenSteps {
			if step.Attempts > 0 {
				return true
			}
		}
		return false
	})
	return info
}

// Home can blame a worker's death only on the runs that it has held.
func TestAWorkerHoldsARunWhileItsAbandonedCodeGoesOn(t *testing.T) {
	f, fail := newFixture(t, nodetest.Options{}), make(chan bool)
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("render", func(ctx context.Context, _ string) error { <-fail; return ctx.Err() },
			keelson.StepOptions{Timeout: 10 * time.Millisecond, FirstDelay: time.Hour})
	})
	f.background(worker.Run)
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.gives(true)(f.awaitFailedAttempt("r").Worker != "", nil)
	close(fail)
	f.cluster.Await("the run to be let go", func() bool {
		info, err := f.client.DescribeRun(f.ctx, "r")
		return err == nil && info.Worker == ""
	})
}

func TestARunWithBranchesOrAChildIsNotHeldBesideItsFirstAbandonedCode(t *testing.T) {
	f := newFixture(t, inMemory)
	worker := keelson.NewWorker(f.client)
	ask := func(run *keelson.Run) error {
		return run.Call("ask", func(context.Context, string) error { <-t.Context().Done(); return context.Canceled },
			keelson.StepOptions{Timeout: 10 * time.Millisecond, FirstDelay: time.Hour})
	}
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		if run.ID() == "branches" {
			return "", keelson.Parallel(run, "both", ask, ask)
		}
		return "", errors.Join(errorOf(keelson.NewWorkflow[int, int]("other").StartChild(run, "start", "child", 0)), ask(run))
	})
	f.background(worker.Run)
	for _, id := range []string{"branches", "parent"} {
		f.ok(errorOf(courier.Start(f.ctx, f.client, id, "")))
		f.awaitFailedAttempt(id)
		f.cluster.Await("the run to be let go", func() bool {
			info, err := f.client.DescribeRun(f.ctx, id)
			return err == nil && info.Worker == ""
		})
	}
}

// The race detector judges this.
func TestAbandonedCodeMayLogWhileItsBranchGoesOn(t *testing.T) {
	f, wentOn, logs := newFixture(t, nodetest.Options{}), make(chan bool), make(chan bool, 1)
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "done", keelson.Parallel(run, "both", func(run *keelson.Run) error {
			logger := run.Logger()
			_ = run.Call("quote", func(ctx context.Context, _ string) error {
				for enabled := true; ; time.Sleep(time.Millisecond) {
					select {
					case <-wentOn:
						logs <- enabled
						return nil
					default:
						enabled = enabled && logger.Enabled(ctx, slog.LevelError)
					}
				}
			}, keelson.StepOptions{Timeout: 10 * time.Millisecond, MaxAttempts: 1})
			return run.Call("fallback", func(context.Context, string) error { close(wentOn); return nil })
		}, func(run *keelson.Run) error {
			return run.Call("insure", func(context.Context, string) error { <-wentOn; return nil })
		})
	})
	f.background(worker.Run)
	f.gives("done")(courier.Execute(f.ctx, f.client, "r", ""))
	f.gives(true)(received(f, logs), nil)
}
