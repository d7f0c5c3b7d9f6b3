package main

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/internal/upset"
	"keelson.dev/keelson/keelsontest"
)

func TestAWageIsPaidOnceIfItsPaymentCompletesAndOtherwiseNotAtAll(t *testing.T) {
	upset.AtEachStep(t, "may", func(t *testing.T, env *keelsontest.Env) {
		ctx, wages := t.Context(), []Wage{{Name: "ada", Cents: 300}, {Name: "bob", Cents: 20}}
		payroll.Handle(env.Worker, payAll)
		payment.Handle(env.Worker, payOne)
		total, err := payroll.Execute(ctx, env.Client, "may", wages)
		if upset.Completed(t, err) && total != 320 {
			t.Errorf("the payroll has paid %d", total)
		}
		env.Sleep(0)
		for _, wage := range wages {
			var want int64
			if info, err := env.Client.DescribeRun(ctx, "may/"+wage.Name); err == nil && info.Status == keelson.RunCompleted {
				want = wage.Cents
			}
			if got, err := accounts.Lookup(ctx, env.Client, wage.Name); got.Value != want || err != nil {
				t.Errorf("%s has %d, want %d: %v", wage.Name, got.Value, want, err)
			}
		}
	})
}
