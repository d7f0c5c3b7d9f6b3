package keelsontest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
)

// reading is what the node says of all that decides whether the clock may skip, and how far.
type reading struct {
	runs      []keelson.RunInfo
	schedules []keelson.ScheduleInfo
	// rolledBack has the ids of the runs that wait for a later version of their code.
	rolledBack map[string]bool
	// delayedUntil is zero unless a workflow's queue has a delayed job. None is due before then.
	delayedUntil time.Time
	busy         bool
	// paced says that work waits for a limit's rate, which counts real time.
	paced bool
}

func (e *Env) read(ctx context.Context) (r reading, err error) {
	e.mu.Lock()
	handled := maps.Clone(e.handled)
	e.mu.Unlock()
	r.rolledBack = map[string]bool{}
	for bulk, err := range e.Client.Bulks(ctx) {
		if err != nil {
			return r, err
		}
		r.busy = r.busy || bulk.Status == keelson.BulkRunning
	}
	var held uint64
	for _, h := range handled {
		queue := h.queue
		if queue == "" {
			continue
		}
		jobs, err := keelson.NewQueue[[]byte](queue).Describe(ctx, e.Client)
		if err != nil {
			return r, err
		}
		r.busy = r.busy || jobs.Ready > 0
		if jobs.Waiting > 0 {
			due, err := e.node.NextTimer(ctx, onlyPartition, api.DefaultNamespace, queue)
			if err != nil {
				return r, err
			}
			r.delayedUntil = earliest(r.delayedUntil, due)
		}
		held += jobs.Held
	}
	for run, err := range e.Client.Runs(ctx) {
		if err != nil {
			return r, err
		}
		h, served := handled[run.Workflow]
		run.Served = served // The node learns of the worker a moment later.
		r.busy = r.busy || run.Status == keelson.RunRunning || run.Status == keelson.RunReady && served
		if errors.Is(run.Err, keelson.ErrMismatch) && h.version < run.NeedsVersion {
			r.rolledBack[run.ID] = true
			run.WakeAt = time.Time{} // Its back-off leads nowhere.
		}
		r.runs = append(r.runs, run)
		if run.HeldBy != nil {
			held++
		}
	}
	stopped, err := e.stoppedByLimits(ctx, &r, handled)
	if err != nil {
		return r, err
	}
	r.busy = r.busy || held > stopped // The rest are about to go on.
	for schedule, err := range e.Client.Schedules(ctx) {
		if err != nil {
			return r, err
		}
		r.schedules = append(r.schedules, schedule)
	}
	return r, nil
}

// stoppedByLimits counts the work that waits at a limit which has been reached. A limit hears of a
// run's end a moment later, so one that counts more runs than there are is about to let more go.
func (e *Env) stoppedByLimits(ctx context.Context, r *reading, handled map[string]handler) (stopped uint64, err error) {
	for usage, err := range e.Client.LimitUsage(ctx, keelson.LimitUsageFilter{Held: true}) {
		if err != nil {
			return 0, err
		}
		var active uint64
		for _, run := range r.runs {
			under := run.Workflow == usage.Workflow || usage.Queue != "" && handled[run.Workflow].queue == usage.Queue
			held := run.HeldBy != nil && *run.HeldBy == usage.LimitInfo
			if under && !held && run.EndedAt.IsZero() && (usage.Key == "" || usage.Key == run.FairnessKey) {
				active++
			}
		}
		r.paced = r.paced || usage.AtRate
		if usage.AtRate || usage.AtConcurrency && active >= usage.Active {
			stopped += usage.Held
		}
	}
	return stopped, nil
}

func (r reading) find(runID string) *keelson.RunInfo {
	if i := slices.IndexFunc(r.runs, func(run keelson.RunInfo) bool { return run.ID == runID }); i >= 0 {
		return &r.runs[i]
	}
	return nil
}

// whyNotEnded says why a run has not ended.
func (r reading) whyNotEnded(runID string) string {
	switch run := r.find(runID); {
	case run == nil:
		return "has not started, or its retention is over: see Options.RunRetention"
	case !run.Served:
		return fmt.Sprintf("has no worker: call Handle for the workflow %q with env.Worker", run.Workflow)
	case run.AwaitsChildren:
		return "waits for its canceled children to end before it compensates: do their workflows have a worker?"
	case run.HeldBy != nil:
		return "is held by a limit"
	case len(run.OpenSteps) > 0 && run.OpenSteps[0].Signal != "":
		return fmt.Sprintf("waits for the signal %q", run.OpenSteps[0].Signal)
	case len(run.OpenSteps) > 0 && run.OpenSteps[0].ChildID != "":
		return fmt.Sprintf("waits for its child %q", run.OpenSteps[0].ChildID)
	case len(run.OpenSteps) > 0 && len(run.OpenSteps[0].Signals)+len(run.OpenSteps[0].ChildIDs) > 0:
		return fmt.Sprintf("waits for the first of %q", slices.Concat(run.OpenSteps[0].Signals, run.OpenSteps[0].ChildIDs))
	default:
		return "is " + string(run.Status)
	}
}

func isBlocked(run keelson.RunInfo) bool {
	isFull := errors.Is(run.Err, keelson.ErrTooLarge) && run.EndedAt.IsZero()
	return isFull || errors.Is(run.Err, keelson.ErrPanic) || errors.Is(run.Err, keelson.ErrMismatch)
}

// stuck tells of a run that only other code could move on. To wait for a version is no fault, unless the test awaits that run.
func (r reading) stuck(awaited string) error {
	for _, run := range r.runs {
		if isBlocked(run) && (!r.rolledBack[run.ID] || run.ID == awaited) {
			return fmt.Errorf("keelsontest: run %q is stuck: %w", run.ID, run.Err)
		}
		for _, step := range run.OpenSteps {
			if step.Attempts >= maxAttempts {
				return fmt.Errorf("keelsontest: step %q of run %q has failed %d times: %s",
					step.Name, run.ID, step.Attempts, step.LastError)
			}
		}
	}
	return nil
}

// nextTimer is zero if there is none.
func (r reading) nextTimer() time.Time {
	next := r.delayedUntil
	for _, run := range r.runs {
		next = earliest(next, run.WakeAt)
		for _, step := range run.OpenSteps {
			next = earliest(next, step.WakeAt)
		}
	}
	for _, schedule := range r.schedules {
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
