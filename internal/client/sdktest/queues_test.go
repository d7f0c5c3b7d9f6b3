package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

var chores = keelson.NewQueue[int]("chores")

// awaitCounts returns once the queue has these counts.
func (f fixture) awaitCounts(want keelson.QueueInfo) {
	f.Helper()
	for {
		info, err := chores.Describe(f.ctx, f.client)
		f.ok(err)
		if info == want {
			return
		}
	}
}

func TestAJobsLifeFromPushThroughDeadLetterToAck(t *testing.T) {
	f := newFixture(t, threePartitions)
	pop := func() keelson.Job[int] {
		job, err := chores.Pop(f.ctx, f.client, keelson.PopOptions{Lease: time.Hour})
		f.ok(err)
		return job
	}
	id, err := chores.Push(f.ctx, f.client, 7, keelson.PushOptions{MaxAttempts: 2, Delay: 20 * time.Millisecond})
	f.ok(err)
	first := pop()
	f.ok(first.ReleaseAfter(f.ctx, f.client, errors.New("\xff"+strings.Repeat("é", 5000)), 0))
	second := pop()
	if second.ID != id || second.Attempt != 2 || second.FencingToken <= first.FencingToken || !strings.HasPrefix(second.LastError, "?é") {
		t.Fatalf("popped %+v, then %+v", first, second)
	}
	f.fails(first.Ack(f.ctx, f.client), keelson.ErrLeaseLost)
	f.fails(first.Extend(f.ctx, f.client, time.Hour), keelson.ErrLeaseLost)
	f.ok(second.Release(f.ctx, f.client, nil))
	f.gives([]string{id})(gathered(chores.DeadLetters(f.ctx, f.client), func(job keelson.Job[int]) string { return job.ID }))
	f.fails(errorOf(chores.Discard(f.ctx, f.client, "")), keelson.ErrInvalid)
	f.fails(errorOf(chores.Redrive(f.ctx, f.client, "")), keelson.ErrInvalid)
	f.gives(1)(chores.Redrive(f.ctx, f.client, id))
	f.ok(pop().Ack(f.ctx, f.client))
	f.gives(keelson.QueueInfo{})(chores.Describe(f.ctx, f.client))

	ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	f.fails(errorOf(chores.Pop(ctx, f.client, keelson.PopOptions{})), context.DeadlineExceeded, keelson.ErrNotApplied)
	f.fails(errorOf(keelson.NewQueue[int]("").Pop(f.ctx, f.client, keelson.PopOptions{})), keelson.ErrInvalid)
}

func TestConsumersApplyEachJobOnceWhileNodesStop(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 3, Partitions: 3})
	const rounds, each = 3, 60
	done := keelson.NewCounters("")
	for range 2 {
		client := f.in("").client
		f.background(func(ctx context.Context) error {
			return chores.Consume(ctx, client, keelson.ConsumeOptions{Lease: 2 * time.Second}, func(ctx context.Context, job keelson.Job[int]) error {
				return client.Transact(ctx, func(tx *keelson.Tx) error {
					return errors.Join(job.AckTx(tx), errorOf(done.AddTx(tx, fmt.Sprint(job.Payload), 1)))
				})
			})
		})
	}
	for i := range rounds * each {
		f.ok(errorOf(chores.Push(f.ctx, f.client, i, keelson.PushOptions{Route: fmt.Sprint(i), MaxAttempts: 1000})))
		if i%each == each/2 {
			f.cluster.Restart(i / each)
		}
	}
	f.awaitCounts(keelson.QueueInfo{})
	for i := range rounds * each {
		f.gives(int64(1))(done.Get(f.ctx, f.client, fmt.Sprint(i)))
	}
}

func TestConsumeLeasesOnlyWhatItCanStartAndHandsBackAtTheEnd(t *testing.T) {
	f := newFixture(t, threePartitions)
	for i := range 30 {
		f.ok(errorOf(chores.Push(f.ctx, f.client, i, keelson.PushOptions{})))
	}
	started := make(chan struct{}, 30)
	stop := f.background(func(ctx context.Context) error {
		return chores.Consume(ctx, f.client, keelson.ConsumeOptions{Concurrency: 2, Lease: time.Hour, StopTimeout: -1}, func(ctx context.Context, _ keelson.Job[int]) error {
			started <- struct{}{}
			<-ctx.Done()
			return ctx.Err()
		})
	})
	received(f, started)
	received(f, started)
	f.gives(keelson.QueueInfo{Ready: 28, Leased: 2})(chores.Describe(f.ctx, f.client))
	stop()
	f.gives(keelson.QueueInfo{Ready: 30})(chores.Describe(f.ctx, f.client))
}

func TestConsumeMakesDeadLettersOfErrorsPanicsAndBadPayloads(t *testing.T) {
	f := newFixture(t, threePartitions)
	once := keelson.PushOptions{MaxAttempts: 1, Route: "r"}
	f.ok(errors.Join(errorOf(chores.Push(f.ctx, f.client, 1, once)), errorOf(chores.Push(f.ctx, f.client, 2, once)), errorOf(chores.Push(f.ctx, f.client, 3, once)),
		errorOf(keelson.NewQueue[string]("chores").Push(f.ctx, f.client, "four", once))))
	f.background(func(ctx context.Context) error {
		return chores.Consume(ctx, f.client, keelson.ConsumeOptions{Lease: time.Hour}, func(_ context.Context, job keelson.Job[int]) error {
			switch job.Payload {
			case 1:
				return errors.New("one")
			case 2:
				panic("two")
			}
			return nil
		})
	})
	f.awaitCounts(keelson.QueueInfo{Dead: 3})
	causes, err := gathered(keelson.NewQueue[string]("chores").DeadLetters(f.ctx, f.client), func(job keelson.Job[string]) string { return job.LastError })
	f.ok(err)
	if causes[0] != "one" || causes[1] != "panic: two" || !strings.Contains(causes[2], `"four" is not a int`) {
		t.Errorf("the causes are %q", causes)
	}
}

func TestConsumeExtendsLeasesAndTellsAHandlerThatHasLostOne(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	const lease = 4 * time.Second
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1})))
	held, lost := make(chan keelson.Job[int], 1), make(chan error, 1)
	f.background(func(ctx context.Context) error {
		return chores.Consume(ctx, f.client, keelson.ConsumeOptions{Lease: lease}, func(ctx context.Context, job keelson.Job[int]) error {
			held <- job
			<-ctx.Done()
			lost <- context.Cause(ctx)
			return nil
		})
	})
	job := received(f, held)
	// A job that is ready only when the first lease would have ended serves as the cluster's clock.
	clock := keelson.NewQueue[int]("clock")
	f.ok(errorOf(clock.Push(f.ctx, f.client, 0, keelson.PushOptions{Delay: lease})))
	f.ok(errorOf(clock.Pop(f.ctx, f.client, keelson.PopOptions{})))
	other, _ := f.slowClient() // An ack through its own client would be the handler's.
	f.ok(job.Ack(f.ctx, other))
	f.fails(received(f, lost), keelson.ErrLeaseLost)
}

func TestRedriveAllRevivesEachDeadLetterOnce(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	const jobs, perTx = 10_000, 250
	mails := keelson.NewQueue[int]("mails")
	for from := 0; from < jobs; from += perTx {
		f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			for n := from; n < from+perTx; n++ {
				if _, err := mails.PushTx(tx, n, keelson.PushOptions{MaxAttempts: 1}); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	var mended atomic.Bool
	var attempts [jobs]atomic.Int64
	f.background(func(ctx context.Context) error {
		return mails.Consume(ctx, f.client, keelson.ConsumeOptions{Concurrency: 256}, func(_ context.Context, job keelson.Job[int]) error {
			attempts[job.Payload].Add(1)
			if !mended.Load() || job.Payload%10 == 0 { // One in ten is bad for good.
				return errors.New("refused")
			}
			return nil
		})
	})
	idle := func() bool {
		info, err := mails.Describe(f.ctx, f.client)
		return err == nil && info.Ready+info.Leased+info.Waiting == 0
	}
	f.cluster.Await("all jobs to die", idle)

	mended.Store(true)
	revived, err := mails.RedriveAll(f.ctx, f.client)
	f.ok(err)
	f.cluster.Await("the revived jobs to be handled", idle)
	var never, repeatedly int
	for n := range attempts {
		if got := attempts[n].Load(); got < 2 {
			never++
		} else if got > 2 {
			repeatedly++
		}
	}
	if never+repeatedly > 0 {
		t.Fatalf("RedriveAll says that it revived %d of %d dead letters, but it left out %d, and revived %d more than once", revived, jobs, never, repeatedly)
	}
}

func TestRunsFromJobsWithOneOrderKeyGoOneAtATime(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	const jobs = 20
	edits := keelson.NewQueue[int]("edits")
	var want []int
	for n := range jobs {
		f.ok(errorOf(edits.Push(f.ctx, f.client, n, keelson.PushOptions{OrderKey: "shipment-7"})))
		want = append(want, n)
	}

	var mu sync.Mutex
	var applied []int
	var atOnce, most atomic.Int64
	worker := keelson.NewWorker(f.client)
	keelson.NewWorkflow[int, int]("edit").HandleQueue(worker, edits, func(run *keelson.Run, n int) (int, error) {
		return n, run.Call("apply", func(context.Context, string) error {
			now := atOnce.Add(1)
			time.Sleep(time.Duration(jobs-n) * 5 * time.Millisecond) // Earlier edits take longer.
			atOnce.Add(-1)
			mu.Lock()
			defer mu.Unlock()
			most.Store(max(most.Load(), now))
			applied = append(applied, n)
			return nil
		})
	})
	f.background(worker.Run)
	f.cluster.Await("every edit", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(applied) >= jobs
	})
	if most.Load() > 1 || !slices.Equal(applied, want) {
		t.Fatalf("%d jobs of one order key were worked on at once, and they were applied in the order %v", most.Load(), applied)
	}
}
