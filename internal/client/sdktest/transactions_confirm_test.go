package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

var (
	amounts = keelson.NewKeys[int]("amount/")
	labels  = keelson.NewKeys[string]("amount/")
)

// mishaps are the ways in which a function can end badly because of a value that it has read.
var mishaps = map[string]func(tx *keelson.Tx, key string) error{
	"an error": func(*keelson.Tx, string) error { return errors.New("try again") },
	"a panic":  func(*keelson.Tx, string) error { panic("the amount is wrong") },
	"too large": func(tx *keelson.Tx, key string) error {
		return labels.PutTx(tx, key, strings.Repeat("x", api.MaxCommandBytes))
	},
	"too many reads": func(tx *keelson.Tx, key string) error {
		for i := range api.MaxOperations {
			_, _ = amounts.GetTx(tx, fmt.Sprint(key, i))
		}
		return nil
	},
	"a write to another route": func(tx *keelson.Tx, _ string) error { return amounts.PutTx(tx, "{elsewhere}", 1) },
	"a read of another route": func(tx *keelson.Tx, _ string) error {
		_, _ = amounts.GetTx(tx, "{elsewhere}")
		return nil
	},
	"a read that is refused": func(tx *keelson.Tx, key string) error {
		_, err := amounts.GetTx(tx, key+strings.Repeat("x", 1<<16))
		return err
	},
	"a value that does not decode": func(tx *keelson.Tx, key string) error {
		_, err := keelson.NewKeys[struct{ N int }]("amount/").GetTx(tx, key)
		return err
	},
}

func TestAnOutcomeThatRestsOnAStaleReadDoesNotCount(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 2})
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: cluster.Addrs[0]})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })

	// misled gives a function that reads 1 the first time, although the key is 2 by the time that it acts on that.
	var keys atomic.Int64
	misled := func(t *testing.T, mishap func(*keelson.Tx, string) error) func(*keelson.Tx) (int, error) {
		key := fmt.Sprintf("{k%d}", keys.Add(1))
		put := func(n int) {
			if err := amounts.Put(t.Context(), client, key, n); err != nil {
				t.Error(err)
			}
		}
		put(1)
		return func(tx *keelson.Tx) (int, error) {
			n, err := amounts.GetTx(tx, key)
			if n != 1 {
				return n, err
			}
			var other sync.WaitGroup
			other.Go(func() { put(2) })
			other.Wait()
			return n, mishap(tx, key)
		}
	}
	inStep := func(t *testing.T, mishap func(*keelson.Tx, string) error, timeout time.Duration) {
		fn, name := misled(t, mishap), fmt.Sprint("w", keys.Add(1))
		var logged strings.Builder // A blocked run goes on by itself, so only the log tells of it.
		logger := slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError}))
		flow, worker := keelson.NewWorkflow[int, int](name), keelson.NewWorker(client, keelson.WorkerOptions{Logger: logger})
		flow.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
			return keelson.Commit(run, "read", fn, keelson.StepOptions{MaxAttempts: 1, Timeout: timeout})
		})
		ctx, stop := context.WithCancel(t.Context())
		var working sync.WaitGroup
		working.Go(func() { _ = worker.Run(ctx) })
		if n, err := flow.Execute(ctx, client, name, 0); n != 2 || err != nil {
			t.Errorf("the run gave %d, %v, want 2", n, err)
		}
		stop()
		working.Wait()
		if logged.Len() > 0 {
			t.Errorf("the worker has logged %s", &logged)
		}
	}

	for name, mishap := range mishaps {
		t.Run(name+" in a step", func(t *testing.T) {
			t.Parallel()
			inStep(t, mishap, 0)
		})
		t.Run(name+" in a transaction", func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("Transact panicked: %v", cause)
				}
			}()
			fn, n := misled(t, mishap), 0
			err := client.Transact(t.Context(), func(tx *keelson.Tx) (err error) {
				n, err = fn(tx)
				return err
			})
			if n != 2 || err != nil {
				t.Errorf("Transact gave %d, %v, want 2", n, err)
			}
		})
	}
	t.Run("code that outlasts its time-out", func(t *testing.T) {
		t.Parallel()
		inStep(t, func(*keelson.Tx, string) error { <-t.Context().Done(); return nil }, 3*time.Second)
	})
}

// A failed attempt that counts is followed by a delay, which here is longer than any test.
func TestAFailureOnAStalePrefetchedKeyUsesUpNoAttempt(t *testing.T) {
	t.Parallel()
	for kind, usual := range map[string]int{"with a turn": 9, "only read": -1} {
		t.Run(kind, func(t *testing.T) {
			if result, err := newShelf(t).teach(usual, beingCounted, -7); result != -7 || err != nil {
				t.Errorf("the stock was being counted at the claim and -7 at the read, and the run gave %d, %v", result, err)
			}
		})
	}
}

func TestAPanicDoesNotGoOnIfItsReadsGetNoVerdict(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: cluster.Addrs[0]})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("the panic went on: %v", cause)
		}
	}()
	ctx, cancel := context.WithCancel(t.Context())
	err = client.Transact(ctx, func(tx *keelson.Tx) error {
		_, _ = amounts.GetTx(tx, "a")
		cancel()
		panic("the amount is wrong")
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
