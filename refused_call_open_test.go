//go:build open

package keelson_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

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
