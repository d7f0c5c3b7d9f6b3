package main

import (
	"errors"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/internal/upset"
	"keelson.dev/keelson/keelsontest"
)

// sendInTwoSteps is the other recipe of docs/guides/routes.md.
func sendInTwoSteps(run *keelson.Run, amount int64) (bool, error) {
	if err := add(run, "withdraw", "{ada}", -amount); err != nil {
		return false, err
	}
	run.Compensate(func(run *keelson.Run) error {
		return run.Commit("refund", func(tx *keelson.Tx) error {
			_, err := balances.AddTx(tx, "{ada}", amount) // It has no bound, since Ada may have been paid meanwhile.
			return err
		})
	})
	return true, add(run, "deposit", "{bob}", amount)
}

func add(run *keelson.Run, step, account string, amount int64) error {
	return run.Commit(step, func(tx *keelson.Tx) error {
		_, err := balances.AddWithinTx(tx, account, amount, 0, 100)
		return err
	})
}

func TestATransferInTwoStepsIsWholeWhereverItIsCanceled(t *testing.T) {
	inTwoSteps := keelson.NewWorkflow[int64, bool]("two-steps")
	for _, bob := range []int64{0, 90} { // The second has no room for the deposit.
		upset.AtEachStep(t, "transfer-1", func(t *testing.T, env *keelsontest.Env) {
			ctx := t.Context()
			inTwoSteps.Handle(env.Worker, sendInTwoSteps)
			if err := errors.Join(balances.Put(ctx, env.Client, "{ada}", 50), balances.Put(ctx, env.Client, "{bob}", bob)); err != nil {
				t.Fatal(err)
			}
			var moved int64
			_, err := inTwoSteps.Execute(ctx, env.Client, "transfer-1", 20)
			if refused := bob > 0 && errors.Is(err, keelson.ErrOutOfBounds); !refused && upset.Completed(t, err) {
				moved = 20
			}
			for name, want := range map[string]int64{"{ada}": 50 - moved, "{bob}": bob + moved} {
				if got, err := balances.Get(ctx, env.Client, name); got != want || err != nil {
					t.Errorf("%s has %d, want %d: %v", name, got, want, err)
				}
			}
		})
	}
}
