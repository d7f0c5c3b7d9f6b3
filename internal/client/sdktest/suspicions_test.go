package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

var goAhead = keelson.NewSignal[int]("ahead")

func TestAFailureOnAStaleReadAmongOver32MiBDoesNotCount(t *testing.T) {
	f, large := newFixture(t, inMemory), strings.Repeat("x", 1<<20)
	for i := range 36 {
		f.ok(asStored.Put(f.ctx, f.client, fmt.Sprint("{r}/", i), large))
	}
	seen := make(chan string, 100)
	code := func(tx *keelson.Tx) error {
		for i := range 36 {
			_, _ = asStored.GetTx(tx, fmt.Sprint("{r}/", i)) // A read that fails fails the Tx.
		}
		state, _ := asStored.GetTx(tx, "{r}/state")
		if seen <- state; state == "full" {
			_ = byRival(func() error { return asStored.Put(f.ctx, f.client, "{r}/state", "gone") })
		}
		return keelson.Permanent(errors.New(state))
	}
	f.ok(asStored.Put(f.ctx, f.client, "{r}/state", "full"))
	f.fails(f.client.Transact(f.ctx, code), keelson.ErrTooLarge)
	f.gives(2)(len(seen), nil)
	f.ok(asStored.Put(f.ctx, f.client, "{r}/state", "full"))
	f.serveCourier(0, func(run *keelson.Run, _ string) error { return run.Commit("look", code) })
	f.fails(errorOf(courier.Execute(f.ctx, f.client, "r", "")), keelson.ErrTooLarge)
	f.gives(true)(len(seen) >= 4, nil)
}

func TestARunThatWasPausedAfterItsWorkersDeathKeepsItsVersionsAnswer(t *testing.T) {
	f, began := newFixture(t, inMemory), make(chan bool, 100)
	doomed := f
	doomed.client, _ = f.slowClient()
	worker := keelson.NewWorker(doomed.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Commit("book", func(tx *keelson.Tx) error { began <- true; <-tx.Context().Done(); return tx.Context().Err() })
	})
	go func() { _ = worker.Run(f.ctx) }() // It ends with its client.
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	received(f, began)
	f.ok(doomed.client.Close())
	f.ok(f.client.PauseRun(f.ctx, "r", "deploy"))
	code := func(asks bool) func(*keelson.Run, string) error {
		return func(run *keelson.Run, _ string) (err error) {
			if !asks || run.VersionAtLeast(1) {
				err = run.Call("insure", func(context.Context, string) error { began <- false; return nil })
			}
			return errors.Join(err, run.Commit("book", func(*keelson.Tx) error { return nil }), errorOf(goAhead.Wait(run, time.Hour)))
		}
	}
	stop := f.serveCourier(1, code(false))
	f.ok(f.client.ResumeRun(f.ctx, "r"))
	for isOld := true; isOld; {
		isOld = received(f, began)
	}
	stop()
	f.serveCourier(1, code(true))
	f.ok(errorOf(goAhead.Send(f.ctx, f.client, "r", 1)))
	info := f.blockedOrEnded("r")
	f.gives(keelson.RunCompleted)(info.Status, info.Err)
}

func TestAnOrderlyStopPutsNoUnreadSignalInDoubt(t *testing.T) {
	f, began := newFixture(t, inMemory), make(chan bool, 100)
	const runs = 8
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", keelson.Parallel(run, "both", func(run *keelson.Run) (err error) {
			for i := 0; err == nil; i++ {
				if err = run.Commit("work", func(*keelson.Tx) error { time.Sleep(20 * time.Millisecond); return nil }); i == 1 {
					began <- true
				}
			}
			return err
		}, func(run *keelson.Run) error { return errorOf(goAhead.Wait(run, time.Hour)) })
	})
	stop := f.background(worker.Run)
	for i := range runs {
		f.ok(errorOf(courier.Start(f.ctx, f.client, fmt.Sprint(i), "")))
		received(f, began)
	}
	stop()
	for i := range runs {
		f.ok(errorOf(goAhead.Send(f.ctx, f.client, fmt.Sprint(i), 1)))
		f.cluster.Await("the run to be free", func() bool { info, _ := f.client.DescribeRun(f.ctx, fmt.Sprint(i)); return info.Worker == "" })
		f.ok(f.client.TerminateRun(f.ctx, fmt.Sprint(i), "enough"))
	}
	f.cluster.Await("the letters", func() bool { info, _ := keelson.Undelivered.Describe(f.ctx, f.client); return info.Dead == runs })
	for job, err := range keelson.Undelivered.DeadLetters(f.ctx, f.client) {
		f.ok(err)
		f.gives(keelson.UndeliveredUnread)(job.Undelivered.Reason, nil)
	}
}

// Each run has a race whose loser's child goes on, beside a branch of slow commits, and is paused and resumed meanwhile.
func TestNoStepRunsInTwoWorkersAtOnce(t *testing.T) {
	f := newFixture(t, inMemory)
	var active sync.Map
	var overlaps atomic.Int32
	code := func(run *keelson.Run, id string) error {
		if id == "" {
			return run.Call("work", func(context.Context, string) error { time.Sleep(200 * time.Millisecond); return nil })
		}
		return keelson.Parallel(run, "both", func(run *keelson.Run) error {
			return errorOf(keelson.Race(run, "race", func(run *keelson.Run) error {
				child, err := courier.StartChild(run, "start", id+"-child", "")
				if err != nil {
					return err
				}
				return errorOf(child.Wait(run))
			}, func(run *keelson.Run) error { return keelson.Sleep(run, "limit", 50*time.Millisecond) }))
		}, func(run *keelson.Run) (err error) {
			for i := 0; i < 10 && err == nil; i++ {
				err = run.Commit("slow", func(*keelson.Tx) error {
					if _, taken := active.LoadOrStore(id, true); taken {
						overlaps.Add(1)
					}
					defer active.Delete(id)
					time.Sleep(40 * time.Millisecond)
					return nil
				})
			}
			return err
		})
	}
	for range 3 {
		f.serveCourier(0, code)
	}
	for i := range 40 {
		f.ok(errorOf(courier.Start(f.ctx, f.client, fmt.Sprint(i), fmt.Sprint(i))))
	}
	for i := range 200 {
		_ = errors.Join(f.client.PauseRun(f.ctx, fmt.Sprint(i%20), ""), f.client.ResumeRun(f.ctx, fmt.Sprint(i%20)))
	}
	for i := range 40 {
		f.ok(errorOf(courier.Await(f.ctx, f.client, fmt.Sprint(i))))
	}
	f.gives(int32(0))(overlaps.Load(), nil)
}
