package keelson_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A process that shuts down closes its Client, perhaps while its worker is still at work. That must count against no step.
func TestClosingAWorkersClientFailsNoStep(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 3, Partitions: 3, Configure: nodetest.InMemory})
	stock, audit := keelson.NewKeys[int]("stock/"), keelson.NewWorkflow[int, int]("audit")
	const runs, shutdowns = 300, 10
	for round := range shutdowns {
		f := f.in(fmt.Sprint("round", round))
		for i := range runs {
			go func() { _, _ = audit.Start(f.ctx, f.client, fmt.Sprint(i), i) }() // Any number of them will do.
		}
		closing := f.in(fmt.Sprint("round", round)).client
		worker := keelson.NewWorker(closing, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		var attempts atomic.Int64
		audit.Handle(worker, func(run *keelson.Run, shelf int) (int, error) {
			for range 5000 {
				if err := run.Commit("count", func(tx *keelson.Tx) error {
					attempts.Add(1)
					return errorOf(stock.LookupTx(tx, fmt.Sprint("shelf", shelf)))
				}, keelson.StepOptions{MaxAttempts: 1}); err != nil {
					return 0, err
				}
			}
			return 0, nil
		})
		stopped := make(chan error)
		go func() { stopped <- worker.Run(f.ctx) }()
		f.cluster.Await("steps", func() bool { return attempts.Load() > runs })
		time.Sleep(600 * time.Millisecond) // The client opens links to the leaders meanwhile.
		closing.Close()
		_ = received(f, stopped) // It says that the client is closed.

		for i := range runs {
			history, err := f.client.RunHistory(f.ctx, fmt.Sprint(i))
			if err != nil || len(history.Steps) == 0 {
				continue
			}
			if last := history.Steps[len(history.Steps)-1]; last.Err != nil && strings.Contains(last.Err.Error(), "closed") {
				t.Fatalf("after shutdown %d, step %s of run %d is recorded for good as failed: %v", round+1, last.Place, i, last.Err)
			}
		}
	}
}
