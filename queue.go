package keelson

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
)

// ErrNoJob is the error of a [Queue.PopFrom] or a [Queue.PopTx] that found no job ready.
var ErrNoJob = ownError("no_job", "no job is ready")

// Queue is a handle on a work queue whose payloads are each a T. Its jobs are spread over all
// partitions, and consumers see them as one queue.
type Queue[T any] struct{ name string }

// NewQueue declares a queue. It exists from its first push.
func NewQueue[T any](name string) Queue[T] { return Queue[T]{name} }

// Job is a payload, and the lease under which it is worked on. Call Ack when the work is done.
// Otherwise the job is handed out again when the lease ends.
type Job[T any] struct {
	Lease
	ID      string
	Payload T
	// FencingToken rises with each lease of the job, so that outside systems can refuse a former holder.
	FencingToken uint64
	// Attempt counts from 1.
	Attempt  int
	PushedAt time.Time
	// LastError is what the last Release said.
	LastError string
	// Undelivered is nil except in the queue [Undelivered].
	Undelivered *UndeliveredInfo
}

func (j *Job[T]) fill(s sealer, raw *api.Job) error {
	*j = Job[T]{Lease: Lease(raw.Lease), ID: raw.Id, FencingToken: raw.FencingToken, Attempt: int(raw.Attempt),
		PushedAt: timeOf(raw.PushedAtMs).UTC(), LastError: s.showText(raw.LastError), Undelivered: undeliveredInfoOf(raw.Undelivered)}
	data, err := s.openJob(raw)
	if err == nil {
		j.Payload, err = codec.Decode[T](data)
	}
	if err != nil {
		return fmt.Errorf("queue %q, job %s: %w", raw.Queue, raw.Id, err)
	}
	return nil
}

// PushOptions say where and when a job is ready. The zero value is anywhere, at once.
type PushOptions struct {
	// Route is where the job lives, and so which names can share a Tx with its ack. The default is
	// the route of RunID or OrderKey, or else that of the Tx, or else any.
	Route string
	// Delay is how long it takes until the job is ready.
	Delay time.Duration
	// Higher priorities go first, strictly so within a partition.
	Priority uint8
	// Jobs with one OrderKey are handed out one at a time, in the order pushed. One that [Workflow.HandleQueue]
	// has turned into a run keeps the next waiting until that run has ended.
	OrderKey string
	// Ready jobs of one priority take turns by FairnessKey, so that one tenant cannot starve the rest.
	FairnessKey string
	// MaxAttempts is how many leases may end without an ack before the job is a dead letter. The default is 10.
	MaxAttempts int
	// RunID names the run that the job becomes, if a worker starts workflows from this queue.
	RunID string
	// IdempotencyKey is as in [WriteOptions]. A push in a transaction can have none.
	IdempotencyKey string
}

// anySpellingSince is the first format that takes a run's input for the same text with quotes and without.
const anySpellingSince = 10

// Push adds a job, and returns its id.
func (q Queue[T]) Push(ctx context.Context, c *Client, payload T, options ...PushOptions) (id string, err error) {
	opts, err := optionsOf(options)
	if err != nil {
		return "", err
	}
	w := q.push(payload, opts)
	if _, isText := any(&payload).(*string); isText && opts.RunID != "" && opts.IdempotencyKey != "" {
		// Earlier releases did not quote it. They may have made this push, or may repeat it.
		text, _ := encode(payload) // w has any error.
		switch bare := withPayload(w.effect, text); {
		case bytes.Equal(text, w.effect.GetPush().Payload):
		case c.sealer.codec != nil:
			w.digested = bare
		case c.driver.HasFormat(anySpellingSince):
			w.respelled = bare
		default:
			w.effect, w.respelled = bare, w.effect
		}
	}
	result, err := c.write(ctx, w, WriteOptions{IdempotencyKey: opts.IdempotencyKey})
	return result.GetPush().GetJobId(), err
}

// PushTx is [Queue.Push] in a transaction or an outbox.
func (q Queue[T]) PushTx(w Writer, payload T, options ...PushOptions) (Pending[string], error) {
	opts, err := optionsOf(options)
	if opts.IdempotencyKey != "" {
		err = invalidf("a push in a transaction cannot have an idempotency key: give the key to TransactOnce. A step applies once without one")
	}
	push := q.push(payload, opts)
	push.err = cmp.Or(err, push.err)
	return pendingOf[string](w, push)
}

func (q Queue[T]) push(payload T, opts PushOptions) write {
	store := encode[T]
	if opts.RunID != "" { // The cluster compares it with the input of other starts of that run.
		store = encodeForRun[T]
	}
	data, err := store(payload)
	push := &api.Push{Queue: q.name, Payload: data, Route: opts.Route, DelayMs: api.Millis(opts.Delay), Priority: uint32(opts.Priority),
		OrderKey: opts.OrderKey, FairnessKey: opts.FairnessKey, MaxAttempts: uint32(opts.MaxAttempts), RunId: opts.RunID}
	err = cmp.Or(err, checkCount("MaxAttempts", opts.MaxAttempts))
	return write{effect: &api.Effect{Kind: &api.Effect_Push{Push: push}}, err: err, ofNothing: isNothing[T]()}
}

// PopOptions are about the lease, and which jobs will do.
type PopOptions struct {
	// Lease is how long the job is the caller's. The default is 30 seconds.
	Lease time.Duration
	// Route takes only jobs that live there.
	Route string
}

// Pop waits until a job is ready in any partition, and leases it. Most programs want [Queue.Consume].
// It passes over a job whose lease ran out on its way here, so ask for far more than a round trip.
// If the payload is not a T, the job comes with the error, so that it can be released.
// So it does if the [PayloadCodec] cannot open it, and that lease counts as an attempt only if you release the job.
func (q Queue[T]) Pop(ctx context.Context, c *Client, options ...PopOptions) (job Job[T], err error) {
	opts, err := optionsOf(options)
	if err != nil {
		return job, err
	}
	for {
		jobs, err := q.pop(ctx, c, opts, 1, api.MaxDuration)
		if err != nil {
			return job, err
		}
		if job, err = openPopped[T](ctx, c, jobs[0], opts.Lease); job.Lease != "" || !errors.Is(err, ErrLeaseLost) {
			return job, err
		}
	}
}

func (q Queue[T]) pop(ctx context.Context, c *Client, opts PopOptions, limit int, wait time.Duration) ([]*api.Job, error) {
	if err := checkOutsideTx(ctx); err != nil {
		return nil, err
	}
	pop := &api.Pop{Queue: q.name, Limit: uint32(limit), LeaseMs: api.Millis(opts.Lease), Route: opts.Route}
	jobs, err := c.driver.Pop(ctx, c.namespace, pop, wait)
	return jobs, publicError(err)
}

// PopFrom leases a ready job of the route that the options name. It does not wait, and fails with
// ErrNoJob if there is none, or with ErrLeaseLost if two leases run out on their way here.
func (q Queue[T]) PopFrom(ctx context.Context, c *Client, opts PopOptions) (job Job[T], err error) {
	if opts.Route == "" {
		return job, invalidf("PopFrom needs a route: use Pop to take a job from anywhere")
	}
	jobs, err := q.pop(ctx, c, opts, 1, 0)
	if err != nil {
		return job, err
	}
	if len(jobs) == 0 {
		return job, ErrNoJob
	}
	return openPopped[T](ctx, c, jobs[0], opts.Lease)
}

// PopTx is [Queue.PopFrom] in a transaction. The route may be left out, and is then that of the
// transaction's other names. If no job is ready the transaction still commits, and [Pending.Get]
// returns ErrNoJob. If the commit's answer was so slow that the lease is lost, the transaction's other writes stand,
// and Get returns ErrLeaseLost.
//
// In a workflow step the answer is the recorded one, and the run holds the job until it is acked or released. During calls the
// worker extends the lease. If that has run out, the next [Call] fails with ErrLeaseLost and is not made.
func (q Queue[T]) PopTx(tx *Tx, options ...PopOptions) (Pending[Job[T]], error) {
	return pendingOf[Job[T]](tx, q.popFrom(optionsOf(options)))
}

func (q Queue[T]) popFrom(opts PopOptions, err error) write {
	pop := &api.Pop{Queue: q.name, LeaseMs: api.Millis(opts.Lease), Route: opts.Route}
	return write{effect: &api.Effect{Kind: &api.Effect_Pop{Pop: pop}}, err: err}
}

// Lease is the hold on a job. It can be passed to another process. Its methods fail with
// ErrLeaseLost once it has ended, and in a Tx the commit does.
type Lease string

// Ack ends the job for good.
func (l Lease) Ack(ctx context.Context, c *Client) error { return c.apply(ctx, l.ack()) }

// AckTx is [Lease.Ack] in a transaction, whose writes then apply exactly once for the job.
func (l Lease) AckTx(tx *Tx) error { return tx.add(l.ack()) }

func (l Lease) ack() write {
	return write{effect: &api.Effect{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: string(l)}}}}
}

// Extend makes the lease last at least d from now.
func (l Lease) Extend(ctx context.Context, c *Client, d time.Duration) error {
	return c.apply(ctx, l.extend(d))
}

// ExtendTx is [Lease.Extend] in a transaction.
func (l Lease) ExtendTx(tx *Tx, d time.Duration) error { return tx.add(l.extend(d)) }

func (l Lease) extend(d time.Duration) write {
	return write{effect: &api.Effect{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: string(l), LeaseMs: api.Millis(d)}}}}
}

// Release gives the job back, to be ready after a delay that doubles with each attempt. cause, which
// may be nil, becomes its LastError.
func (l Lease) Release(ctx context.Context, c *Client, cause error) error {
	return c.apply(ctx, l.release(cause, nil))
}

// ReleaseTx is [Lease.Release] in a transaction.
func (l Lease) ReleaseTx(tx *Tx, cause error) error { return tx.add(l.release(cause, nil)) }

// ReleaseAfter is Release with a delay of the caller's choice.
func (l Lease) ReleaseAfter(ctx context.Context, c *Client, cause error, delay time.Duration) error {
	return c.apply(ctx, l.release(cause, new(api.Millis(delay))))
}

// ReleaseAfterTx is [Lease.ReleaseAfter] in a transaction.
func (l Lease) ReleaseAfterTx(tx *Tx, cause error, delay time.Duration) error {
	return tx.add(l.release(cause, new(api.Millis(delay))))
}

func (l Lease) release(cause error, delayMs *int64) write {
	release := &api.Release{Lease: string(l), DelayMs: delayMs}
	if cause != nil {
		release.Error = api.CleanText(cause.Error())
	}
	return write{effect: &api.Effect{Kind: &api.Effect_Release{Release: release}}}
}

// QueueInfo counts a queue's jobs.
type QueueInfo struct {
	// Ready jobs can be popped now.
	Ready uint64
	// Waiting jobs are delayed, or behind another with the same order key.
	Waiting uint64
	// Leased jobs are being worked on.
	Leased uint64
	// Dead jobs have used up their attempts: see [Queue.DeadLetters].
	Dead uint64
	// Held jobs wait for a [Limit]. [Client.LimitUsage] says whose they are.
	Held uint64
}

// Describe adds up the counts of all partitions.
func (q Queue[T]) Describe(ctx context.Context, c *Client) (QueueInfo, error) {
	info, err := c.cluster().DescribeQueue(ctx, c.namespace, q.name)
	return QueueInfo{
		Ready: info.GetReady(), Waiting: info.GetWaiting(), Leased: info.GetLeased(), Dead: info.GetDead(), Held: info.GetHeld(),
	}, publicError(err)
}

// DeadLetters yields the jobs that have used up their attempts. They have no lease. One whose payload is
// not a T comes with an error, and the loop may go on. Any other error is the last thing yielded.
func (q Queue[T]) DeadLetters(ctx context.Context, c *Client) iter.Seq2[Job[T], error] {
	return func(yield func(Job[T], error) bool) {
		for raw, err := range c.cluster().DeadLetters(ctx, c.namespace, &api.ListDead{Queue: q.name}) {
			var job Job[T]
			if err == nil {
				err = withOutcome(job.fill(c.sealer, raw), ErrNotApplied)
			}
			if !yield(job, publicError(err)) {
				return
			}
		}
	}
}

// Redrive makes a dead letter ready again, with fresh attempts. It returns how many that was.
func (q Queue[T]) Redrive(ctx context.Context, c *Client, jobID string) (int, error) {
	if jobID == "" {
		return 0, invalidf("the job's id is empty: to redrive all dead letters, use RedriveAll")
	}
	return redrive(ctx, c, &api.Redrive{Queue: q.name, JobId: jobID})
}

// RedriveAll is [Queue.Redrive] for every dead letter. It returns how many, also along with an error.
func (q Queue[T]) RedriveAll(ctx context.Context, c *Client) (int, error) {
	return redrive(ctx, c, &api.Redrive{Queue: q.name})
}

// Discard deletes a dead letter for good. It returns how many that was.
func (q Queue[T]) Discard(ctx context.Context, c *Client, jobID string) (int, error) {
	if jobID == "" {
		return 0, invalidf("the job's id is empty: to delete all dead letters, use DiscardAll")
	}
	return redrive(ctx, c, &api.Redrive{Queue: q.name, JobId: jobID, Discard: true})
}

// DiscardAll is [Queue.Discard] for every dead letter. It returns how many, also along with an error.
func (q Queue[T]) DiscardAll(ctx context.Context, c *Client) (int, error) {
	return redrive(ctx, c, &api.Redrive{Queue: q.name, Discard: true})
}

func redrive(ctx context.Context, c *Client, request *api.Redrive) (int, error) {
	if err := checkOutsideTx(ctx); err != nil {
		return 0, err
	}
	result, err := c.driver.Redrive(ctx, c.namespace, request)
	return int(result.Jobs), publicError(err)
}
