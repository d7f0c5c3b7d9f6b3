package main

import (
	"errors"
	"testing"

	"keelson.dev/keelson"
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
