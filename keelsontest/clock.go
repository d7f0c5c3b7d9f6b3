package keelsontest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson"
)

const (
	// readEvery is how often a busy node is asked whether it has come to rest.
	readEvery = 200 * time.Microsecond
	// maxAttempts is the number of failed attempts at which a test stops skipping to the next.
	maxAttempts = 1000
	// maxStandstill is how long, in real time, a wait for a run lasts while nothing in the node can move.
	// Until then, another goroutine of the test may be about to send a signal.
	maxStandstill = 10 * time.Second
	// onlyPartition is the one that the node is founded with.
	onlyPartition = 1
	// maxSkip is how far the clock can get ahead of the wall clock. A time.Duration holds little more.
	maxSkip = 290 * 365 * 24 * time.Hour
)

// clock is the wall clock, plus all that has been skipped.
type clock struct {
	mu      sync.Mutex
	skipped time.Duration
}

func (c *clock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.skipped).Round(0)
}

func (c *clock) skipTo(t time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The node reads two clocks, one after the other, and must not come out just short of t.
	c.skipped = max(c.skipped, time.Until(t)+time.Millisecond)
}

// replaces tells whether the run with a uid has ended, since a later one is listed under its id. An earlier
// one is listed only while it waits for a step in another partition.
func replaces(listed *keelson.RunInfo, uid string) bool {
	return uid != "" && listed.UID != uid && !slices.ContainsFunc(listed.OpenSteps, func(s keelson.OpenStep) bool { return s.Remote })
}

// skip moves the clock from timer to timer, until a time has come or a wait for a run is over.
//
// A reading takes several requests, and work can move from a queue to a run between them. So the node
// is at rest only if two readings in a row are the same.
func (e *Env) skip(ctx context.Context, until time.Time, runID string, over func(reading) bool) error {
	if time.Until(until) > maxSkip {
		return fmt.Errorf("keelsontest: the clock cannot skip to %v, which is over 290 years away", until)
	}
	e.startWorker()
	moved := time.Now()
	for last := (reading{busy: true}); ; {
		now := e.Now()
		seen, err := e.read(ctx)
		if err != nil {
			if failure, ok := errors.AsType[*keelson.Error](err); ok && runID != "" && !last.busy {
				failure.Message = "it " + last.whyNotEnded(runID) + ": " + failure.Message
			}
			return err
		}
		if over(seen) {
			return nil
		}
		if err := seen.stuck(runID); err != nil {
			return err
		}
		atRest := !seen.busy && reflect.DeepEqual(seen, last)
		last = seen
		timer := seen.nextTimer()
		if time.Until(timer) > maxSkip {
			timer = time.Time{} // It stands for "never".
		}
		timerIsDue := !timer.IsZero() && !timer.After(now) // and so about to fire
		next := earliest(timer, until)
		if !atRest || !next.IsZero() || seen.paced {
			moved = time.Now()
		}
		switch {
		case time.Since(moved) > maxStandstill:
			return fmt.Errorf("keelsontest: nothing has moved for %v, and no timer is set: run %q %s",
				maxStandstill, runID, seen.whyNotEnded(runID))
		case !atRest || next.IsZero() || timerIsDue:
			time.Sleep(readEvery)
		case !next.After(now):
			return nil
		default:
			e.clock.skipTo(next)
			last.busy = true
		}
	}
}
