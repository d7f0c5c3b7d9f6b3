package keelsontest

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	// A node does not tell when a delayed job is due. So while a workflow's queue has one, the clock
	// skips by a second, or by this fraction of what it has skipped so far.
	strideFraction = 100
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

// reading is all that decides whether the clock may skip, and how far.
type reading struct {
	runs      []keelson.RunInfo
	schedules []keelson.ScheduleInfo
	delayed   uint64
	busy      bool
	// paced says that work waits for a limit's rate, which counts real time.
	paced bool
}

// skip moves the clock from timer to timer, until a time has come or a run has ended.
//
// A scene takes several requests, and work can move from a queue to a run between them. So the node
// is at rest only if two scenes in a row are the same.
func (e *Env) skip(ctx context.Context, until time.Time, runID string) error {
	e.startWorker()
	began, moved := e.Now(), time.Now()
	for last := (reading{busy: true}); ; {
		now := e.Now()
		seen, err := e.read(ctx)
		if err != nil {
			if e, ok := errors.AsType[*keelson.Error](err); ok && runID != "" && !last.busy {
				e.Message = "it " + last.whyNotEnded(runID) + ": " + e.Message
			}
			return err
		}
		if run := seen.find(runID); run != nil && !run.EndedAt.IsZero() {
			return nil
		}
		if err := seen.stuck(); err != nil {
			return err
		}
		atRest := !seen.busy && reflect.DeepEqual(seen, last)
		last = seen
		timer := seen.nextTimer(now.Add(max(time.Second, now.Sub(began)/strideFraction)))
		next := earliest(timer, until)
		if !atRest || !next.IsZero() || seen.paced {
			moved = time.Now()
		}
		switch {
		case time.Since(moved) > maxStandstill:
			return fmt.Errorf("keelsontest: nothing has moved for %v, and no timer is set: run %q %s", maxStandstill, runID, seen.whyNotEnded(runID))
		case !atRest || next.IsZero() || !timer.IsZero() && !timer.After(now):
			time.Sleep(readEvery)
		case !next.After(now):
			return nil
		default:
			e.clock.skipTo(next)
			last.busy = true
		}
	}
}

func (e *Env) read(ctx context.Context) (s reading, err error) {
	e.mu.Lock()
	queues := maps.Clone(e.queues)
	e.mu.Unlock()
	var held uint64
	for _, queue := range queues {
		if queue == "" {
			continue
		}
		jobs, err := keelson.NewQueue[[]byte](queue).Describe(ctx, e.Client)
		if err != nil {
			return s, err
		}
		s.busy = s.busy || jobs.Ready > 0
		s.delayed = s.delayed + jobs.Waiting
		held += jobs.Held
	}
	for run, err := range e.Client.Runs(ctx) {
		if err != nil {
			return s, err
		}
		_, handled := queues[run.Workflow]
		run.Served = handled // The node learns of the worker a moment later.
		s.busy = s.busy || run.Status == keelson.RunRunning || run.Status == keelson.RunReady && handled
		s.runs = append(s.runs, run)
		if run.HeldBy != nil {
			held++
		}
	}
	stopped, err := e.stoppedByLimits(ctx, &s, queues)
	if err != nil {
		return s, err
	}
	s.busy = s.busy || held > stopped // The rest are about to go on.
	for schedule, err := range e.Client.Schedules(ctx) {
		if err != nil {
			return s, err
		}
		s.schedules = append(s.schedules, schedule)
	}
	return s, nil
}

// stoppedByLimits counts the work that waits at a limit which has been reached. A limit hears of a
// run's end a moment later, so one that counts more runs than there are has not.
func (e *Env) stoppedByLimits(ctx context.Context, s *reading, queues map[string]string) (stopped uint64, err error) {
	for usage, err := range e.Client.LimitUsage(ctx, keelson.LimitUsageFilter{Held: true}) {
		if err != nil {
			return 0, err
		}
		var active uint64
		for _, run := range s.runs {
			under := run.Workflow == usage.Workflow || usage.Queue != "" && queues[run.Workflow] == usage.Queue
			held := run.HeldBy != nil && *run.HeldBy == usage.LimitInfo
			if under && !held && run.EndedAt.IsZero() && (usage.Key == "" || usage.Key == run.FairnessKey) {
				active++
			}
		}
		s.paced = s.paced || usage.AtRate
		if usage.AtRate || usage.AtConcurrency && active >= usage.Active {
			stopped += usage.Held
		}
	}
	return stopped, nil
}

func (s reading) find(runID string) *keelson.RunInfo {
	if i := slices.IndexFunc(s.runs, func(run keelson.RunInfo) bool { return run.ID == runID }); i >= 0 {
		return &s.runs[i]
	}
	return nil
}

// whyNotEnded says why a run has not ended.
func (s reading) whyNotEnded(runID string) string {
	switch run := s.find(runID); {
	case run == nil:
		return "has not started"
	case !run.Served:
		return fmt.Sprintf("has no worker: call Handle for the workflow %q with env.Worker", run.Workflow)
	case run.HeldBy != nil:
		return "is held by a limit"
	case len(run.OpenSteps) > 0 && run.OpenSteps[0].Signal != "":
		return fmt.Sprintf("waits for the signal %q", run.OpenSteps[0].Signal)
	case len(run.OpenSteps) > 0 && run.OpenSteps[0].ChildID != "":
		return fmt.Sprintf("waits for its child %q", run.OpenSteps[0].ChildID)
	default:
		return "is " + string(run.Status)
	}
}

// stuck tells of a run that only other code could move on.
func (s reading) stuck() error {
	for _, run := range s.runs {
		if errors.Is(run.Err, keelson.ErrPanic) || errors.Is(run.Err, keelson.ErrMismatch) {
			return fmt.Errorf("keelsontest: run %q is stuck: %w", run.ID, run.Err)
		}
		for _, step := range run.OpenSteps {
			if step.Attempts >= maxAttempts {
				return fmt.Errorf("keelsontest: step %q of run %q has failed %d times: %s", step.Name, run.ID, step.Attempts, step.LastError)
			}
		}
	}
	return nil
}

// nextTimer is zero if there is none. stride stands in for the time of a delayed job.
func (s reading) nextTimer(stride time.Time) (next time.Time) {
	if s.delayed > 0 {
		next = stride
	}
	for _, run := range s.runs {
		next = earliest(next, run.WakeAt)
		for _, step := range run.OpenSteps {
			next = earliest(next, step.WakeAt)
		}
	}
	for _, schedule := range s.schedules {
		next = earliest(next, schedule.NextAt)
	}
	return next
}

// earliest takes the zero time for never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
