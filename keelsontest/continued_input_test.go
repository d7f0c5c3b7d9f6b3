package keelsontest_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestOlderCodePassesOnAnUnknownFalseInAContinuedInput(t *testing.T) {
	t.Parallel()
	type older struct{ Month int }
	type newer struct {
		Month  int
		Renews *bool
	}
	env := keelsontest.New(t)
	before, after := keelson.NewWorkflow[older, bool]("subscription"), keelson.NewWorkflow[newer, bool]("subscription")
	optsOut := func(run *keelson.Run, in newer) (bool, error) {
		switch in.Month {
		case 0:
			return false, after.ContinueAsNew(newer{1, new(false)})
		case 1:
			return false, keelson.Sleep(run, "month", time.Hour)
		}
		return in.Renews != nil && !*in.Renews, keelson.Sleep(run, "month", time.Hour)
	}
	after.Handle(env.Worker, optsOut)
	check(t, errorOf(after.Start(t.Context(), env.Client, "r", newer{})))
	env.Sleep(0)
	before.Handle(env.Deploy(), func(run *keelson.Run, in older) (bool, error) {
		if err := keelson.Sleep(run, "month", time.Hour); err != nil {
			return false, err
		}
		return false, before.ContinueAsNew(older{in.Month + 1})
	})
	env.Sleep(90 * time.Minute)
	after.Handle(env.Deploy(), optsOut)
	got, err := after.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "opted out", got, true)
}
