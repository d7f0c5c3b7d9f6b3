package keelsontest_test

import (
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

var amount = keelson.NewSignal[int]("amount")

func TestASignalThatDoesNotDecodeLeavesTheDeadlineAsItWas(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx, began := t.Context(), env.Now()
		flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
			if _, err := amount.Wait(run, 10*time.Hour); !errors.Is(err, keelson.ErrTimeout) {
				return "", err
			}
			return run.Now().Sub(began).Round(time.Hour).String(), nil
		})
		check(t, errorOf(flow.Start(ctx, env.Client, "r", "")))
		for range 2 {
			env.Sleep(3 * time.Hour)
			check(t, errorOf(keelson.NewSignal[string]("amount").Send(ctx, env.Client, "r", "seven")))
		}
		waited, err := flow.Await(ctx, env.Client, "r")
		check(t, err)
		want(t, "the time of the time-out", waited, "10h0m0s")
		info, err := keelson.Undelivered.Describe(ctx, env.Client)
		check(t, err)
		want(t, "undelivered", info.Dead, 2)
	})
}

func TestExecuteGivesTheResultOfItsOwnRunThoughASignalStartsTheNext(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx := t.Context()
		flow.Handle(env.Worker, func(run *keelson.Run, in string) (string, error) {
			if in == "first" {
				return in, keelson.Sleep(run, "nap", time.Hour)
			}
			_, err := keelson.NewSignal[string]("never").Wait(run, keelson.Forever)
			return in, err
		})
		check(t, errorOf(flow.Start(ctx, env.Client, "r", "first")))
		check(t, errorOf(amount.Send(ctx, env.Client, "r", 7, keelson.SignalOptions{Start: flow.NewRun("second")})))
		result, err := flow.Execute(ctx, env.Client, "r", "first")
		check(t, err)
		want(t, "result", result, "first")
	})
}
