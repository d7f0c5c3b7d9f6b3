package sdktest_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAFullHistoryBlocksItsRunUntilACancelOrNewCode(t *testing.T) {
	t.Parallel()
	large := make([]byte, 1_000_000)
	var polls atomic.Int32
	for name, step := range map[string]func(*keelson.Run) error{
		"calls": func(run *keelson.Run) error {
			return errorOf(keelson.Call(run, "poll", func(context.Context, string) ([]byte, error) { polls.Add(1); return large, nil }))
		},
		"commits": func(run *keelson.Run) error {
			return errorOf(keelson.Commit(run, "poll", func(*keelson.Tx) ([]byte, error) { return large, nil }))
		},
		"branches": func(run *keelson.Run) error {
			return keelson.Parallel(run, "all", func(run *keelson.Run) error {
				return errorOf(keelson.Commit(run, "poll", func(*keelson.Tx) ([]byte, error) { return large, nil }))
			})
		},
		"sleeps": func(run *keelson.Run) error { return keelson.Sleep(run, "pause", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f, shipment := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[bool, string]("shipment")
			var refunds atomic.Int32
			serve := func(version uint32) (stop func()) {
				worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
				shipment.Handle(worker, func(run *keelson.Run, arrived bool) (string, error) {
					run.Compensate(func(run *keelson.Run) error {
						return run.Call("refund", func(context.Context, string) error { refunds.Add(1); return nil })
					})
					for !arrived {
						if version > 0 && run.ShouldContinueAsNew() {
							return "", shipment.ContinueAsNew(true)
						}
						if err := step(run); err != nil {
							return "", err
						}
					}
					return "delivered", nil
				}, keelson.HandleOptions{Version: version})
				return f.background(worker.Run)
			}
			stop := serve(0)
			for _, id := range []string{"canceled", "mended"} {
				f.ok(errorOf(shipment.Start(f.ctx, f.client, id, false)))
			}
			if name == "branches" { // No code could leave a parallel step that may have begun, so its step fails.
				for _, id := range []string{"canceled", "mended"} {
					f.fails(errorOf(shipment.Await(f.ctx, f.client, id)), keelson.ErrTooLarge)
				}
				f.gives(int32(2))(refunds.Load(), nil)
				return
			}
			for _, id := range []string{"canceled", "mended"} {
				info := f.endedOrBlocked(id)
				f.fails(info.Err, keelson.ErrTooLarge)
				f.gives(true)(info.EndedAt.IsZero(), nil)
			}
			f.gives(int32(0))(refunds.Load(), nil)
			if name == "calls" { // Nine fill each history, and the one that was refused has not been made.
				f.gives(int32(2*9))(polls.Load(), nil)
			}
			f.ok(f.client.CancelRun(f.ctx, "canceled", ""))
			f.fails(errorOf(shipment.Await(f.ctx, f.client, "canceled")), keelson.ErrCanceled)
			f.gives(int32(1))(refunds.Load(), nil)
			stop()
			serve(1)
			f.gives("delivered")(shipment.Await(f.ctx, f.client, "mended"))
			f.gives(int32(1))(refunds.Load(), nil)
		})
	}
}

func TestARunThatIsBlockedInABranchCompensatesAtACancel(t *testing.T) {
	t.Parallel()
	for name, isHeld := range map[string]bool{"alone": false, "beside a call": true} {
		t.Run(name, func(t *testing.T) {
			f, survey := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[int, int]("survey")
			var refunds atomic.Int32
			called := make(chan struct{})
			noteCall := sync.OnceFunc(func() { close(called) })
			remind := func(run *keelson.Run) error {
				if !isHeld {
					noteCall()
					return nil
				}
				return run.Call("remind", func(ctx context.Context, _ string) error { noteCall(); <-ctx.Done(); return ctx.Err() })
			}
			pollPastFailures := func(run *keelson.Run) error { // Their long names soon fill what a branch may use of the reserve.
				for size := 1_000_000; ; {
					_, err := keelson.Commit(run, strings.Repeat("poll ", 50), func(*keelson.Tx) ([]byte, error) { <-called; return make([]byte, size), nil })
					if errors.Is(err, keelson.ErrTooLarge) {
						size /= 2
					} else if err != nil {
						return err
					}
				}
			}
			worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
			survey.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				run.Compensate(func(run *keelson.Run) error {
					return run.Call("refund", func(context.Context, string) error { refunds.Add(1); return nil })
				})
				return 0, keelson.Parallel(run, "all", remind, pollPastFailures)
			})
			f.background(worker.Run)
			f.ok(errorOf(survey.Start(f.ctx, f.client, "r", 0)))
			info := f.endedOrBlocked("r")
			f.fails(info.Err, keelson.ErrTooLarge)
			f.gives(true)(info.EndedAt.IsZero(), nil)
			f.gives(int32(0))(refunds.Load(), nil)
			f.ok(f.client.CancelRun(f.ctx, "r", ""))
			f.fails(errorOf(survey.Await(f.ctx, f.client, "r")), keelson.ErrCanceled)
			f.gives(int32(1))(refunds.Load(), nil)
		})
	}
}

func TestTheAdviceToContinueAsNewIsReplayedBeforeCompensations(t *testing.T) {
	f, batch := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[int, int]("batch")
	var undos atomic.Int32
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	batch.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		run.Compensate(func(run *keelson.Run) error {
			return run.Call("undo", func(context.Context, string) error {
				if undos.Add(1) == 1 {
					panic("a bug, after which the run is replayed")
				}
				return nil
			})
		})
		for page := 1; !run.ShouldContinueAsNew(); page++ {
			if _, err := keelson.Call(run, "fetch", func(ctx context.Context, _ string) (_ []byte, err error) {
				if page == 4 {
					err = f.client.CancelRun(ctx, "r", "")
				}
				return make([]byte, 1_000_000), err
			}); err != nil {
				return 0, err
			}
		}
		return 0, batch.ContinueAsNew(0)
	})
	f.background(worker.Run)
	f.fails(errorOf(batch.Execute(f.ctx, f.client, "r", 0)), keelson.ErrCanceled)
	f.gives(int32(2))(undos.Load(), nil)
}

func TestParallelWaitsForSignalsThatOverrunTheHistoryFail(t *testing.T) {
	t.Parallel()
	const waits = 11 // Nine signals fit in the history, and two in the mailbox.
	for name, isHeld := range map[string]bool{"asleep": false, "beside a call": true} {
		t.Run(name, func(t *testing.T) {
			f, survey := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[int, int]("survey")
			var calls, refunds atomic.Int32
			scan := keelson.NewSignal[[]byte]("scan")
			wait := func(run *keelson.Run) error { return errorOf(scan.Wait(run, keelson.Forever)) }
			branches := append(slices.Repeat([]func(*keelson.Run) error{wait}, waits), func(run *keelson.Run) error {
				return run.Call("remind", func(ctx context.Context, _ string) error {
					if calls.Add(1) == 1 && isHeld {
						<-ctx.Done()
					}
					return nil
				})
			})
			worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
			survey.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				run.Compensate(func(run *keelson.Run) error {
					return run.Call("refund", func(context.Context, string) error { refunds.Add(1); return nil })
				})
				return 0, keelson.Parallel(run, "all", branches...)
			})
			f.background(worker.Run)
			f.ok(errorOf(survey.Start(f.ctx, f.client, "r", 0)))
			f.cluster.Await("all to wait", func() bool {
				info, _ := f.client.DescribeRun(f.ctx, "r")
				open := slices.DeleteFunc(info.OpenSteps, func(step keelson.OpenStep) bool { return step.Name == "remind" })
				return len(open) == waits && calls.Load() > 0
			})
			for range waits {
				f.ok(errorOf(scan.Send(f.ctx, f.client, "r", make([]byte, 1_000_000))))
			}
			f.fails(errorOf(survey.Await(f.ctx, f.client, "r")), keelson.ErrTooLarge)
			f.gives(int32(1))(refunds.Load(), nil)
		})
	}
}

func TestARefusalThatQuotesANameIsNotTakenForAFullHistory(t *testing.T) {
	f, booking := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[string, bool]("booking")
	worker := keelson.NewWorker(f.client)
	booking.Handle(worker, func(run *keelson.Run, show string) (soldOut bool, _ error) {
		err := run.Commit("reserve", func(tx *keelson.Tx) error {
			return errorOf(keelson.NewCounters("seats/").AddWithinTx(tx, show, -1, 0, 9))
		})
		return errors.Is(err, keelson.ErrOutOfBounds), nil
	})
	f.background(worker.Run)
	f.ok(errorOf(booking.Start(f.ctx, f.client, "r", "closed since the history is full")))
	f.ok(f.endedOrBlocked("r").Err)
	f.gives(true)(booking.Await(f.ctx, f.client, "r"))
}
