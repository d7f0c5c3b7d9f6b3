package clients

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
)

// workerRecord writes each op at once, so that killing the worker loses none.
type workerRecord struct {
	file io.Writer
	fail context.CancelCauseFunc
}

func (r workerRecord) note(op history.Op) {
	if err := history.Write(r.file, history.DoneNow(op)); err != nil {
		r.fail(err)
	}
}

// blockRecorder passes a worker's log on, and records each run that the log says is blocked.
type blockRecorder struct {
	slog.Handler
	workerRecord
}

func (b blockRecorder) Handle(ctx context.Context, line slog.Record) error {
	if strings.Contains(line.Message, "a run is blocked") {
		op := history.Op{Kind: history.Blocked}
		for attr := range line.Attrs {
			op.Value += attr.String() + " "
		}
		b.note(op)
	}
	return b.Handler.Handle(ctx, line)
}

// RunWorker is a worker process's whole life. It writes down each step that it begins or hears of.
// version is that of the booking's code.
func RunWorker(ctx context.Context, addr, gatewayAddr string, version uint32, file io.Writer) error {
	connecting, cancel := context.WithTimeout(ctx, cluster.HealTimeout) // every node may be down
	defer cancel()
	client, err := keelson.Connect(connecting, keelson.Options{Addr: addr})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := workerRecord{file, fail}
	// A short StopTimeout makes stops cut calls short.
	w := keelson.NewWorker(client, keelson.WorkerOptions{StopTimeout: time.Second, Observe: r.observe, Logger: slog.New(blockRecorder{slog.Default().Handler(), r})})
	errand.Handle(w, r.errand)
	rounds.Handle(w, r.rounds)
	courier.Handle(w, runCourier)
	chore.Handle(w, func(run *keelson.Run, p plan) (string, error) { return p.Token, tallyStep(run, "chore", p.Far, p) })
	bookings := &tidewell.Service{
		Pay:     payments{r, gateway.NewClient(gatewayAddr), version}.pay,
		Version: version,
		Notices: func(o tidewell.Order) [][]byte { return [][]byte{[]byte(o.ID)} },
	}
	bookings.Register(w)
	return errors.Join(w.Run(ctx), context.Cause(ctx))
}

func stepName(run, step string) string { return run + " " + step }

func (r workerRecord) observe(e keelson.StepEvent) {
	if e.Kind != keelson.StepCommit && e.Kind != keelson.StepCall {
		return
	}
	op := history.Op{Kind: history.Recorded, Name: stepName(e.RunID, e.Name)}
	switch e.Phase {
	case keelson.StepStarting:
		op.Kind, op.Call = history.Began, history.At(e.LeaseChecked)
		r.note(op)
	case keelson.StepAcknowledged:
		op.Number = 1
		r.note(op)
	case keelson.StepFound, keelson.StepReplayed:
		r.note(op)
	}
}
