package keelson

import (
	"cmp"
	"context"
	"errors"
	"time"
)

const (
	// defaultStopTimeout leaves time to hand work over before Kubernetes or ECS kills the process, which is after 30 seconds.
	defaultStopTimeout = 25 * time.Second
	// reportGrace is how long a consumer that was told to stop goes on trying to report what it has done.
	// It outlasts a change of leader or a few slow syncs, and with defaultStopTimeout stays below those 30 seconds.
	reportGrace = 3 * time.Second
)

// stopTimeoutOf reads the option StopTimeout of a worker or a consumer.
func stopTimeoutOf(option time.Duration) time.Duration {
	return max(cmp.Or(option, defaultStopTimeout), 0)
}

// outlive returns a context that ends grace after ctx, with the same cause. The caller must cancel it.
func outlive(ctx context.Context, grace time.Duration) (context.Context, context.CancelCauseFunc) {
	later, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(grace):
			cancel(context.Cause(ctx))
		case <-later.Done():
		}
	})
	return later, func(cause error) {
		stopWatching()
		cancel(cause)
	}
}

// withGrace returns a context for reporting the outcome of work that was done under ctx. The report
// is worth making even while shutting down, but must not hold the shutdown up while the cluster is
// away. So the context ends at the deadline, or reportGrace after ctx has ended.
func withGrace(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	graceful, end := outlive(ctx, reportGrace)
	inTime, cancel := context.WithDeadline(graceful, deadline)
	return inTime, func() {
		cancel()
		end(nil)
	}
}

// finishInGrace waits for a report as long as withGrace allows, and then leaves it to go on in the background, until the deadline.
func finishInGrace(ctx context.Context, deadline time.Time, report func(context.Context)) {
	waiting, done := withGrace(ctx, deadline)
	go func() {
		defer done()
		reporting, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
		report(reporting)
	}()
	<-waiting.Done()
}

// isEndOf tells whether ctx has ended, and err only says so.
func isEndOf(ctx context.Context, err error) bool {
	return ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx)))
}
