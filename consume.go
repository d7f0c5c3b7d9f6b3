package keelson

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

const (
	defaultConcurrency = 16
	// jobsPerPop bounds what one pop asks for. More room than that is filled by pops side by side.
	jobsPerPop = 128
	// stopGrace is how long a consumer that was told to stop goes on trying to report what it has done.
	stopGrace = time.Second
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
	// Route takes only jobs that live there.
	Route string
	// Logger hears of jobs that could not be acked or released. The default is slog.Default().
	Logger *slog.Logger
}

// Consume calls handle for the queue's jobs until ctx ends, then waits for the calls under way and,
// for at most a second more, for their acks. It then returns nil. It leases only as many jobs as it can start at once, and extends each lease while
// handle runs. A job is acked if handle returns nil, and released if it fails or panics.
// One that the [PayloadCodec] cannot open is given back, and loses no attempt.
//
// The context that handle is given ends with ctx, or when the lease is lost. handle may ack the job
// itself, in a Tx with the writes that the job stands for: they then apply exactly once. See [ErrAcked].
func (q Queue[T]) Consume(ctx context.Context, c *Client, opts ConsumeOptions, handle func(context.Context, Job[T]) error) error {
	if opts.Concurrency < 0 {
		return invalidf("the concurrency is %d, and must not be negative", opts.Concurrency)
	}
	opts.Concurrency = cmp.Or(opts.Concurrency, defaultConcurrency)
	opts.Lease = cmp.Or(opts.Lease, api.DefaultJobLease)
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	k := &consumer[T]{queue: q, client: c, opts: opts, handle: handle, places: make(chan struct{}, opts.Concurrency)}

	popping, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for range 1 + (opts.Concurrency-1)/jobsPerPop {
		k.running.Go(func() { stop(k.feed(popping, ctx)) })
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
func (k *consumer[T]) feed(popping, handling context.Context) error {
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
				k.work(handling, job, asked)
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

// work handles one job, and acks or releases it.
func (k *consumer[T]) work(ctx context.Context, raw *api.Job, asked time.Time) {
	// The lease began no earlier than it was asked for, but its answer may have been so long on its way,
	// or the codec so slow, that another consumer has the job by now.
	isOurs := func() bool {
		unready := ctx.Err()
		if unready == nil && driver.Since(asked) > k.opts.Lease/3 {
			asked = time.Now()
			unready = k.extend(ctx, Lease(raw.Lease), asked)
		}
		if unready != nil {
			k.client.driver.GiveBack(k.client.namespace, raw)
		}
		return unready == nil
	}
	if !isOurs() {
		return
	}
	var job Job[T]
	failure := job.fill(k.client.sealer, raw)
	if errors.Is(failure, ErrCodec) {
		k.opts.Logger.Warn("a job was given back, since the payload codec could not open it", "queue", k.queue.name, "job", job.ID, "error", failure)
		select {
		case <-time.After(min(codecPause, k.opts.Lease/3)):
		case <-ctx.Done():
		}
		k.client.driver.GiveBack(k.client.namespace, raw)
		return
	}
	if failure == nil {
		if !isOurs() {
			return
		}
		failure = k.handleLeased(ctx, job, asked)
	}
	reporting, cancel := withGrace(ctx, time.Now().Add(k.opts.Lease))
	defer cancel()
	var err error
	switch {
	case errors.Is(failure, ErrAcked):
	case failure == nil:
		err = job.Ack(reporting, k.client)
	case ctx.Err() != nil:
		err = job.ReleaseAfter(reporting, k.client, failure, 0)
	default:
		err = job.Release(reporting, k.client, failure)
	}
	// A lost lease is no news: handle has acked the job itself, or another consumer has it now.
	if err != nil && !errors.Is(err, ErrLeaseLost) {
		k.opts.Logger.Warn("a job's outcome was not recorded, so it may run again", "queue", k.queue.name, "job", job.ID, "error", err)
	}
}

// withGrace returns a context for reporting the outcome of work that was done under ctx. The report
// is worth making even while shutting down, but must not hold the shutdown up while the cluster is
// away. So the context ends at the deadline, or stopGrace after ctx has ended.
func withGrace(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	graceful, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	stopWatching := context.AfterFunc(ctx, func() { time.AfterFunc(stopGrace, cancel) })
	return graceful, func() {
		stopWatching()
		cancel()
	}
}

// handleLeased calls handle, and meanwhile keeps the lease, which began no earlier than asked.
func (k *consumer[T]) handleLeased(ctx context.Context, job Job[T], asked time.Time) (err error) {
	third := k.opts.Lease / 3
	handling, lose := context.WithCancelCause(ctx)
	defer lose(nil)
	// A handler that winds down slowly after ctx has ended still needs its lease.
	holding, letGo := context.WithCancel(context.WithoutCancel(ctx))
	defer letGo()
	keeper := time.AfterFunc(time.Until(asked.Add(third)), func() { lose(k.keepLease(holding, job.Lease, asked)) })
	defer keeper.Stop()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return k.handle(handling, job)
}

// keepLease extends a lease whenever a third of it has passed, and returns when that fails or ctx ends.
func (k *consumer[T]) keepLease(ctx context.Context, lease Lease, since time.Time) error {
	for {
		sent := time.Now()
		if err := k.extend(ctx, lease, since); err != nil {
			return err
		}
		since = sent
		select {
		case <-time.After(time.Until(sent.Add(k.opts.Lease / 3))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// extend gives up once a lease that is counted from since has run out.
func (k *consumer[T]) extend(ctx context.Context, lease Lease, since time.Time) error {
	inTime, cancel := context.WithDeadline(ctx, since.Add(k.opts.Lease))
	defer cancel()
	return lease.Extend(inTime, k.client, k.opts.Lease)
}
