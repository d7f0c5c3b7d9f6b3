package keelsontest_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestOlderCodePassesOnAnUnknownFalseInAContinuedInput(t *testing.T) {
	t.Parallel()
	type older struct {
		Month int
		Rest  keelson.Rest `json:",embed"`
	}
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
		in.Month++
		return false, before.ContinueAsNew(in)
	})
	env.Sleep(90 * time.Minute)
	after.Handle(env.Deploy(), optsOut)
	got, err := after.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "opted out", got, true)
}

func TestOlderCodePassesOnAnUnknownFieldOfAFirstInput(t *testing.T) {
	t.Parallel()
	type older struct {
		Month int
		Rest  keelson.Rest `json:",embed"`
	}
	type newer struct{ Month, Discount int }
	env := keelsontest.New(t)
	before, after := keelson.NewWorkflow[older, int]("subscription"), keelson.NewWorkflow[newer, newer]("subscription")
	before.Handle(env.Worker, func(run *keelson.Run, in older) (int, error) {
		if in.Month == 3 {
			return 0, nap(run)
		}
		in.Month++
		return 0, before.ContinueAsNew(in)
	})
	check(t, errorOf(after.Start(t.Context(), env.Client, "r", newer{Discount: 20})))
	env.Sleep(0)
	after.Handle(env.Deploy(), func(run *keelson.Run, in newer) (newer, error) { return in, nap(run) })
	got, err := after.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "the input", got, newer{3, 20})
}

func TestOlderCodeThatCannotPassOnAFieldOfItsInputBlocksItsRun(t *testing.T) {
	t.Parallel()
	type older []struct{ Name string }
	type newer []struct {
		Name    string
		Allowed *bool
	}
	env := keelsontest.New(t)
	before, after := keelson.NewWorkflow[older, int]("batch"), keelson.NewWorkflow[newer, int]("batch")
	after.Handle(env.Worker, func(run *keelson.Run, in newer) (int, error) {
		if len(in) == 0 {
			return 0, after.ContinueAsNew(newer{{"a", new(false)}, {"b", new(false)}})
		}
		return 0, nap(run)
	})
	check(t, errorOf(after.Start(t.Context(), env.Client, "r", nil)))
	env.Sleep(0)
	before.Handle(env.Deploy(), func(run *keelson.Run, in older) (int, error) {
		if err := nap(run); err != nil || len(in) == 1 {
			return 0, err
		}
		return 0, before.ContinueAsNew(older{{"b, sorted"}})
	})
	wantError(t, errorOf(before.Await(t.Context(), env.Client, "r")), keelson.ErrMismatch, "Allowed")
}

func TestOlderCodeIsBlockedForANewerFieldAndNotForOneThatItDrops(t *testing.T) {
	t.Parallel()
	type older struct{ Month int }
	type newer struct{ Month, Discount int }
	before, after := keelson.NewWorkflow[older, int]("subscription"), keelson.NewWorkflow[newer, int]("subscription")
	rollBack := func(version uint32, discount int, dropping ...string) error {
		env := keelsontest.New(t)
		after.Handle(env.Worker, func(run *keelson.Run, in newer) (int, error) {
			if in.Month < 2 {
				return 0, after.ContinueAsNew(newer{in.Month + 1, discount})
			}
			return 0, nap(run)
		}, keelson.HandleOptions{Version: version, Dropping: []string{"source"}})
		check(t, errorOf(keelson.NewWorkflow[[]byte, int]("subscription").Start(t.Context(), env.Client, "r", []byte(`{"source":"web"}`))))
		env.Sleep(0)
		before.Handle(env.Deploy(), func(run *keelson.Run, _ older) (int, error) { return 0, nap(run) }, keelson.HandleOptions{Dropping: dropping})
		return errorOf(before.Await(t.Context(), env.Client, "r"))
	}
	wantError(t, rollBack(0, 20), keelson.ErrMismatch, "Discount")
	check(t, rollBack(1, 0))
	check(t, rollBack(1, 20, "Discount"))
}
