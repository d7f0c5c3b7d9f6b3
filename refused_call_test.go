package keelson_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A batch charges one order after another. When its history is full, it does as the error says, and continues as new with the
// order whose step was refused, since "none of its effects applied".
func TestACallThatIsSaidToBeRefusedHasNotBeenMade(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	batch := keelson.NewWorkflow[int, string]("batch")
	var mu sync.Mutex
	charges := map[int]map[string]bool{} // each order's idempotency keys
	worker := keelson.NewWorker(f.client)
	batch.Handle(worker, func(run *keelson.Run, first int) (string, error) {
		for order := first; order < 100; order++ {
			_, err := keelson.Call(run, "charge", func(_ context.Context, key string) (receipt []byte, _ error) {
				mu.Lock()
				defer mu.Unlock()
				if charges[order] == nil {
					charges[order] = map[string]bool{}
				}
				charges[order][key] = true
				return make([]byte, 100_000), nil
			})
			if errors.Is(err, keelson.ErrRefused) {
				return "", batch.ContinueAsNew(order)
			} else if err != nil {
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

func (f fixture) endedOrBlocked(id string) (info keelson.RunInfo) {
	f.cluster.Await("the run to end or be blocked", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, id)
		return info.Err != nil || !info.EndedAt.IsZero()
	})
	return info
}
