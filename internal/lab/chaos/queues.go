package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// jobAttempts is so few that some jobs become dead letters.
const jobAttempts = 3

// task is a job's payload. Its route has a stream of the same name, for receipts.
type task struct{ Name, Route string }

var tasks = keelson.NewQueue[task]("tasks")

// Queues pushes jobs, some delayed and some in order. Consumers ack, extend, release and abandon them.
func Queues(_ context.Context, l *Load) (func(context.Context) error, error) {
	routes := routed("jobs", 6)
	l.write(len(l.sessions), 60*time.Millisecond, func(a *actor) { a.push(a.pick(routes)) })
	var drained atomic.Bool
	var consumers []func(context.Context) error
	for range 48 {
		consumers = append(consumers, l.read("a queue's consumer", func(a *actor) error {
			for !drained.Load() && a.ctx.Err() == nil {
				a.consume()
			}
			return nil
		}))
	}
	return func(ctx context.Context) error {
		err := wait.Until(ctx, func() error {
			left, err := tasks.Describe(ctx, l.sessions[0])
			if err == nil && left.Ready+left.Waiting+left.Leased > 0 {
				err = fmt.Errorf("the queue does not drain: %+v", left)
			}
			return err
		})
		drained.Store(true)
		if err != nil {
			return err
		}
		if err := all(ctx, consumers); err != nil {
			return err
		}
		for job, err := range tasks.DeadLetters(ctx, l.sessions[0]) {
			if err != nil {
				return err
			}
			l.note(history.Op{Kind: history.Dead, Name: job.Payload.Name})
		}
		return l.seal(ctx, routes)
	}, nil
}

func (a *actor) push(route string) {
	op := history.Op{Kind: history.Push, Name: a.token(), Attempt: jobAttempts}
	opts := keelson.PushOptions{MaxAttempts: jobAttempts, Priority: uint8(a.IntN(2)), Route: route[1 : len(route)-1]}
	if a.oneIn(8) {
		opts.Delay = a.upTo(time.Second)
	}
	if a.oneIn(4) {
		opts.OrderKey = fmt.Sprint(route, a.id)
	}
	op.Span, op.Value = opts.Delay, opts.OrderKey
	a.try(op, func(ctx context.Context, op *history.Op) error {
		return tasks.Push(a.client.With(ctx), task{op.Name, route}, opts).Err()
	})
}

func (a *actor) consume() {
	// A lease counts from before the pop was sent, so a short wait makes for a strict check.
	ctx, cancel := context.WithTimeout(a.ctx, 100*time.Millisecond+a.upTo(500*time.Millisecond))
	defer cancel()
	pop := history.Op{Kind: history.Pop, Client: a.session, Span: 200*time.Millisecond + a.upTo(2*time.Second), Call: history.Now()}
	job, err := tasks.Pop(ctx, a.client, keelson.PopOptions{Lease: pop.Span})
	if errors.Is(err, context.DeadlineExceeded) || a.ctx.Err() != nil {
		return
	}
	pop.Name, pop.Number, pop.Attempt, pop.Return = job.Payload.Name, job.FencingToken, job.Attempt, history.Now()
	pop.Outcome, pop.Code = outcomeOf(err)
	a.record(pop)
	if err != nil {
		return
	}
	held := func(kind history.Kind) history.Op { return history.Op{Kind: kind, Name: pop.Name, Number: pop.Number} }
	if a.oneIn(8) {
		extend := held(history.Extend)
		extend.Span = 2 * pop.Span
		a.try(extend, func(ctx context.Context, op *history.Op) error { return job.Extend(a.client.With(ctx), op.Span) })
	}
	if a.oneIn(16) {
		a.rest(2 * pop.Span) // as often as not, past the end of the lease
	}
	switch a.IntN(16) {
	case 0: // abandoned
	case 1, 2:
		a.try(held(history.Release), func(ctx context.Context, _ *history.Op) error {
			return job.ReleaseAfter(a.client.With(ctx), nil, a.upTo(50*time.Millisecond))
		})
	case 3, 4, 5, 6, 7, 8:
		a.ackWithReceipt(held(history.Ack), job)
	default:
		a.try(held(history.Ack), func(ctx context.Context, _ *history.Op) error { return job.Ack(a.client.With(ctx)) })
	}
}

// ackWithReceipt acks and appends in one transaction, which goes into the record as both.
func (a *actor) ackWithReceipt(ack history.Op, job keelson.Job[task]) {
	ack.Value = a.token()
	var offset keelson.Result[uint64]
	ack = a.try(ack, func(ctx context.Context, _ *history.Op) error {
		return a.client.Transact(ctx, func(tx *keelson.Tx) error {
			offset = streams.Append(tx, job.Payload.Route, ack.Value)
			return job.Ack(tx)
		})
	})
	receipt := ack
	receipt.Kind, receipt.Name, receipt.Values = history.Append, job.Payload.Route, []string{ack.Value}
	receipt.Number, _ = offset.Get() // it has one if the ack is done
	a.record(receipt)
}
