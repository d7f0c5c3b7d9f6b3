package bench

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// leadTime lets every part hear when the first phase starts before it does.
	leadTime = 300 * time.Millisecond
	// DrainLimit is how long after the last deadline every booking must have ended, unless Options.Drain says otherwise.
	DrainLimit = 60 * time.Second
	// quietTime without a step, once nothing more is due, means that the rest was not observed.
	quietTime = time.Second
)

var errDrained = errors.New("the run has drained")

// play goes through the phases and the drain.
func (r *run) play(ctx context.Context) error {
	lastDue := r.lastDue()
	r.source.Start = time.Now().Add(leadTime).Truncate(time.Millisecond)
	r.crew.start(r.source.Start)
	if r.Addr != "" {
		r.say("The first phase starts at %.3f, in Unix time.", float64(r.source.Start.UnixMilli())/1000)
	}

	watching, stopWatching := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching(nil)
	watchers.Go(func() { r.showProgress(watching) })
	watchers.Go(func() { r.keepCold(watching) })

	drained := make(chan struct{})
	tasks := []func() error{
		func() error { return r.watchCosts(ctx) },
		func() error { return r.watchFootprint(ctx) },
		func() error { return r.watchLogs(ctx) },
		func() error { return r.watchMachine(ctx) },
		func() error { return r.watchStored(ctx) },
		func() error { return r.watchStores(ctx) },
		func() error { return r.injectFaults(ctx) },
		func() error { return r.profile(ctx) },
		func() error { return r.audit.OutrunRetention(ctx, r.source, drained) },
		func() error {
			defer close(drained)
			return r.drain(ctx, lastDue)
		},
	}
	err := parallel.Each(tasks, func(task func() error) error {
		err := task()
		if err != nil {
			r.abort(err)
		}
		return err
	})
	if err != nil {
		return err
	}
	stopWatching(errDrained)
	r.say("Auditing.")
	r.drained = time.Now()
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	return r.audit.AwaitEnds(ctx, r.source, r.source.Start.Add(lastDue+r.drainLimit()))
}

// lastDue is the last deadline of a booking or a lease, or the end of the last phase or fault.
func (r *run) lastDue() time.Duration {
	w := r.Workload
	last := max(w.Length(), w.LeasedJobs.ExpireAt.Duration())
	for _, f := range w.Faults {
		last = max(last, (f.At + f.For).Duration())
	}
	longest := workload.Seconds(max(w.Timeout[1], w.SignalAfter[1])).Duration() + w.TimeoutAlign.Duration()
	for i := r.schedule.Len() - 1; i >= 0 && r.schedule.Arrival(i)+longest > last; i-- {
		b := r.schedule.Booking(i)
		last = max(last, b.Deadline)
		if b.Signaled {
			last = max(last, b.SignalAt)
		}
	}
	return last
}

func (r *run) drainLimit() time.Duration { return cmp.Or(r.Drain, DrainLimit) }

func (r *run) now() time.Duration { return time.Since(r.source.Start) }

func (r *run) sleepUntil(ctx context.Context, t time.Duration) error {
	wait.For(ctx, t-r.now())
	return context.Cause(ctx)
}

// drain returns when the observations say that all is done, or have stopped coming. The cluster has
// the last word, but asking it while bookings still run would disturb their figures.
func (r *run) drain(ctx context.Context, lastDue time.Duration) error {
	for t := r.Workload.Length(); t < lastDue+r.drainLimit(); t += 100 * time.Millisecond {
		if err := r.sleepUntil(ctx, t); err != nil {
			return err
		}
		counts, idle := r.crew.progress()
		quiet := time.Since(counts.lastStep)
		ended := counts.ended == r.schedule.Len() && counts.jobs == r.Workload.LeasedJobs.Count && quiet > quietTime/10
		if idle && (ended || t > lastDue+quietTime && quiet > quietTime) {
			return nil
		}
	}
	r.say("The run has not drained %s after its last deadline. What is unfinished will fail the audit.", r.drainLimit())
	return nil
}
