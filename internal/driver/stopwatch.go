package driver

import (
	"context"
	"time"
)

// Stopwatch hears how long the cluster has kept each request under a context waiting, whether or not it answered in the end.
// It hears nothing of requests that ask to wait, such as a parked pop. A context has it under StopwatchKey.
type Stopwatch interface {
	Waited(time.Duration)
}

// StopwatchKey is the key of a context's Stopwatch.
type StopwatchKey struct{}

// noteWait is deferred by whatever waits for the cluster.
func noteWait(ctx context.Context, began time.Time) {
	if stopwatch, ok := ctx.Value(StopwatchKey{}).(Stopwatch); ok {
		stopwatch.Waited(time.Since(began))
	}
}
