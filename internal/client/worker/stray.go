package worker

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/internal/client/driver"
)

// A step's code may make a request under a context that is not its own, such as context.Background(). Such a stray request
// must stop the attempt's clock like any other, so the attempt is found by its goroutine. Asking for a goroutine's id is slow,
// so attempts are listed by it only once the process has made a stray request. Those that had begun by then share one stopwatch.
var (
	hasWorkers, hasStrays atomic.Bool
	stopwatchByGoroutine  sync.Map
	unlistedStopwatch     driver.Stopwatch
)

// callStepCode marks the stack of a goroutine that is inside a step's code.
//
//go:noinline
func callStepCode(ctx context.Context, code func(context.Context) Attempt) Attempt { return code(ctx) }

var stepFrame = func() uintptr {
	var frame [1]uintptr
	callStepCode(context.Background(), func(context.Context) Attempt {
		runtime.Callers(2, frame[:])
		return Attempt{}
	})
	return frame[0]
}()

// CallersStopwatch is the stopwatch of the attempt whose code the calling goroutine runs, or nil.
func CallersStopwatch() *driver.Stopwatch {
	if !hasWorkers.Load() || !OnStack(stepFrame) {
		return nil
	}
	hasStrays.Store(true)
	if stopwatch, ok := stopwatchByGoroutine.Load(GoroutineID()); ok {
		return stopwatch.(*driver.Stopwatch)
	}
	return &unlistedStopwatch
}

// callListed calls a step's code where CallersStopwatch can find its clock.
func (c *attemptClock) callListed(code func(context.Context) Attempt) Attempt {
	if !c.unlisted {
		id := GoroutineID()
		stopwatchByGoroutine.Store(id, &c.stopwatch)
		defer stopwatchByGoroutine.Delete(id)
	}
	return callStepCode(c, code)
}

// GoroutineID cuts the number out of the "goroutine 7 [running]:" with which a stack trace begins.
func GoroutineID() string {
	trace := make([]byte, 64)
	return string(bytes.Fields(trace[:runtime.Stack(trace, false)])[1])
}
