package sdktest_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

var (
	parcels = keelson.NewQueue[string]("parcels")
	courier = keelson.NewWorkflow[string, string]("courier")
	setOff  = keelson.NewSignal[string]("set off")
)

type parcel = keelson.Job[string]

// startCourier starts a run that pops a job in a step, and goes on at a signal. It returns once the job has been popped.
func (f fixture) startCourier(lease time.Duration, before, after func(*keelson.Run, parcel) error) {
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		popped, _ := keelson.Commit(run, "take", func(tx *keelson.Tx) (keelson.Pending[parcel], error) {
			return parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: lease})
		})
		job, err := popped.Get()
		if err != nil {
			return "", err
		}
		return "", errors.Join(before(run, job), errorOf(setOff.Wait(run, time.Hour)), after(run, job))
	})
	f.background(worker.Run)
	f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps", keelson.PushOptions{Route: "depot"})))
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.cluster.Await("the run to wait", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "r")
		return info.Status == keelson.RunWaiting
	})
}

func (f fixture) finishCourier() error {
	f.ok(errorOf(setOff.Send(f.ctx, f.client, "r", "")))
	return errorOf(courier.Await(f.ctx, f.client, "r"))
}

func leaveParcel(*keelson.Run, parcel) error { return nil }

func deliverParcel(run *keelson.Run, _ parcel) error {
	return run.Call("deliver", func(context.Context, string) error { return nil })
}

func TestNoCallBeginsForAPoppedJobThatAnotherConsumerHasHad(t *testing.T) {
	t.Parallel()
	for name, acked := range map[string]bool{"held": false, "acked": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, threePartitions)
			f.startCourier(time.Millisecond, leaveParcel, func(run *keelson.Run, _ parcel) error {
				err := run.Call("deliver", func(context.Context, string) error {
					t.Error("the call was made for a job that another consumer has")
					return nil
				})
				if err := run.Call("report", func(context.Context, string) error { return nil }); err != nil {
					t.Errorf("the run cannot report the loss: %v", err)
				}
				return err
			})
			job, err := parcels.Pop(f.ctx, f.client)
			f.ok(err)
			if acked {
				f.ok(job.Ack(f.ctx, f.client))
			}
			f.fails(f.finishCourier(), keelson.ErrLeaseLost)
		})
	}
}

func TestACallBeginsOnceThePoppedJobIsNoLongerTheRunsConcern(t *testing.T) {
	t.Parallel()
	for name, settle := range map[string]func(fixture, *keelson.Run, parcel) error{
		"acked in a step": func(_ fixture, run *keelson.Run, job parcel) error { return run.Commit("ack", job.AckTx) },
		"acked in an attempt that then fails": func(f fixture, run *keelson.Run, job parcel) error {
			return run.Call("ack", func(ctx context.Context, _ string) error {
				if job.Ack(ctx, f.client) == nil {
					return errors.New("the rest of the call has failed")
				}
				return nil
			}, keelson.StepOptions{FirstDelay: time.Second})
		},
		"acked in a call": func(f fixture, run *keelson.Run, job parcel) error {
			return run.Call("ack", func(ctx context.Context, _ string) error { return job.Ack(ctx, f.client) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			f.startCourier(time.Hour, func(run *keelson.Run, job parcel) error { return settle(f, run, job) }, deliverParcel)
			f.ok(f.finishCourier())
		})
	}
	t.Run("found lost by a step", func(t *testing.T) {
		f := newFixture(t, nodetest.Options{})
		f.startCourier(time.Millisecond, leaveParcel, func(run *keelson.Run, job parcel) error {
			if err := run.Commit("check", func(tx *keelson.Tx) error { return job.ExtendTx(tx, time.Hour) }); !errors.Is(err, keelson.ErrLeaseLost) {
				t.Errorf("the extension gave %v", err)
			}
			return deliverParcel(run, job)
		})
		f.ok(errorOf(parcels.Pop(f.ctx, f.client)))
		f.ok(f.finishCourier())
	})
}

func TestAPoppedJobsLeaseIsKeptDuringACall(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	const lease = 2 * time.Second
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		for {
			popped, _ := keelson.Commit(run, "take", func(tx *keelson.Tx) (keelson.Pending[parcel], error) {
				return parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: lease})
			})
			job, err := popped.Get()
			if err == nil && run.Call("deliver", func(context.Context, string) error { time.Sleep(lease); return nil }) == nil {
				return "", run.Commit("ack", job.AckTx)
			}
			if err := keelson.Sleep(run, "a slow machine has lost the lease before the call", time.Second); err != nil {
				return "", err
			}
		}
	})
	f.background(worker.Run)
	f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps", keelson.PushOptions{Route: "depot"})))
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.ok(errorOf(courier.Await(f.ctx, f.client, "r")))
}

func TestABranchMayAckAPoppedJobBeforeItsSiblingsCall(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.startCourier(time.Hour, leaveParcel, func(run *keelson.Run, job parcel) error {
		return keelson.Parallel(run, "both", func(run *keelson.Run) error { return run.Commit("ack", job.AckTx) }, func(run *keelson.Run) error {
			return errors.Join(errorOf(setOff.Wait(run, time.Hour)), deliverParcel(run, job))
		})
	})
	f.ok(errorOf(setOff.Send(f.ctx, f.client, "r", "")))
	f.cluster.Await("the ack", func() bool {
		info, err := parcels.Describe(f.ctx, f.client)
		return err == nil && info.Leased == 0
	})
	f.ok(f.finishCourier())
}

func TestNoBranchBeginsACallForAJobThatWasLostBeforeTheParallelStep(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.startCourier(time.Millisecond, leaveParcel, func(run *keelson.Run, job parcel) error {
		isRefused := func(run *keelson.Run) error {
			if err := deliverParcel(run, job); !errors.Is(err, keelson.ErrLeaseLost) {
				t.Errorf("the call gave %v", err)
			}
			return nil
		}
		return keelson.Parallel(run, "both", isRefused, func(run *keelson.Run) error {
			return errors.Join(errorOf(setOff.Wait(run, time.Hour)), isRefused(run))
		})
	})
	f.ok(errorOf(parcels.Pop(f.ctx, f.client)))
	f.ok(errorOf(setOff.Send(f.ctx, f.client, "r", "")))
	f.cluster.Await("the second branch to wait", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "r")
		return info.Status == keelson.RunWaiting
	})
	f.ok(f.finishCourier())
}

// The observer stands for any wait between a call's opening and its code, such as that for a busy worker's processors.
func TestNoCallBeginsForAJobThatWasLostWhileItWaitedToBegin(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	leases := make(chan parcel, 1)
	lose := sync.OnceFunc(func() {
		if err := (<-leases).Ack(f.ctx, f.client); err != nil {
			t.Error(err)
		}
		time.Sleep(api.DefaultJobLease/3 + time.Millisecond) // For so long, an extension is trusted.
	})
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
		if e.Name == "deliver" && e.Phase == keelson.StepStarting {
			lose()
		}
	}})
	var popped sync.Once
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		pending, _ := keelson.Commit(run, "take", func(tx *keelson.Tx) (keelson.Pending[parcel], error) {
			return parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: time.Hour})
		})
		job, _ := pending.Get()
		popped.Do(func() { leases <- job })
		return "", deliverParcel(run, job)
	})
	f.background(worker.Run)
	f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps", keelson.PushOptions{Route: "depot"})))
	f.fails(errorOf(courier.Execute(f.ctx, f.client, "r", "")), keelson.ErrLeaseLost)
}
