package sdktest_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

var inMemory = nodetest.Options{Configure: nodetest.InMemory}

// serveCourier has a quiet worker run some code, and cuts its calls short when it is stopped.
func (f fixture) serveCourier(version uint32, code func(*keelson.Run, string) error) (stop func()) {
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler), StopTimeout: -1, MaxCalls: 2})
	courier.Handle(worker, func(run *keelson.Run, in string) (string, error) { return "", code(run, in) }, keelson.HandleOptions{Version: version})
	return f.background(worker.Run)
}

// hang is a call that tells of its beginning, and ends only with its context.
func hang(run *keelson.Run, name string, began chan<- bool) error {
	return run.Call(name, func(ctx context.Context, _ string) error {
		select {
		case began <- true:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return ctx.Err()
	})
}

func takeParcel(run *keelson.Run, lease time.Duration) error {
	return run.Commit("take", func(tx *keelson.Tx) error {
		return errorOf(parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: lease}))
	})
}

func TestACallUnderWayThatIsRenamedWithoutAVersionBlocksItsRun(t *testing.T) {
	f, began := newFixture(t, inMemory), make(chan bool)
	stop := f.serveCourier(0, func(run *keelson.Run, _ string) error { return hang(run, "carry", began) })
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	received(f, began)
	stop()
	f.serveCourier(0, func(run *keelson.Run, _ string) error { return deliverParcel(run, parcel{}) })
	f.fails(f.blockedOrEnded("r").Err, keelson.ErrMismatch)
}

func TestAPlainWaitDoesNotTakeTheTimeOutOfASelect(t *testing.T) {
	f, began := newFixture(t, inMemory), make(chan bool)
	stop := f.serveCourier(0, func(run *keelson.Run, _ string) error {
		other := keelson.NewSignal[string]("other").Case(func(string) error { return nil })
		return errors.Join(keelson.Select(run, "set off", other, keelson.After(0, func() error { return nil })), hang(run, "deliver", began))
	})
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	received(f, began)
	stop()
	f.serveCourier(0, func(run *keelson.Run, _ string) error {
		return errors.Join(errorOf(setOff.Wait(run, time.Hour)), deliverParcel(run, parcel{}))
	})
	f.fails(f.blockedOrEnded("r").Err, keelson.ErrMismatch)
}

func TestARunTakesTheNewPathOnceItIsPastTheCallInWhichItsOldWorkerWasLost(t *testing.T) {
	f, began := newFixture(t, inMemory), make(chan bool)
	stop := f.serveCourier(0, func(run *keelson.Run, _ string) error { return hang(run, "deliver", began) })
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	received(f, began)
	stop()
	f.serveCourier(1, func(run *keelson.Run, _ string) error {
		if err := deliverParcel(run, parcel{}); err != nil || run.VersionAtLeast(1) {
			return err
		}
		return errors.New("the run is on the old path")
	})
	f.ok(errorOf(courier.Await(f.ctx, f.client, "r")))
}

func TestARunThatFailsAsItContinuesAsNewKeepsTheAdviceAtAReplay(t *testing.T) {
	f := newFixture(t, inMemory)
	var refunds atomic.Int32
	f.serveCourier(0, func(run *keelson.Run, in string) error {
		if in == "child" {
			return errorOf(setOff.Wait(run, keelson.Forever))
		}
		_, _ = courier.StartChild(run, "hold", "child", "child")
		run.Compensate(func(run *keelson.Run) error {
			return keelson.Parallel(run, "undo", func(run *keelson.Run) error {
				return run.Call("refund", func(context.Context, string) error {
					if refunds.Add(1) == 1 {
						panic("a bug, after which the run is replayed")
					}
					return nil
				})
			})
		})
		for page := 0; !run.ShouldContinueAsNew(); page++ {
			if page == 4 {
				return nil
			}
			_, _ = keelson.Commit(run, "fetch", func(*keelson.Tx) ([]byte, error) { return make([]byte, 1_000_000), nil })
		}
		return courier.ContinueAsNew(strings.Repeat("x", 2<<20))
	})
	f.fails(errorOf(courier.Execute(f.ctx, f.client, "r", "")), keelson.ErrTooLarge)
	f.gives(true)(refunds.Load() > 1, nil)
}

func TestTheAdviceToContinueAsNewCountsAllThatIsStoredOfPoppedJobs(t *testing.T) {
	f := newFixture(t, inMemory)
	const jobs = 40
	for range jobs {
		f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps", keelson.PushOptions{Route: "depot", MaxAttempts: 1000})))
	}
	f.serveCourier(0, func(run *keelson.Run, in string) (err error) {
		for in == "" && err == nil {
			if run.ShouldContinueAsNew() {
				return courier.ContinueAsNew("advised")
			}
			popped, _ := keelson.Commit(run, "take", func(tx *keelson.Tx) (popped [jobs]keelson.Pending[parcel], _ error) {
				for i := range popped {
					popped[i], _ = parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: time.Hour})
				}
				return popped, nil
			})
			err = run.Commit("put back", func(tx *keelson.Tx) (err error) {
				for _, pending := range popped {
					job, _ := pending.Get()
					err = errors.Join(err, job.ReleaseAfterTx(tx, errors.New(strings.Repeat("x", 4000)), 0))
				}
				return err
			})
		}
		return err
	})
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.ok(f.blockedOrEnded("r").Err)
}

func TestNoFirstCallBeginsForALostJobWhateverCameBetween(t *testing.T) {
	t.Parallel()
	take := func(run *keelson.Run) error { return takeParcel(run, time.Millisecond) }
	for name, before := range map[string]func(*keelson.Run) error{
		"a join": func(run *keelson.Run) error { return keelson.Parallel(run, "all", take) },
		"a refusal": func(run *keelson.Run) error {
			return errors.Join(take(run), run.Commit("load", func(tx *keelson.Tx) error {
				return errorOf(keelson.NewCounters("").AddWithinTx(tx, "room", -1, 0, 9))
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, inMemory)
			f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps", keelson.PushOptions{Route: "depot"})))
			var taken atomic.Bool
			f.serveCourier(0, func(run *keelson.Run, _ string) error {
				_ = before(run)
				taken.Store(true)
				return errors.Join(errorOf(setOff.Wait(run, time.Hour)), deliverParcel(run, parcel{}))
			})
			f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
			f.cluster.Await("the pop", taken.Load)
			f.ok(errorOf(parcels.Pop(f.ctx, f.client)))
			f.fails(f.finishCourier(), keelson.ErrLeaseLost)
		})
	}
}

func TestNoBranchTakesANewStepWhileAnotherMayYetFailToMatch(t *testing.T) {
	f := newFixture(t, inMemory)
	var booked atomic.Bool
	code := func(afterQuote func()) func(*keelson.Run, string) error {
		return func(run *keelson.Run, _ string) error {
			return keelson.Parallel(run, "both", func(run *keelson.Run) error {
				return errors.Join(errorOf(setOff.Wait(run, time.Hour)), run.Commit("book", func(*keelson.Tx) error { booked.Store(true); return nil }))
			}, func(run *keelson.Run) error {
				run.Now()
				afterQuote()
				return nil
			})
		}
	}
	stop := f.serveCourier(0, code(func() {}))
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	var history *keelson.History
	f.cluster.Await("the quote and the wait", func() bool {
		history, _ = f.client.RunHistory(f.ctx, "r")
		return history != nil && len(history.Steps) == 1 && len(history.Run.OpenSteps) == 1
	})
	stop()
	misfit := code(func() {
		time.Sleep(100 * time.Millisecond)
		panic("the quote does not fit")
	})
	checker := keelson.NewWorker(f.client)
	courier.Handle(checker, func(run *keelson.Run, in string) (string, error) { return "", misfit(run, in) })
	f.gives(true)(checker.Replay(history) != nil, nil)

	f.ok(errorOf(setOff.Send(f.ctx, f.client, "r", "")))
	f.serveCourier(0, misfit)
	f.fails(f.blockedOrEnded("r").Err, keelson.ErrPanic)
	f.gives(false)(booked.Load(), nil)
}

func TestNoLaterCallBeginsForAJobThatAnotherConsumerHasHadMeanwhile(t *testing.T) {
	f := newFixture(t, inMemory)
	var id atomic.Pointer[string]
	f.startCourier(time.Hour, func(run *keelson.Run, job parcel) error {
		id.Store(&job.ID)
		return run.Call("quote", func(context.Context, string) error { return nil })
	}, deliverParcel)
	admin, err := driver.Connect(f.ctx, driver.Options{Addrs: f.cluster.Addrs})
	f.ok(err)
	defer admin.Close()
	end := &api.Effect_EndLease{EndLease: &api.EndLease{Queue: "parcels", JobId: *id.Load()}}
	f.ok(errorOf(admin.Do(f.ctx, &api.Command{Effects: []*api.Effect{{Kind: end}}})))
	job, err := parcels.Pop(f.ctx, f.client)
	f.ok(errors.Join(err, job.Ack(f.ctx, f.client)))
	f.fails(f.finishCourier(), keelson.ErrLeaseLost)
}
