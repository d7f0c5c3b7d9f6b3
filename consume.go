package keelson

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

const (
	defaultConcurrency = 16
	// jobsPerPop bounds what one pop asks for. More room than that is filled by pops side by side.
	jobsPerPop = 128
	// codecPause is how long a consumer keeps a job that its codec cannot open. It would otherwise pop that in a tight loop.
	codecPause = time.Second
)

// ErrAcked is for a handler of [Queue.Consume] to return once it has acked its job itself. That saves
// the request with which Consume would try to.
var ErrAcked = errors.New("the handler has acked the job")

// ConsumeOptions tune [Queue.Consume].
type ConsumeOptions struct {
	// Concurrency is how many jobs are handled at once. The default is 16.
	Concurrency int
	// Lease is how long a job stays with a consumer that has died. The default is 30 seconds.
	Lease time.Duration
	// StopTimeout is how long handlers may go on once the consumer is told to stop, before their contexts
	// end. The default is 25 seconds, and a negative value is no time at all.
	StopTimeout time.Duration
	// Route takes only jobs that live there.
	Route string
	// Logger hears of jobs that could not be acked or released. The default is slog.Default().
	Logger *slog.Logger
}

// Consume calls handle for the queue's jobs until ctx ends, then waits for the calls under way and,
// for at most three seconds more, for their acks. It then returns nil. It leases only as many jobs as it can start at once, and extends each lease while
// the codec and handle run. A job is acked if handle returns nil, and released if it fails or panics.
// One that the [PayloadCodec] cannot open is given back, and loses no attempt.
//
// The context that handle is given ends [ConsumeOptions.StopTimeout] after ctx, or when the lease is lost.
// A job that is cut short by a stop is given back too, and loses no attempt. handle may ack the job
// itself, in a Tx with the writes that the job stands for: they then apply exactly once. That does not end its context. See [ErrAcked].
func (q Queue[T]) Consume(ctx context.Context, c *Client, opts ConsumeOptions, handle func(context.Context, Job[T]) error) error {
	if opts.Concurrency < 0 {
		return invalidf("the concurrency is %d, and must not be negative", opts.Concurrency)
	}
	opts.Concurrency = cmp.Or(opts.Concurrency, defaultConcurrency)
	opts.Lease = cmp.Or(opts.Lease, api.DefaultJobLease)
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	k := &consumer[T]{queue: q, client: c, opts: opts, handle: handle, places: make(chan struct{}, opts.Concurrency)}

	handling, cutShort := outlive(ctx, stopTimeoutOf(opts.StopTimeout))
	defer cutShort(nil)
	popping, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for range 1 + (opts.Concurrency-1)/jobsPerPop {
		k.running.Go(func() { stop(k.feed(ctx, popping, handling)) })
	}
	k.running.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(popping)
}

type consumer[T any] struct {
	queue   Queue[T]
	client  *Client
	opts    ConsumeOptions
	handle  func(context.Context, Job[T]) error
	places  chan struct{} // holds one token for each job that is being popped or handled
	running sync.WaitGroup
}

// feed pops jobs for as many places as are free, and starts them.
func (k *consumer[T]) feed(ctx, popping, handling context.Context) error {
	for {
		places, err := k.reserve(popping)
		if err != nil {
			return err
		}
		asked := time.Now()
		jobs, err := k.queue.pop(popping, k.client, PopOptions{Lease: k.opts.Lease, Route: k.opts.Route}, places, api.MaxDuration)
		for range places - len(jobs) {
			<-k.places
		}
		for _, job := range jobs {
			k.running.Go(func() {
				k.work(ctx, handling, job, asked)
				<-k.places
			})
		}
		// An outage that outlasts the retry window is no reason to stop.
		if err != nil && !errors.Is(err, ErrTooOld) {
			return err
		}
	}
}

// reserve waits for one free place, and takes as many more as there are, up to jobsPerPop.
func (k *consumer[T]) reserve(ctx context.Context) (places int, err error) {
	select {
	case k.places <- struct{}{}:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for places = 1; places < jobsPerPop; places++ {
		select {
		case k.places <- struct{}{}:
		default:
			return places, nil
		}
	}
	return places, nil
}

// work handles one job, and acks or releases it. ctx ends when the consumer is told to stop, and handling when its handlers must.
func (k *consumer[T]) work(ctx, handling context.Context, raw *api.Job, asked time.Time) {
	giveBack := func() { k.giveBack(ctx, raw) }
	if ctx.Err() != nil {
		giveBack()
		return
	}
	leased, lose := context.WithCancelCause(handling)
	defer lose(nil)
	ownEnds, stopWatching := k.client.driver.WatchOwnEnds(raw.Lease)
	defer stopWatching()
	keeper := keepLease(ctx, k.client, raw, k.opts.Lease, asked, func(err error) {
		if !ownEnds.Applied(errors.Is(err, ErrLeaseLost)) {
			lose(err)
		}
	})
	defer keeper.stop()
	var job Job[T]
	failure := job.fill(k.client.sealer, raw)
	if errors.Is(failure, ErrCodec) {
		k.opts.Logger.Warn("a job was given back, since the payload codec could not open it", "queue", k.queue.name, "job", job.ID, "error", failure)
		select {
		case <-time.After(min(codecPause, k.opts.Lease/3)):
		case <-ctx.Done():
		}
		giveBack()
		return
	}
	if failure == nil {
		if keeper.confirm(ctx) != nil || ctx.Err() != nil || leased.Err() != nil {
			giveBack()
			return
		}
		failure = runHandler(func() error { return k.handle(leased, job) })
	}
	keeper.stop()
	// A handler may use the consumer's context in place of its own, and is then cut short at once.
	if failure != nil && !errors.Is(failure, ErrAcked) && (handling.Err() != nil || isEndOf(ctx, failure)) {
		giveBack()
		return
	}
	k.report(ctx, job, failure)
}

// giveBack takes as much time as an ack may, since the process may exit next, and a lease that runs out costs an attempt.
func (k *consumer[T]) giveBack(ctx context.Context, job *api.Job) {
	leaseEnd := time.Now().Add(k.opts.Lease)
	finishInGrace(ctx, leaseEnd, func(ctx context.Context) {
		if err := k.client.driver.GiveBackAndWait(ctx, k.client.namespace, job.Lease); err != nil && driver.Refusal(err).GetCode() != api.Code_CODE_LEASE_LOST {
			k.opts.Logger.Warn("keelson: a job could not be given back, and may lose an attempt", "queue", k.queue.name, "job", job.Id, "error", err)
		}
	})
}

// report acks or releases a job, by what its handler has returned.
func (k *consumer[T]) report(ctx context.Context, job Job[T], failure error) {
	reporting, cancel := withGrace(ctx, time.Now().Add(k.opts.Lease))
	defer cancel()
	var err error
	switch {
	case errors.Is(failure, ErrAcked):
	case failure == nil:
		err = job.Ack(reporting, k.client)
	default:
		err = job.Release(reporting, k.client, failure)
	}
	// A lost lease is no news: handle has acked the job itself, or another consumer has it now.
	if err != nil && !errors.Is(err, ErrLeaseLost) {
		k.opts.Logger.Warn("a job's outcome was not recorded, so it may run again", "queue", k.queue.name, "job", job.ID, "error", err)
	}
}
