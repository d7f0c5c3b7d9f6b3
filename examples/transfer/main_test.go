package main

import (
	"errors"
	"math"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/internal/upset"
	"keelson.dev/keelson/keelsontest"
)

func TestATransferIsWholeWhereverItIsTerminated(t *testing.T) {
	for name, test := range map[string]struct {
		step    string
		phase   keelson.StepPhase
		payment Payment
		end     error
		moved   int64
	}{
		"before the check": {"check the payee", keelson.StepStarting, Payment{"ada", "bob", 20}, keelson.ErrTerminated, 0},
		"after the check":  {"check the payee", keelson.StepAcknowledged, Payment{"ada", "bob", 20}, keelson.ErrTerminated, 0},
		"before the move":  {"move", keelson.StepStarting, Payment{"ada", "bob", 20}, keelson.ErrTerminated, 0},
		"after the move":   {"move", keelson.StepAcknowledged, Payment{"ada", "bob", 20}, keelson.ErrTerminated, 20},
		"never":            {payment: Payment{"ada", "bob", 20}, moved: 20},
		"no such payee":    {payment: Payment{"ada", "eve", 20}, end: keelson.ErrNotFound},
		"a full payee":     {payment: Payment{"ada", "max", 20}, end: keelson.ErrOutOfBounds},
		"too little money": {payment: Payment{"ada", "bob", 51}, end: keelson.ErrOutOfBounds},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			var env *keelsontest.Env
			env = keelsontest.New(t, keelsontest.Options{Worker: keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
				if test.step != "" && e.Name == test.step && e.Phase == test.phase {
					if err := env.Client.TerminateRun(ctx, e.RunID, "a test"); err != nil && ctx.Err() == nil {
						t.Error(err)
					}
				}
			}}})
			transfer.Handle(env.Worker, send)
			if err := errors.Join(balances.Put(ctx, env.Client, "{ada}", 50), balances.Put(ctx, env.Client, "{bob}", 0),
				balances.Put(ctx, env.Client, "{max}", math.MaxInt64)); err != nil {
				t.Fatal(err)
			}
			if _, err := transfer.Execute(ctx, env.Client, "transfer-1", test.payment); !errors.Is(err, test.end) {
				t.Errorf("the run ended with %v, want %v", err, test.end)
			}
			env.Sleep(0)
			for name, want := range map[string]int64{"{ada}": 50 - test.moved, "{bob}": test.moved} {
				if got, err := balances.Get(ctx, env.Client, name); got != want || err != nil {
					t.Errorf("%s has %d, want %d: %v", name, got, want, err)
				}
			}
		})
	}
}

func TestATransferIsWholeWhereverItIsCanceled(t *testing.T) {
	upset.AtEachStep(t, "transfer-1", func(t *testing.T, env *keelsontest.Env) {
		ctx := t.Context()
		transfer.Handle(env.Worker, send)
		if err := errors.Join(balances.Put(ctx, env.Client, "{ada}", 50), balances.Put(ctx, env.Client, "{bob}", 0)); err != nil {
			t.Fatal(err)
		}
		var moved int64
		if _, err := transfer.Execute(ctx, env.Client, "transfer-1", Payment{"ada", "bob", 20}); upset.Completed(t, err) {
			moved = 20
		}
		env.Sleep(0)
		for name, want := range map[string]int64{"{ada}": 50 - moved, "{bob}": moved} {
			if got, err := balances.Get(ctx, env.Client, name); got != want || err != nil {
				t.Errorf("%s has %d, want %d: %v", name, got, want, err)
			}
		}
	})
}
