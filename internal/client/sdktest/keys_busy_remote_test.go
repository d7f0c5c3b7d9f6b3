package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

const busyTruck = "{busy}"

var busyLoads = keelson.NewKeys[int]("loads/")

// newBusyFixture keeps busyTruck busy until the test ends. It gives the id for a run in the same partition, or elsewhere.
func newBusyFixture(t *testing.T, elsewhere bool) (f fixture, id string) {
	f = newFixture(t, nodetest.Options{Partitions: 2, Configure: nodetest.InMemory})
	owner := func(route string) uint32 { return f.cluster.Layout.Owner(api.NameSlot(api.DefaultNamespace, route)).Id }
	id = "{first-0}"
	for i := 1; (owner(id) != owner(busyTruck)) != elsewhere; i++ {
		id = fmt.Sprintf("{first-%d}", i)
	}
	f.keepBusy(busyTruck, func(*keelson.Tx) error { return nil })
	return f, id
}

// keepBusy has the transactions of another client swap a key without rest. Each does something else first.
func (f fixture) keepBusy(key string, first func(*keelson.Tx) error) {
	f.ok(busyLoads.Put(f.ctx, f.client, key, 0))
	var swaps atomic.Int64
	rivals := f.in("").client
	for range 4 {
		f.background(func(ctx context.Context) error {
			for ; ctx.Err() == nil; swaps.Add(1) {
				_ = rivals.Transact(ctx, func(tx *keelson.Tx) error {
					if err := first(tx); err != nil {
						return err
					}
					load, err := busyLoads.GetTx(tx, key)
					if err != nil {
						return err
					}
					time.Sleep(time.Millisecond)
					return busyLoads.PutTx(tx, key, load+1)
				})
			}
			return nil
		})
	}
	f.cluster.Await("the truck to be busy", func() bool { return swaps.Load() > 100 })
}

// A booking's second leg reads a busy truck, and returns an ordinary error. After its MaxAttempts it must fail, and the run
// must give back its first leg, whichever partition has the truck.
func TestAFailedAttemptOnABusyKeyCountsWhicheverPartitionHasTheKey(t *testing.T) {
	for name, elsewhere := range map[string]bool{"at home": false, "in another partition": true} {
		t.Run(name, func(t *testing.T) {
			f, id := newBusyFixture(t, elsewhere)
			loads, booking := busyLoads, keelson.NewWorkflow[int, int]("booking")
			const truck = busyTruck
			var executions atomic.Int32
			worker := keelson.NewWorker(f.client)
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				if err := run.Commit("first leg", func(tx *keelson.Tx) error { return loads.PutTx(tx, id, 1) }); err != nil {
					return 0, err
				}
				run.Compensate(func(run *keelson.Run) error {
					return run.Commit("give back", func(tx *keelson.Tx) error { return loads.PutTx(tx, id, 0) })
				})
				return 0, run.Commit("second leg", func(tx *keelson.Tx) error {
					executions.Add(1)
					if _, err := loads.GetTx(tx, truck); err != nil {
						return err
					}
					time.Sleep(30 * time.Millisecond) // It tries to plan the load.
					return errors.New("no room")
				}, keelson.StepOptions{MaxAttempts: 3, FirstDelay: time.Millisecond})
			})
			f.background(worker.Run)

			ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
			defer cancel()
			if _, err := booking.Execute(ctx, f.client, id, 0); ctx.Err() != nil {
				info, _ := f.client.DescribeRun(f.ctx, id)
				t.Fatalf("the step's code has run %d times, and the run is %s, with the open steps %+v", executions.Load(), info.Status, info.OpenSteps)
			} else if err == nil {
				t.Fatal("the run has completed")
			}
			f.gives(0)(loads.Get(f.ctx, f.client, id))
		})
	}
}

func TestAStepOverALimitFailsThoughItsDataIsInAnotherPartition(t *testing.T) {
	f := newFixture(t, nodetest.Options{Partitions: 2, Configure: nodetest.InMemory})
	owner := func(route string) uint32 { return f.cluster.Layout.Owner(api.NameSlot(api.DefaultNamespace, route)).Id }
	const site = "{site}"
	id := "{home-0}"
	for i := 1; owner(id) == owner(site); i++ {
		id = fmt.Sprintf("{home-%d}", i)
	}
	files, upload := keelson.NewKeys[[]byte]("files/"), keelson.NewWorkflow[int, int]("upload")
	var executions atomic.Int32
	worker := keelson.NewWorker(f.client)
	upload.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("store", func(tx *keelson.Tx) error {
			if executions.Add(1) > 3 {
				return keelson.Permanent(errors.New("the step goes round and round"))
			}
			return files.PutTx(tx, site, make([]byte, api.MaxValueBytes+1))
		})
	})
	f.background(worker.Run)
	f.fails(errorOf(upload.Execute(f.ctx, f.client, id, 0)), keelson.ErrTooLarge)
}

// A mistake counts only once the reads behind it are confirmed, and on a key that stays busy that takes a turn.
func TestAMistakeAfterTheReadOfABusyKeyIsReported(t *testing.T) {
	files := keelson.NewKeys[[]byte]("files/")
	for name, mistake := range map[string]struct {
		make func(*keelson.Tx) error
		want error
	}{
		"a panic": {func(*keelson.Tx) error { panic("no such load") }, keelson.ErrPanic},
		"a large value": {
			func(tx *keelson.Tx) error { return files.PutTx(tx, busyTruck, make([]byte, api.MaxValueBytes+1)) }, keelson.ErrTooLarge,
		},
	} {
		plan := func(tx *keelson.Tx) error {
			if _, err := busyLoads.GetTx(tx, busyTruck); err != nil {
				return err
			}
			time.Sleep(30 * time.Millisecond) // It tries to plan the load.
			return mistake.make(tx)
		}
		for where, elsewhere := range map[string]bool{"at home": false, "in another partition": true} {
			t.Run(name+" "+where, func(t *testing.T) {
				f, id := newBusyFixture(t, elsewhere)
				booking := keelson.NewWorkflow[int, int]("booking")
				worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
				booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return 0, run.Commit("plan", plan) })
				f.background(worker.Run)
				f.ok(errorOf(booking.Start(f.ctx, f.client, id, 0)))
				f.fails(f.endedOrBlocked(id).Err, mistake.want)
			})
		}
		if name == "a large value" {
			t.Run(name+" in a transaction", func(t *testing.T) {
				f, _ := newBusyFixture(t, false)
				f.fails(f.client.Transact(f.ctx, plan), mistake.want)
			})
		}
	}
}

// The sleep leaves no chance to an attempt that has no turn.
func TestAStepOnABusyKeyElsewhereEndsWithoutLuck(t *testing.T) {
	stock := keelson.NewCounters("stock/")
	for name, step := range map[string]struct {
		then func(*keelson.Tx) error
		want error
	}{
		"a look at another key's version": {func(tx *keelson.Tx) error { return errorOf(stock.LookupTx(tx, busyTruck)) }, nil},
		"a bound at the site": {func(tx *keelson.Tx) error {
			return errors.Join(busyLoads.PutTx(tx, busyTruck, 0), errorOf(stock.AddWithinTx(tx, busyTruck, -1, 0, 9)))
		}, keelson.ErrOutOfBounds},
		"a second route": {func(tx *keelson.Tx) error {
			_, _ = stock.GetTx(tx, "{other}")
			return busyLoads.PutTx(tx, busyTruck, 0)
		}, keelson.ErrPanic},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newBusyFixture(t, true)
			booking := keelson.NewWorkflow[int, int]("booking")
			worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				return 0, run.Commit("plan", func(tx *keelson.Tx) error {
					if _, err := busyLoads.GetTx(tx, busyTruck); err != nil {
						return err
					}
					time.Sleep(30 * time.Millisecond) // It tries to plan the load.
					return step.then(tx)
				})
			})
			f.background(worker.Run)
			f.ok(errorOf(booking.Start(f.ctx, f.client, id, 0)))
			if err := f.endedOrBlocked(id).Err; !errors.Is(err, step.want) {
				t.Errorf("the run has %v, and should have %v", err, step.want)
			}
		})
	}
}

func TestALookupOfAQuietKeyLeavesTheBusyOneItsTurn(t *testing.T) {
	f, _ := newBusyFixture(t, false)
	attempts := 0
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		if attempts++; attempts > 20 {
			t.Fatal("the transaction starves")
		}
		_, quiet := keelson.NewCounters("stock/").LookupTx(tx, busyTruck)
		load, err := busyLoads.GetTx(tx, busyTruck)
		time.Sleep(30 * time.Millisecond) // That leaves no chance to an attempt without a turn.
		return errors.Join(quiet, err, busyLoads.PutTx(tx, busyTruck, load+1))
	}))
}

// slowSwap adds one to each of some keys, so slowly that an attempt needs a turn on all that are busy.
func slowSwap(keys ...string) func(*keelson.Tx) error {
	attempts := 0
	return func(tx *keelson.Tx) error {
		if attempts++; attempts > 20 {
			return keelson.Permanent(errors.New("the function starves"))
		}
		for _, key := range keys {
			load, err := busyLoads.GetTx(tx, key)
			if err := errors.Join(err, busyLoads.PutTx(tx, key, load+1)); err != nil {
				return err
			}
		}
		time.Sleep(30 * time.Millisecond)
		return nil
	}
}

func TestAFunctionEndsOnKeysThatOthersKeepBusySeparately(t *testing.T) {
	const trailer, driver = busyTruck + "/trailer", busyTruck + "/driver"
	for name, elsewhere := range map[string]bool{"at home": false, "in another partition": true} {
		t.Run(name, func(t *testing.T) {
			f, id := newBusyFixture(t, elsewhere)
			for _, key := range []string{trailer, driver} {
				f.keepBusy(key, func(*keelson.Tx) error { return nil })
			}
			booking, worker := keelson.NewWorkflow[int, int]("booking"), keelson.NewWorker(f.client)
			plan := slowSwap(busyTruck, trailer, driver)
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return 0, run.Commit("plan", plan) })
			f.background(worker.Run)
			f.ok(errorOf(booking.Start(f.ctx, f.client, id, 0)))
			f.ok(f.client.Transact(f.ctx, slowSwap(trailer, busyTruck)))
			f.ok(errorOf(booking.Await(f.ctx, f.client, id)))
		})
	}
}

// TransactOnce begins in this way too.
func TestRivalsThatFirstFindAKeyAbsentStillTakeTurns(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	f.keepBusy(busyTruck, func(tx *keelson.Tx) error {
		if _, err := busyLoads.GetTx(tx, busyTruck+"/closed"); !errors.Is(err, keelson.ErrNotFound) {
			return err
		}
		return nil
	})
	f.ok(f.client.Transact(f.ctx, slowSwap(busyTruck)))
}

func TestRivalsThatFirstReadAnotherKeyStillTakeTurns(t *testing.T) {
	t.Parallel()
	const tariff = busyTruck + "/tariff"
	for name, busy := range map[string]bool{"a quiet one": false, "a busy one": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
			f.ok(busyLoads.Put(f.ctx, f.client, tariff, 0))
			if busy {
				f.keepBusy(tariff, func(*keelson.Tx) error { return nil })
			}
			f.keepBusy(busyTruck, func(tx *keelson.Tx) error { return errorOf(busyLoads.GetTx(tx, tariff)) })
			f.ok(f.client.Transact(f.ctx, slowSwap(busyTruck)))
		})
	}
}
