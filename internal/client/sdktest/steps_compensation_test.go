package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The bank has made the refund, and its answer is slow. An operator pauses the run that seems stuck, and forks it from after
// the charge, to try the shipping again.
func TestAForkRepeatsNoCompensationThatWasUnderWay(t *testing.T) {
	for name, shipsInTheFork := range map[string]bool{"the fork fails too": false, "the fork succeeds": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			var (
				refunds   sync.Map // by idempotency key, as the bank has them
				refunding = make(chan struct{}, 10)
				forked    atomic.Bool
			)
			order, worker := keelson.NewWorkflow[string, string]("order"), keelson.NewWorker(f.client)
			order.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
				run.Compensate(func(run *keelson.Run) error {
					return run.Call("refund", func(ctx context.Context, key string) error {
						refunds.Store(key, true)
						refunding <- struct{}{}
						if !forked.Load() {
							<-ctx.Done()
						}
						return ctx.Err()
					})
				})
				if err := run.Call("charge", func(context.Context, string) error { return nil }); err != nil {
					return "", err
				}
				return "shipped", run.Call("ship", func(context.Context, string) error {
					if forked.Load() && shipsInTheFork {
						return nil
					}
					return keelson.Permanent(errors.New("no truck"))
				})
			})
			f.background(worker.Run)
			f.ok(errorOf(order.Start(f.ctx, f.client, "{order}/first", "")))
			received(f, refunding)
			f.ok(f.client.PauseRun(f.ctx, "{order}/first", "it hangs"))
			forked.Store(true)
			if err := f.client.ForkRun(f.ctx, "{order}/first", "{order}/second", 1); err != nil {
				f.fails(err, keelson.ErrWrongStatus) // as for any run that has begun to compensate
				return
			}
			result, err := order.Await(f.ctx, f.client, "{order}/second")
			keys := 0
			for range refunds.Range {
				keys++
			}
			if keys > 1 || err == nil {
				t.Errorf("one charge has had %d refunds with different keys, and the fork has ended with %q, %v", keys, result, err)
			}
		})
	}
}

// Old and new workers run side by side. A new one begins a Parallel, an old one is stopped in the middle of a
// call in it, and a new one goes on. Version 1 renames the call, behind its version, as the guide says to.
func TestACallUnderWayInABranchKeepsItsKeyWhenANewerWorkerBeganTheParallel(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	booking := keelson.NewWorkflow[string, string]("booking")
	accepted, delivered := keelson.NewSignal[string]("accepted"), keelson.NewSignal[string]("delivered")
	var mu sync.Mutex
	charges := map[string]string{} // by idempotency key
	charging := make(chan struct{}, 100)

	serve := func(version uint32) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{StopTimeout: time.Second})
		booking.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
			err := keelson.Parallel(run, "legs", func(run *keelson.Run) error {
				if _, err := accepted.Wait(run, time.Hour); err != nil {
					return err
				}
				name := "charge"
				if version >= 1 && run.VersionAtLeast(1) {
					name = "charge with tax"
				}
				return run.Call(name, func(ctx context.Context, key string) error {
					mu.Lock()
					charges[key] = fmt.Sprintf("%q by version %d", name, version)
					mu.Unlock()
					charging <- struct{}{}
					if version == 0 {
						<-ctx.Done() // The bank has the money, and its answer is still on its way.
					}
					return ctx.Err()
				})
			})
			if err != nil {
				return "", err
			}
			return delivered.Wait(run, time.Hour)
		}, keelson.HandleOptions{Version: version})
		return f.background(worker.Run)
	}
	until := func(what string, holds func(keelson.RunInfo) bool) (info keelson.RunInfo) {
		f.cluster.Await(what, func() bool {
			info, _ = f.client.DescribeRun(f.ctx, "b")
			return holds(info) || info.Err != nil
		})
		return info
	}
	waitsFor := func(signal string) func(keelson.RunInfo) bool {
		return func(info keelson.RunInfo) bool {
			return info.Status == keelson.RunWaiting && len(info.OpenSteps) == 1 && info.OpenSteps[0].Signal == signal
		}
	}

	stop := serve(1)
	f.ok(errorOf(booking.Start(f.ctx, f.client, "b", "")))
	until("the first wait", waitsFor("accepted"))
	stop()

	stop = serve(0)
	f.ok(errorOf(accepted.Send(f.ctx, f.client, "b", "")))
	received(f, charging)
	stop()

	serve(1)
	until("the second wait", waitsFor("delivered"))
	mu.Lock()
	if len(charges) != 1 {
		t.Errorf("the booking was charged under %d keys: %v", len(charges), charges)
	}
	mu.Unlock()
	f.ok(errorOf(delivered.Send(f.ctx, f.client, "b", "")))
	if info := until("the end", func(info keelson.RunInfo) bool { return info.Status == keelson.RunCompleted }); info.Err != nil {
		t.Errorf("the newest code cannot go on with its own history: %v", info.Err)
	}
}

// Two nested Parallels do not fit side by side. The one that had the room at first has begun a call, and comes second at the replay.
func TestANestedParallelThatHasBegunACallIsNotRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	shipping := keelson.NewWorkflow[string, string]("shipping")
	charging, charged := make(chan struct{}, 10), make(chan error, 10)
	wide := func(run *keelson.Run, name string, first func(*keelson.Run) error) error {
		idle := slices.Repeat([]func(*keelson.Run) error{func(*keelson.Run) error { return nil }}, api.MaxBranches/2)
		return keelson.Parallel(run, name, append(idle, first)...)
	}
	serve := func(lost bool) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{StopTimeout: time.Second})
		shipping.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
			return "", keelson.Parallel(run, "both", func(run *keelson.Run) error {
				if !lost {
					time.Sleep(200 * time.Millisecond) // The other branch gets ahead, if it can.
				}
				charged <- wide(run, "charges", func(run *keelson.Run) error {
					return run.Call("charge", func(ctx context.Context, _ string) error {
						if lost {
							charging <- struct{}{}
							<-ctx.Done()
						}
						return ctx.Err()
					})
				})
				return nil
			}, func(run *keelson.Run) error {
				if lost {
					return nil // It has not come to its first step yet.
				}
				return wide(run, "naps", func(run *keelson.Run) error { return keelson.Sleep(run, "nap", time.Hour) })
			})
		})
		return f.background(worker.Run)
	}

	stop := serve(true)
	f.ok(errorOf(shipping.Start(f.ctx, f.client, "s", "")))
	received(f, charging)
	stop()
	serve(false)
	f.ok(received(f, charged))
}

// A newer worker is lost in a call of a branch, before the wait that follows it.
func TestAfterARollbackASignalThatTheNewerWorkerCannotHaveSeenIsSetAside(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	load, offer := keelson.NewWorkflow[string, int]("load"), keelson.NewSignal[int]("offer")
	posting := make(chan struct{}, 100)
	serve := func(version uint32) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{StopTimeout: time.Second})
		load.Handle(worker, func(run *keelson.Run, _ string) (price int, err error) {
			err = keelson.Parallel(run, "both", func(run *keelson.Run) error {
				err := run.Call("post", func(ctx context.Context, _ string) error {
					if posting <- struct{}{}; version == 1 {
						<-ctx.Done()
					}
					return ctx.Err()
				})
				if err == nil {
					price, err = offer.Wait(run, time.Hour)
				}
				return err
			})
			return price, err
		}, keelson.HandleOptions{Version: version})
		return f.background(worker.Run)
	}
	stop := serve(1)
	f.ok(errorOf(load.Start(f.ctx, f.client, "l", "")))
	received(f, posting)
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

// A newer worker is lost while a wait is open, and a signal ends that wait before the next claim.
func TestAfterARollbackASignalForAWaitThatWasOpenIsSetAside(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	load, offer := keelson.NewWorkflow[string, int]("load"), keelson.NewSignal[int]("offer")
	posting := make(chan struct{}, 100)
	serve := func(version uint32) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{StopTimeout: time.Second})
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
