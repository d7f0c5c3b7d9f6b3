package sdktest_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

var pagesDone = keelson.NewCounters("pages/")

func countPage(tx *keelson.Tx) error { return errorOf(pagesDone.AddTx(tx, "{r}", 1)) }

// startScan starts the run "r", and gives what stops its worker.
func (f fixture) startScan(code func(*keelson.Run) error) (stop func()) {
	scan := keelson.NewWorkflow[int, int]("scan")
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	scan.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return 0, code(run) })
	f.ok(errorOf(scan.Start(f.ctx, f.client, "r", 0)))
	return f.background(worker.Run)
}

func TestOnlyACallThatIsUnderWayCanCheckpoint(t *testing.T) {
	f := newFixture(t, inMemory)
	f.fails(f.client.Checkpoint(f.ctx, countPage), keelson.ErrInvalid, keelson.ErrNotApplied)
	f.ok(asStored.Put(f.ctx, f.client, "{r}/trip", newerTrip))
	elsewhere, trips := f.in("elsewhere").client, keelson.NewKeys[tripOf[closedPlace]]("")
	var inCall context.Context
	var refusals []error
	defer f.startScan(func(run *keelson.Run) error {
		return errors.Join(
			run.Call("scan", func(ctx context.Context, _ string) error {
				inCall = context.WithoutCancel(ctx)
				refusals = append(refusals, elsewhere.Checkpoint(ctx, countPage),
					f.client.Transact(ctx, func(*keelson.Tx) error { return f.client.Checkpoint(ctx, countPage) }),
					f.client.Checkpoint(ctx, func(tx *keelson.Tx) error { // It has read the value only in part.
						trip, err := trips.GetTx(tx, "{r}/trip")
						trip.From = trip.To
						return errors.Join(err, trips.PutTx(tx, "{r}/trip", trip))
					}))
				return f.client.Checkpoint(ctx, countPage)
			}),
			run.Commit("note", func(tx *keelson.Tx) error {
				refusals = append(refusals, errorOf(keelson.AttemptToken(tx.Context())))
				return nil
			}))
	})()
	f.ok(f.blockedOrEnded("r").Err)
	f.gives(4)(len(refusals), nil)
	for _, refusal := range refusals {
		f.fails(refusal, keelson.ErrInvalid)
	}
	f.fails(f.client.Checkpoint(inCall, countPage), keelson.ErrLeaseLost, keelson.ErrNotApplied)
	f.gives(int64(1))(pagesDone.Get(f.ctx, f.client, "{r}"))
}

func TestACheckpointBeforeTheRaiseBlocksItsRun(t *testing.T) {
	f := newFixture(t, nodetest.Options{Format: 12, Configure: nodetest.InMemory})
	defer f.startScan(func(run *keelson.Run) error {
		return run.Call("scan", func(ctx context.Context, _ string) error {
			return f.client.Checkpoint(ctx, func(*keelson.Tx) error { return nil })
		}, keelson.StepOptions{MaxAttempts: 1})
	})()
	if info := f.blockedOrEnded("r"); !info.EndedAt.IsZero() || !strings.Contains(info.Err.Error(), "keelson cluster upgrade") {
		t.Errorf("the run is %v, with %v", info.Status, info.Err)
	}
}
