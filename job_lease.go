package keelson

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// leaseKeeper extends a job's lease whenever a third of it has passed. Until then it costs no goroutine.
type leaseKeeper struct {
	client *Client
	lease  Lease
	length time.Duration
	timer  *time.Timer
	cancel context.CancelFunc

	mu sync.Mutex
	// since is when the pop, or the last extension that was granted, was sent.
	since time.Time
	// inUse is set once somebody may work under the lease.
	inUse atomic.Bool
}

// keepLease keeps a lease that began no earlier than asked, also after ctx has ended. It calls lost if it cannot.
func keepLease(ctx context.Context, c *Client, job *api.Job, length time.Duration, asked time.Time, lost func(error)) *leaseKeeper {
	holding, cancel := context.WithCancel(context.WithoutCancel(ctx))
	k := &leaseKeeper{client: c, lease: Lease(job.Lease), length: length, since: asked, cancel: cancel}
	k.timer = time.AfterFunc(time.Until(asked.Add(length/3)), func() { lost(k.keep(holding)) })
	return k
}

func (k *leaseKeeper) stop() {
	k.timer.Stop()
	k.cancel()
}

func (k *leaseKeeper) age() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return driver.Since(k.since)
}

// confirm makes sure that most of the lease is left. The pop's answer may have been long on its way, or the process frozen.
func (k *leaseKeeper) confirm(ctx context.Context) error {
	if k.age() > k.length/3 {
		if err := k.extend(ctx, k.length); err != nil {
			return err
		}
	}
	k.inUse.Store(true)
	if k.age() >= k.length { // The answer had long arrived.
		return publicError(api.Errorf(api.Code_CODE_LEASE_LOST, "the job's lease has run out before it could be used"))
	}
	return nil
}

// keep returns when an extension fails, or ctx ends. Each may take as long as the lease is sure to last.
func (k *leaseKeeper) keep(ctx context.Context) error {
	for {
		left := k.length * 2 / 3 // A pop that has waited for its job does not know when the lease began.
		if k.inUse.Load() {
			left = k.length - k.age()
		}
		if err := k.extend(ctx, left); err != nil {
			return err
		}
		select {
		case <-time.After(k.length/3 - k.age()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (k *leaseKeeper) extend(ctx context.Context, timeout time.Duration) error {
	inTime, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sent := time.Now()
	if err := k.lease.Extend(inTime, k.client, k.length); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if sent.After(k.since) {
		k.since = sent
	}
	return nil
}

// unseenLeasesSince is the first format with Extend.unseen.
const unseenLeasesSince = 10

// openPopped decodes a job that has just been popped, and keeps its lease for as long as the payload codec takes.
func openPopped[T any](ctx context.Context, c *Client, raw *api.Job, length time.Duration) (job Job[T], err error) {
	if length <= 0 {
		length = api.DefaultJobLease
	}
	keeper := keepLease(ctx, c, raw, length, time.Now(), func(error) {})
	defer keeper.stop()
	err = withOutcome(job.fill(c.sealer, raw), ErrOutcomeUnknown) // The job is leased all the same.
	unsure := keeper.confirm(ctx)
	if unsure == nil && errors.Is(err, ErrCodec) {
		unsure = job.excuse(ctx, c, length)
	}
	if unsure != nil {
		c.driver.GiveBack(c.namespace, raw)
		return Job[T]{}, unsure
	}
	return job, err
}

// excuse keeps a lease from counting as an attempt if it runs out. That the codec cannot open a job is no fault of the job's.
func (l Lease) excuse(ctx context.Context, c *Client, length time.Duration) error {
	if !c.driver.HasFormat(unseenLeasesSince) {
		return nil
	}
	extend := l.extend(length)
	extend.effect.GetExtend().Unseen = true
	return c.apply(ctx, extend)
}

// openJobsOf opens in place the jobs that a transaction has popped, and lists those results. For any other, Pending.Get tries again.
func (c *Client) openJobsOf(ctx context.Context, results []*api.Result) (opened []int) {
	for i, result := range results {
		for _, job := range result.GetPop().GetJobs() {
			if plain, err := c.sealer.openJob(job); err == nil {
				job.Payload, opened = plain, append(opened, i)
			} else {
				_ = Lease(job.Lease).excuse(ctx, c, time.Millisecond) // If this fails, the lease is still the caller's, and counts.
			}
		}
	}
	return opened
}
