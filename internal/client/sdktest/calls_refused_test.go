package sdktest_test

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A batch charges one order after another, and continues as new whenever it is advised to.
func TestABatchThatContinuesAsNewInTimeMakesEachCallOnce(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	batch := keelson.NewWorkflow[int, string]("batch")
	var mu sync.Mutex
	charges := map[int]map[string]bool{} // each order's idempotency keys
	worker := keelson.NewWorker(f.client)
	batch.Handle(worker, func(run *keelson.Run, first int) (string, error) {
		for order := first; order < 100; order++ {
			if run.ShouldContinueAsNew() {
				return "", batch.ContinueAsNew(order)
			}
			_, err := keelson.Call(run, "charge", func(_ context.Context, key string) (receipt []byte, _ error) {
				mu.Lock()
				defer mu.Unlock()
				if charges[order] == nil {
					charges[order] = map[string]bool{}
				}
				charges[order][key] = true
				return make([]byte, 100_000), nil
			})
			if err != nil {
				return "", err
			}
		}
		return "done", nil
	})
	f.background(worker.Run)

	f.ok(errorOf(batch.Start(f.ctx, f.client, "r", 0)))
	f.ok(f.endedOrBlocked("r").Err)
	mu.Lock()
	defer mu.Unlock()
	for order, keys := range charges {
		if len(keys) > 1 {
			t.Errorf("order %d was charged under %d keys", order, len(keys))
		}
	}
}

func TestACallWhoseOutcomeCannotBeRecordedBlocksItsRun(t *testing.T) {
	type tooMuch struct{ Receipt []byte }
	f := newFixture(t, nodetest.Options{})
	order, keys := keelson.NewWorkflow[int, string]("order"), make(chan string, 100)
	serve := func(size int) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		order.Handle(worker, func(run *keelson.Run, _ int) (string, error) {
			return "done", errorOf(keelson.Call(run, "charge", func(_ context.Context, key string) (tooMuch, error) {
				keys <- key
				return tooMuch{make([]byte, size)}, nil
			}))
		})
		return f.background(worker.Run)
	}
	stop := serve(api.MaxValueBytes)
	f.ok(errorOf(order.Start(f.ctx, f.client, "r", 0)))
	f.fails(f.endedOrBlocked("r").Err, keelson.ErrPanic)
	stop()

	serve(1)
	f.gives("done")(order.Await(f.ctx, f.client, "r"))
	for first := <-keys; len(keys) > 0; {
		f.gives(first)(<-keys, nil)
	}
}

// Each result is small, and all calls are under way before the history is full. Together they take more than the reserve has for them.
func TestTheCallsOfAWideParallelThatFillTheHistoryDoNotBlockTheRun(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	const orders = 150
	begun, together := make(chan struct{}, 1), make(chan struct{})
	charge := func(run *keelson.Run) error {
		return errorOf(keelson.Call(run, "charge", func(context.Context, string) (receipt []byte, _ error) {
			select {
			case begun <- struct{}{}:
			case <-together:
			}
			<-together
			return make([]byte, 100_000), nil
		}))
	}
	batch := keelson.NewWorkflow[int, int]("batch")
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	batch.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, keelson.Parallel(run, "all", slices.Repeat([]func(*keelson.Run) error{charge}, orders)...)
	})
	f.background(worker.Run)
	f.ok(errorOf(batch.Start(f.ctx, f.client, "r", 0)))
	for range orders {
		received(f, begun)
	}
	close(together)
	if info := f.endedOrBlocked("r"); info.EndedAt.IsZero() {
		t.Errorf("the run is blocked: %.200v", info.Err)
	}
}

func TestResultsThatAreKeptApartComeBackAtAReplay(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	const orders = 16
	var calls, activations atomic.Int32
	together := make(chan struct{})
	receiptFor := func(order int) []byte { return bytes.Repeat([]byte{byte('a' + order)}, api.MaxValueBytes-100) }
	batch := keelson.NewWorkflow[int, int]("batch")
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	batch.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		isFirst := activations.Add(1) == 1
		var right atomic.Int32
		var branches []func(*keelson.Run) error
		for order := range orders {
			branches = append(branches, func(run *keelson.Run) error {
				receipt, err := keelson.Call(run, "charge", func(context.Context, string) ([]byte, error) {
					if calls.Add(1) == orders {
						close(together)
					}
					<-together
					return receiptFor(order), nil
				})
				if bytes.Equal(receipt, receiptFor(order)) {
					right.Add(1)
				}
				return err
			})
		}
		err := keelson.Parallel(run, "all", branches...)
		if isFirst {
			panic("a bug, after which the run is replayed")
		}
		return int(right.Load()), err
	})
	f.background(worker.Run)
	f.ok(errorOf(batch.Start(f.ctx, f.client, "r", 0)))
	f.cluster.Await("the run to end, or to be blocked again", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "r")
		return !info.EndedAt.IsZero() || info.Err != nil && activations.Load() > 2
	})
	f.gives(orders)(batch.Await(f.ctx, f.client, "r"))

	history, err := f.client.RunHistory(f.ctx, "r")
	f.ok(err)
	if !slices.ContainsFunc(history.Steps, func(step keelson.StepRecord) bool { return step.ResultOmitted }) {
		t.Error("the history does not say that it lacks results")
	}
	if err := worker.Replay(history); err == nil || !strings.Contains(err.Error(), "kept apart") {
		t.Errorf("a replay without those results gives %v", err)
	}
}

func (f fixture) endedOrBlocked(id string) (info keelson.RunInfo) {
	f.cluster.Await("the run to end or be blocked", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, id)
		return info.Err != nil || !info.EndedAt.IsZero()
	})
	return info
}
