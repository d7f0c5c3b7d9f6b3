package part

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// consumerWidth is how many of the leased jobs are handled at once, when they come back.
const consumerWidth = 8192

// LeasedJobs is the workload's second queue. Each payload is the job's number.
var LeasedJobs = keelson.NewQueue[int]("leased")

func (g *generator) pushLeasedJobs(ctx context.Context) error {
	return parallel.Count(g.LeasedJobs.Count, setUpWidth, func(job int) error {
		_, err := LeasedJobs.Push(ctx, g.shippers, job, keelson.PushOptions{})
		return err
	})
}

// leaseJobs pops every job and abandons it. Then it is another client's consumer, which waits for them.
func (g *generator) leaseJobs(ctx context.Context) {
	jobs := g.LeasedJobs
	if jobs.Count == 0 {
		return
	}
	expiry := g.start.Add(jobs.ExpireAt.Duration())
	err := parallel.Count(jobs.Count, setUpWidth, func(int) error {
		left := time.Until(expiry)
		if left <= 0 {
			return errors.New("it is expire_at_s, and not all are held yet")
		}
		_, err := LeasedJobs.Pop(ctx, g.bystanders, keelson.PopOptions{Lease: left})
		return err
	})
	if err == nil {
		err = LeasedJobs.Consume(ctx, g.readers, keelson.ConsumeOptions{Concurrency: consumerWidth}, func(_ context.Context, job keelson.Job[int]) error {
			g.observe(timeline.JobPopped, job.Payload)
			// An outage may outlast this lease too. The job then comes again.
			err := job.Ack(ctx, g.readers)
			if !errors.Is(err, keelson.ErrLeaseLost) && g.answered(ctx, err, "the ack", job.Payload) {
				g.observe(timeline.JobAcked, job.Payload)
			}
			return keelson.ErrAcked
		})
	}
	if ctx.Err() == nil {
		g.fail(fmt.Errorf("the leased jobs: %w", err))
	}
}
