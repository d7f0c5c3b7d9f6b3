package load

import (
	"context"
	"errors"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var porter = keelson.NewWorkflow[string, string](record.Porter)

// overfillAQueue bounds a new queue, pushes too much on one route, has a step push too, and empties it. Then it repeats a push that was refused.
func (l *Load) overfillAQueue(a *actor) {
	name := "bounded-" + a.unique()
	queue := keelson.NewQueue[string](name)
	if !l.insist(a, record.Op{Kind: record.Chore, Name: "bound"}, func(ctx context.Context, _ *record.Op) error {
		return queue.SetLimit(ctx, a.sdk, keelson.Limit{Backlog: record.Backlog})
	}) {
		return
	}
	refused := ""
	for range record.Backlog + 3 {
		if op := a.try(record.Op{Kind: record.Bid, Name: name, Value: a.unique()}, a.patience(), a.bid); op.Number == 1 {
			refused = op.Value
		}
	}
	l.insist(a, record.Op{Kind: record.Bid, Name: name, Key: record.Porter, Value: record.Porter}, func(ctx context.Context, op *record.Op) (err error) {
		op.Result, err = porter.Execute(ctx, a.sdk, "porter-"+name, name)
		return err
	})
	l.insist(a, record.Op{Kind: record.Drain, Name: name}, a.drain)
	if refused != "" {
		a.try(record.Op{Kind: record.Bid, Name: name, Key: record.Again, Value: refused}, a.patience(), a.bid)
		l.insist(a, record.Op{Kind: record.Drain, Name: name}, a.drain)
	}
	l.insist(a, record.Op{Kind: record.Chore, Name: "unbound"}, func(ctx context.Context, _ *record.Op) error {
		if err := queue.RemoveLimit(ctx, a.sdk); !errors.Is(err, keelson.ErrNotFound) {
			return err
		}
		return nil
	})
}

func (a *actor) bid(ctx context.Context, op *record.Op) error {
	_, err := keelson.NewQueue[string](op.Name).Push(ctx, a.sdk, op.Value, keelson.PushOptions{Route: op.Name, IdempotencyKey: op.Value, MaxAttempts: attempts(op.Name)})
	op.Number = oneIf(errors.Is(err, keelson.ErrBacklogFull))
	return err
}

func (a *actor) drain(ctx context.Context, op *record.Op) error {
	for queue := keelson.NewQueue[string](op.Name); ; {
		if info, err := queue.Describe(ctx, a.sdk); err != nil || info == (keelson.QueueInfo{}) {
			return err
		}
		job, err := queue.Pop(ctx, a.sdk, keelson.PopOptions{Lease: time.Second})
		if err != nil {
			return err
		}
		op.Items = append(op.Items, record.Item{Name: job.ID, Value: job.Payload})
		_ = job.Ack(ctx, a.sdk) // if it fails, the job comes again
	}
}

// carryAJob has one attempt, and returns the text of its step's error.
func carryAJob(run *keelson.Run, queue string) (failure string, _ error) {
	if err := run.Commit("carry", func(tx *keelson.Tx) error {
		_, err := keelson.NewQueue[string](queue).PushTx(tx, record.Porter, keelson.PushOptions{Route: queue, MaxAttempts: attempts(queue)})
		return err
	}, keelson.StepOptions{MaxAttempts: 1}); err != nil {
		failure = err.Error()
	}
	return failure, nil
}
