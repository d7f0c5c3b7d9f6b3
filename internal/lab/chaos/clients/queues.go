package clients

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

var (
	tasks = keelson.NewQueue[task]("tasks")
	stock = keelson.NewQueue[string]("stock")
)

// Queues pushes jobs, some delayed and some in order. Consumers ack, extend, release and abandon them.
func Queues(_ context.Context, l *Load) (Finish, error) {
	routes := routed("jobs", 6)
	l.write(len(l.sessions), 60*time.Millisecond, func(a *actor) { a.push(a.pick(routes)) })
	drain := l.startConsumers()
	return func(ctx context.Context) error {
		// A dead letter that nobody has seen comes back once its pop's client gives it back, which may be after the drain.
		var outdated []drainedCount
		for ; ; drain = l.startConsumers() {
			count, err := drain(ctx)
			if err != nil {
				return err
			}
			var dead []string
			for job, err := range tasks.DeadLetters(ctx, l.sessions[0]) {
				if err != nil {
					return err
				}
				dead = append(dead, job.Payload.Name)
			}
			if _, err := l.checkDrained(ctx); err != nil {
				outdated = append(outdated, count)
				continue
			}
			for _, name := range dead {
				l.note(history.Op{Kind: history.Dead, Name: name})
			}
			for _, count := range outdated {
				if err := count.check(l.Ops()); err != nil {
					return err
				}
			}
			return l.seal(ctx, routes)
		}
	}, nil
}

// drainedCount is a count that came after the last push, and has found nothing but dead letters.
type drainedCount struct {
	answered history.Time
	dead     uint64
}

// check tells a job that was revived from one that was missed: each that has turned up since must have been counted as dead.
func (c drainedCount) check(ops []history.Op) error {
	later := map[string]bool{}
	for _, op := range ops {
		if op.Kind == history.Dead || op.Kind == history.Pop && op.Outcome == history.Done && op.Call > c.answered {
			later[op.Name] = true
		}
	}
	var there []string
	for _, op := range ops {
		if op.Kind == history.Push && op.Outcome == history.Done && later[op.Name] {
			there = append(there, op.Name)
		}
	}
	if uint64(len(there)) > c.dead {
		return fmt.Errorf("a count found only %d dead letters while the queue had the jobs %q", c.dead, there)
	}
	return nil
}

// startConsumers gives what ends them once the queue has drained.
func (l *Load) startConsumers() func(context.Context) (drainedCount, error) {
	var drained atomic.Bool
	var consumers []Finish
	for range 48 {
		consumers = append(consumers, l.read("a queue's consumer", func(a *actor) error {
			for !drained.Load() && a.ctx.Err() == nil {
				a.consume()
			}
			return nil
		}))
	}
	return func(ctx context.Context) (count drainedCount, err error) {
		err = wait.Until(ctx, func() (err error) {
			count, err = l.checkDrained(ctx)
			return err
		})
		drained.Store(true)
		if err != nil {
			return count, err
		}
		return count, finishAll(ctx, consumers)
	}
}

func (l *Load) checkDrained(ctx context.Context) (drainedCount, error) {
	left, err := tasks.Describe(ctx, l.sessions[0])
	if err == nil && left.Ready+left.Waiting+left.Leased > 0 {
		err = fmt.Errorf("the queue does not drain: %+v", left)
	}
	return drainedCount{history.Now(), left.Dead}, err
}

func (a *actor) push(route string) {
	op := history.Op{Kind: history.Push, Name: a.token(), Attempt: jobAttempts}
	opts := keelson.PushOptions{MaxAttempts: jobAttempts, Priority: uint8(a.IntN(2)), Route: routeOf(route)}
	if a.oneIn(8) {
		opts.Delay = a.upTo(time.Second)
	}
	if a.oneIn(4) {
		opts.OrderKey = fmt.Sprint(route, a.id)
	}
	op.Span, op.Value = opts.Delay, opts.OrderKey
	a.try(op, func(ctx context.Context, op *history.Op) error {
		_, err := tasks.Push(ctx, a.client, task{op.Name, route}, opts)
		return err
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
	pop.Return = history.Now()
	pop.Name, pop.Number, pop.Attempt = job.Payload.Name, job.FencingToken, job.Attempt
	pop.Outcome, pop.Code = outcomeOf(err)
	a.Record(pop)
	if err == nil {
		a.hold(job, pop)
	}
}

// hold may extend a job's lease or outstay it. Then it acks, releases or abandons the job.
func (a *actor) hold(job keelson.Job[task], pop history.Op) {
	held := func(kind history.Kind) history.Op { return history.Op{Kind: kind, Name: pop.Name, Number: pop.Number} }
	if a.oneIn(8) {
		extend := held(history.Extend)
		extend.Span = 2 * pop.Span
		a.try(extend, func(ctx context.Context, op *history.Op) error { return job.Extend(ctx, a.client, op.Span) })
	}
	if a.oneIn(16) {
		a.rest(2 * pop.Span) // as often as not, past the end of the lease
	}
	switch a.IntN(16) {
	case 0: // abandoned
	case 1, 2:
		a.try(held(history.Release), func(ctx context.Context, _ *history.Op) error {
			return job.ReleaseAfter(ctx, a.client, nil, a.upTo(50*time.Millisecond))
		})
	case 3, 4, 5, 6, 7, 8:
		a.ackWithReceipt(held(history.Ack), job)
	default:
		a.try(held(history.Ack), func(ctx context.Context, _ *history.Op) error { return job.Ack(ctx, a.client) })
	}
}

// ackWithReceipt acks and appends in one transaction, which goes into the record as both.
func (a *actor) ackWithReceipt(ack history.Op, job keelson.Job[task]) {
	ack.Value = a.token()
	var offset keelson.Pending[uint64]
	ack = a.try(ack, func(ctx context.Context, _ *history.Op) error {
		return a.client.Transact(ctx, func(tx *keelson.Tx) error {
			var err error
			if offset, err = streams.AppendTx(tx, job.Payload.Route, ack.Value); err != nil {
				return err
			}
			return job.AckTx(tx)
		})
	})
	receipt := ack
	receipt.Kind, receipt.Name, receipt.Values = history.Append, job.Payload.Route, []string{ack.Value}
	receipt.Number, _ = offset.Get() // it has one if the ack is done
	a.Record(receipt)
}

// QueueCounts fills a queue that nobody consumes, and counts it. Some of its jobs stay leased or delayed throughout.
func QueueCounts(ctx context.Context, l *Load) (Finish, error) {
	const kept = 32
	var leased []keelson.Job[string]
	for _, route := range routed("stock", kept) {
		route := routeOf(route)
		_, delayed := stock.Push(ctx, l.sessions[0], route, keelson.PushOptions{Route: route, Delay: 24 * time.Hour})
		_, ready := stock.Push(ctx, l.sessions[0], route, keelson.PushOptions{Route: route})
		err := errors.Join(delayed, ready)
		if err != nil {
			return nil, err
		}
		job, err := stock.Pop(ctx, l.sessions[0], keelson.PopOptions{Lease: 24 * time.Hour})
		if err != nil {
			return nil, err
		}
		leased = append(leased, job)
	}
	count := func(a *actor, leases uint64) (history.Op, request) {
		return history.Op{Kind: history.Count, Name: "stock", Expect: fmt.Sprint(kept, leases, 0)}, func(ctx context.Context, op *history.Op) error {
			info, err := stock.Describe(ctx, a.client)
			op.Number, op.Value = info.Ready, fmt.Sprint(info.Waiting, info.Leased, info.Dead)
			return err
		}
	}
	l.write(2, 40*time.Millisecond, func(a *actor) {
		a.try(history.Op{Kind: history.PushIdle, Name: "stock"}, func(ctx context.Context, _ *history.Op) error {
			_, err := stock.Push(ctx, a.client, "", keelson.PushOptions{Route: a.token()})
			return err
		})
	})
	l.write(3, 40*time.Millisecond, func(a *actor) { a.try(count(a, kept)) })
	return func(ctx context.Context) error {
		for _, job := range leased {
			if err := job.Ack(ctx, l.sessions[0]); err != nil {
				return fmt.Errorf("a lease of a day did not last: %w", err)
			}
		}
		a := l.newActor()
		op, send := count(a, 0)
		return a.must(ctx, op, send)
	}, nil
}
