package main

import (
	"errors"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/internal/upset"
	"keelson.dev/keelson/keelsontest"
)

func TestAnUnpaidOrderGivesItsStockBack(t *testing.T) {
	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
	Order.Handle(env.Worker, order)
	if err := Stock.Put(t.Context(), env.Client, "{lamps}", 5); err != nil {
		t.Fatal(err)
	}

	// Nobody pays, and the day passes at once.
	_, err := Order.Execute(t.Context(), env.Client, "order-1", Basket{"lamps", 2})
	if !errors.Is(err, keelson.ErrTimeout) {
		t.Errorf("the order ended with %v", err)
	}
	if left, err := Stock.Get(t.Context(), env.Client, "{lamps}"); left != 5 || err != nil {
		t.Errorf("%d lamps are left: %v", left, err)
	}
}

func TestTheCodeStillMatchesSavedRuns(t *testing.T) {
	worker := keelson.NewWorker(nil)
	Order.Handle(worker, order)
	keelsontest.Replay(t, worker, "testdata/*.json")
}

func TestOnlyAShippedOrderKeepsItsStock(t *testing.T) {
	upset.AtEachStep(t, "order-1", func(t *testing.T, env *keelsontest.Env) {
		ctx, want := t.Context(), 5
		Order.Handle(env.Worker, order)
		_, err := Paid.Send(ctx, env.Client, "order-1", "Ada", keelson.SignalOptions{BeforeStart: true})
		if err := errors.Join(err, Stock.Put(ctx, env.Client, "{lamps}", 5)); err != nil {
			t.Fatal(err)
		}
		if _, err := Order.Execute(ctx, env.Client, "order-1", Basket{"lamps", 2}); upset.Completed(t, err) {
			want = 3
		}
		if left, err := Stock.Get(ctx, env.Client, "{lamps}"); left != want || err != nil {
			t.Errorf("%d lamps are left, want %d: %v", left, want, err)
		}
	})
}
