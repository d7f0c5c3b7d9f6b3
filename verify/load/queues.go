package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

const lease = 800 * time.Millisecond

func (l *Load) startQueues(ctx context.Context) error {
	narrow, slow, sdk := keelson.NewQueue[string](record.NarrowQueue), keelson.NewQueue[string](record.SlowQueue), l.auditor.sdk
	if err := errors.Join(
		narrow.SetLimit(ctx, sdk, keelson.Limit{Concurrency: record.QueueConcurrency}),
		narrow.SetLimit(ctx, sdk, keelson.Limit{EachKey: true, Concurrency: 1}),
		slow.SetLimit(ctx, sdk, keelson.Limit{Rate: record.QueueRate, Burst: record.QueueBurst}),
	); err != nil {
		return err
	}
	l.repeat(l.writers, 4, 60*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Push, Name: record.PlainQueue, Value: a.unique(), Span: time.Duration(a.IntN(2)) * time.Second})
	})
	l.repeat(l.writers, 4, 1500*time.Millisecond, func(a *actor) { pushSome(a, record.OrderedQueue, 4, a.name) })
	l.repeat(l.writers, 2, 2*time.Second, func(a *actor) { pushSome(a, record.SlowQueue, 15, "") })
	l.repeat(l.writers, 2, 3*time.Second, func(a *actor) {
		for key := range 5 {
			pushSome(a, record.NarrowQueue, 2, fmt.Sprint("tenant", key))
		}
	})
	for queue, consumers := range map[string]int{record.PlainQueue: 16, record.OrderedQueue: 6, record.NarrowQueue: 6, record.SlowQueue: 6} {
		l.repeat(l.readers, consumers, 10*time.Millisecond, func(a *actor) { consume(a, queue) })
		l.awaitEmpty(queue)
	}
	l.repeat(l.writers, 2, time.Second, func(a *actor) { pushSome(a, record.DoomedQueue, 2, "") })
	l.repeat(l.readers, 2, 10*time.Millisecond, func(a *actor) {
		if job, ok := a.pop(record.DoomedQueue); ok && a.IntN(2) == 0 {
			a.do(under(job, record.Release))
		}
	})
	l.awaitEmpty(record.DoomedQueue)
	return nil
}

// awaitEmpty has the audit wait until a queue has nothing but dead letters.
func (l *Load) awaitEmpty(queue string) {
	l.behind = append(l.behind, func(ctx context.Context) error {
		info, err := keelson.NewQueue[string](queue).Describe(ctx, l.auditor.sdk)
		if err == nil && info != (keelson.QueueInfo{Dead: info.Dead}) {
			err = fmt.Errorf("the queue %s has %+v", queue, info)
		}
		return err
	})
}

// pushSome makes a backlog, which an order or a limit then has to hold back.
func pushSome(a *actor, queue string, jobs int, key string) {
	for range jobs {
		if a.do(record.Op{Kind: record.Push, Name: queue, Value: a.unique(), Key: key}).Code == "unavailable" {
			return
		}
	}
}

// pop has little patience, since the time of a lease is known only to within its pop.
func (a *actor) pop(queue string) (job record.Op, ok bool) {
	job = a.try(record.Op{Kind: record.Pop, Name: queue, Span: lease}, 400*time.Millisecond, a.door.send)
	return job, job.Key != "" && job.Outcome == record.OK
}

// under makes a request with a job's lease.
func under(job record.Op, kind record.Kind) record.Op {
	return record.Op{Kind: kind, Name: job.Name, Key: job.Key, Value: job.Value}
}

func (a *actor) deadLetters(ctx context.Context, op *record.Op) error {
	for job, err := range keelson.NewQueue[string](op.Name).DeadLetters(ctx, a.sdk) {
		if err != nil {
			return err
		}
		op.Items = append(op.Items, record.Item{Value: job.Payload})
	}
	return nil
}

func consume(a *actor, queue string) {
	job, ok := a.pop(queue)
	if !ok {
		return
	}
	time.Sleep(a.upTo(30 * time.Millisecond))
	switch a.IntN(40) {
	case 0: // dies
		return
	case 1, 2: // is frozen until about the end of its lease
		time.Sleep(lease - 100*time.Millisecond + a.upTo(200*time.Millisecond))
	case 3:
		extend := under(job, record.Extend)
		extend.Span = 2 * lease
		a.do(extend)
		time.Sleep(lease + a.upTo(lease))
	case 4, 5: // and acks all the same
		a.do(under(job, record.Release))
	}
	a.do(under(job, record.Ack))
}
