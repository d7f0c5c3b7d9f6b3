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
	for name, credit := range map[string]int{"the new field has a value": 7, "it has none": 0} {
		t.Run(name, func(t *testing.T) {
			env := keelsontest.New(t)
			v1, v2 := keelson.NewWorkflow[older, int]("account"), keelson.NewWorkflow[newer, int]("account")
			deployNewer := func() {
				v2.Handle(env.Deploy(), func(run *keelson.Run, in newer) (int, error) {
					if in.Round == 0 {
						return 0, v2.ContinueAsNew(newer{Round: 1, Items: []item{{"a", credit}}})
					}
					return in.Items[0].Credit, keelson.Sleep(run, "month", time.Hour)
				}, keelson.HandleOptions{Version: 2})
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
			}, keelson.HandleOptions{Version: 1})
			if _, err = v1.Await(t.Context(), env.Client, "r"); credit == 0 {
				check(t, err) // There is nothing to lose, so the rollback holds nothing up.
				return
			}
			wantError(t, err, keelson.ErrMismatch, "input.Items[].Credit")

			deployNewer()
			got, err := v2.Await(t.Context(), env.Client, "r")
			check(t, err)
			want(t, "the credit", got, credit)
		})
	}
}
