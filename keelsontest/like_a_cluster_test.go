package keelsontest_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestAwaitKeepsToTheRunThatItFinds(t *testing.T) {
	t.Parallel()
	env, order := keelsontest.New(t), keelson.NewSignal[string]("order")
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		text, _ := order.Wait(run, time.Hour)
		return text, keelson.Sleep(run, "rest", time.Hour)
	})
	for _, text := range []string{"one", "two"} {
		check(t, errorOf(order.Send(t.Context(), env.Client, "r", text, keelson.SignalOptions{Start: flow.NewRun("")})))
	}
	got, err := flow.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "result", got, "one")
}

func TestReplayFindsCodeThatDropsAPartOfAContinuedRunsInput(t *testing.T) {
	t.Parallel()
	type wide struct{ N, Old int }
	type narrow struct{ N int }
	env, old := keelsontest.New(t), keelson.NewWorkflow[wide, string]("w")
	old.Handle(env.Worker, func(run *keelson.Run, in wide) (string, error) {
		if in.N == 0 {
			return "", old.ContinueAsNew(wide{1, 1})
		}
		return "", keelson.Sleep(run, "rest", time.Hour)
	})
	check(t, errorOf(old.Start(t.Context(), env.Client, "r", wide{})))
	env.Sleep(0)
	history, err := env.Client.RunHistory(t.Context(), "r")
	check(t, err)
	replay := func(version uint32) error {
		worker := keelson.NewWorker(nil)
		keelson.NewWorkflow[narrow, string]("w").Handle(worker, func(run *keelson.Run, _ narrow) (string, error) {
			return "", keelson.Sleep(run, "rest", time.Hour)
		}, keelson.HandleOptions{Version: version})
		return worker.Replay(history)
	}
	if err := replay(0); !strings.Contains(fmt.Sprint(err), "would drop input.Old") {
		t.Errorf("got %v", err)
	}
	check(t, replay(1))
}

func TestADelayedJobStartsBeforeALaterTimeOut(t *testing.T) {
	t.Parallel()
	env, jobs, reminder := keelsontest.New(t), keelson.NewQueue[string]("reminders"), keelson.NewSignal[string]("reminder")
	keelson.NewWorkflow[string, string]("remind").HandleQueue(env.Worker, jobs, func(run *keelson.Run, id string) (string, error) {
		return "", run.Commit("send", func(tx *keelson.Tx) error { return errorOf(reminder.SendTx(tx.Outbox(), id, "hi")) })
	})
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		err := run.Commit("plan", func(tx *keelson.Tx) error {
			return errorOf(jobs.PushTx(tx, run.ID(), keelson.PushOptions{Delay: 30 * 24 * time.Hour}))
		})
		if err != nil {
			return "", err
		}
		return reminder.Wait(run, 30*24*time.Hour+time.Minute)
	})
	if got, err := flow.Execute(t.Context(), env.Client, "order", ""); got != "hi" {
		t.Errorf("the wait ended with %q, %v", got, err)
	}
}

// A lease counts real time, so its end moves on with each skip of the clock.
func TestALeaseDoesNotHoldUpTheSkipToADelayedJob(t *testing.T) {
	t.Parallel()
	env, jobs, other := keelsontest.New(t), keelson.NewQueue[string]("jobs"), keelson.NewQueue[string]("other")
	flow.HandleQueue(env.Worker, jobs, func(*keelson.Run, string) (string, error) { return "", nil })
	check(t, errorOf(other.Push(t.Context(), env.Client, "held")))
	check(t, errorOf(other.Pop(t.Context(), env.Client, keelson.PopOptions{Lease: time.Minute})))
	const decade = 10 * 365 * 24 * time.Hour
	check(t, errorOf(jobs.Push(t.Context(), env.Client, "", keelson.PushOptions{Delay: decade, RunID: "late"})))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // With a skip for each lease it would take hours.
	defer cancel()
	if _, err := flow.Await(ctx, env.Client, "late"); err != nil {
		t.Errorf("the clock has come only to %v: %v", env.Now(), err)
	}
}
