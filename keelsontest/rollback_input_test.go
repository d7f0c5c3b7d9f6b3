package keelsontest_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// A run continues as new under version 2, and the deploy is rolled back. Version 1 would continue without the field that it does not know.
func TestOlderCodeDropsNothingOfAnInputThatNewerCodeHasMade(t *testing.T) {
	t.Parallel()
	type older struct {
		Round int
		Items []struct{ Name string }
	}
	type item struct {
		Name   string
		Credit int
	}
	type newer struct {
		Round int
		Items []item
	}
	for name, test := range map[string]struct {
		credit       int
		older, newer uint32
	}{
		"the new field has a value": {7, 1, 2}, "it has none": {0, 1, 2}, "the version was not raised": {7, 1, 1}, "there are no versions": {7, 0, 0},
	} {
		credit := test.credit
		t.Run(name, func(t *testing.T) {
			env := keelsontest.New(t)
			v1, v2 := keelson.NewWorkflow[older, int]("account"), keelson.NewWorkflow[newer, int]("account")
			deployNewer := func() {
				v2.Handle(env.Deploy(), func(run *keelson.Run, in newer) (int, error) {
					if in.Round == 0 {
						return 0, v2.ContinueAsNew(newer{Round: 1, Items: []item{{"a", credit}}})
					}
					return in.Items[0].Credit, keelson.Sleep(run, "month", time.Hour)
				}, keelson.HandleOptions{Version: test.newer})
			}
			deployNewer()
			_, err := v2.Start(t.Context(), env.Client, "r", newer{})
			check(t, err)
			env.Sleep(time.Minute)

			v1.Handle(env.Deploy(), func(run *keelson.Run, in older) (int, error) {
				if err := keelson.Sleep(run, "month", time.Hour); err != nil || in.Round > 1 {
					return 0, err
				}
				in.Round++
				return 0, v1.ContinueAsNew(in)
			}, keelson.HandleOptions{Version: test.older})
			_, err = v1.Await(t.Context(), env.Client, "r") // Newer code may tell a zero from a missing field, so that counts too.
			wantError(t, err, keelson.ErrMismatch, "input.Items[].Credit")

			deployNewer()
			got, err := v2.Await(t.Context(), env.Client, "r")
			check(t, err)
			want(t, "the credit", got, credit)
		})
	}
}

func TestCodeWithAHigherVersionMayDropAFieldOfAnInput(t *testing.T) {
	t.Parallel()
	type older struct{ Round, Credit int }
	type newer struct{ Round int }
	env := keelsontest.New(t)
	v0, v1 := keelson.NewWorkflow[older, int]("account"), keelson.NewWorkflow[newer, int]("account")
	v0.Handle(env.Deploy(), func(run *keelson.Run, in older) (int, error) {
		if in.Round == 0 {
			return 0, v0.ContinueAsNew(older{Round: 1, Credit: 7})
		}
		return 0, keelson.Sleep(run, "month", time.Hour)
	})
	_, err := v0.Start(t.Context(), env.Client, "r", older{})
	check(t, err)
	env.Sleep(time.Minute)

	v1.Handle(env.Deploy(), func(run *keelson.Run, in newer) (int, error) {
		return in.Round, keelson.Sleep(run, "month", time.Hour)
	}, keelson.HandleOptions{Version: 1})
	round, err := v1.Await(t.Context(), env.Client, "r")
	check(t, err)
	want(t, "the round", round, 1)
}
