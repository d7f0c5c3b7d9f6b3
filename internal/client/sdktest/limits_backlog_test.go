package sdktest_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// admitted makes some requests at once, so that they share entries, and counts those that no full backlog refuses.
func (f fixture) admitted(requests int, send func(i int) error) (int, error) {
	var all sync.WaitGroup
	var n atomic.Int32
	errs := make([]error, requests)
	for i := range requests {
		all.Go(func() {
			if err := send(i); !errors.Is(err, keelson.ErrBacklogFull) {
				n.Add(1)
				errs[i] = err
			}
		})
	}
	all.Wait()
	return int(n.Load()), errors.Join(errs...)
}

func TestPartitionsShareTheBoundOfABacklog(t *testing.T) {
	f := newFixture(t, nodetest.Options{Partitions: 2})
	f.ok(chores.SetLimit(f.ctx, f.client, keelson.Limit{Backlog: 10}))
	push := func(i int) error {
		return errorOf(chores.Push(f.ctx, f.client, i, keelson.PushOptions{Route: fmt.Sprint(i)}))
	}
	f.gives(10)(f.admitted(60, push))
	f.awaitCounts(keelson.QueueInfo{Ready: 10})

	f.ok(chores.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1}))
	f.gives(0)(f.admitted(4, push))
	f.ok(chores.RemoveLimit(f.ctx, f.client, keelson.RemoveLimitOptions{Backlog: true}))
	f.gives([]keelson.Limit{{Concurrency: 1}})(gathered(f.client.Limits(f.ctx), func(l keelson.LimitInfo) keelson.Limit { return l.Limit }))
	f.gives(4)(f.admitted(4, push))
	f.fails(chores.SetLimit(f.ctx, f.client, keelson.Limit{EachKey: true, Backlog: 1}), keelson.ErrInvalid)
}

func TestAFullQueueRefusesOnlyNewWorkFromOutside(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(chores.SetLimit(f.ctx, f.client, keelson.Limit{Backlog: 2}))
	here := keelson.PushOptions{Route: "r"}
	push := func(key string) error {
		return errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{Route: "r", IdempotencyKey: key}))
	}
	f.ok(errors.Join(push("a"), push("b"), push("a")))
	f.fails(push("c"), keelson.ErrBacklogFull, keelson.ErrOverloaded)

	job, err := chores.Pop(f.ctx, f.client, keelson.PopOptions{Lease: time.Hour})
	f.ok(err)
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { // There is room for one.
		return errors.Join(errorOf(chores.PushTx(tx, 2, here)), errorOf(chores.PushTx(tx, 3, here)))
	}))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return errors.Join(job.AckTx(tx), errorOf(chores.PushTx(tx, 4, here))) }))
	feed, worker := keelson.NewWorkflow[int, int]("feed"), keelson.NewWorker(f.client)
	feed.Handle(worker, func(run *keelson.Run, n int) (int, error) {
		return keelson.Commit(run, "push", func(tx *keelson.Tx) (int, error) {
			return n, errors.Join(errorOf(chores.PushTx(tx, n, here)), errorOf(chores.PushTx(tx.Outbox(), n, keelson.PushOptions{Route: "far"})))
		})
	})
	f.background(worker.Run)
	f.gives(5)(feed.Execute(f.ctx, f.client, "feed", 5))
	f.awaitCounts(keelson.QueueInfo{Ready: 6})

	for range 5 {
		f.fails(push("c"), keelson.ErrBacklogFull)
		f.ok(errorOf(chores.Pop(f.ctx, f.client, keelson.PopOptions{Lease: time.Hour})))
	}
	f.ok(push("c"))
}

func TestAWorkflowsBacklogCountsRunsThatWaitForAWorkerOrALimit(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	errand, proceed := keelson.NewWorkflow[int, int]("errand"), keelson.NewSignal[int]("proceed")
	f.ok(errand.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 1, Backlog: 3}))
	start := func(i int) error { return errorOf(errand.Start(f.ctx, f.client, fmt.Sprint(i), 0)) }
	f.ok(start(100))
	f.gives(2)(f.admitted(20, start))
	f.ok(start(100))
	f.ok(errorOf(proceed.Send(f.ctx, f.client, "100", 7)))

	worker := keelson.NewWorker(f.client)
	errand.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return proceed.Wait(run, time.Hour) })
	f.background(worker.Run)
	f.gives(7)(errand.Await(f.ctx, f.client, "100"))
	f.ok(start(101))
}
