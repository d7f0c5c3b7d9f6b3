package worker

import (
	"fmt"

	"keelson.dev/keelson/api"
)

// Only a time-out that the user has chosen abandons a call. A slow call looks like one that hangs, and a second attempt beside it may
// double its effect. So the default time-out only ends the call's context. The call is then overdue, and its code is waited for.

// overdueCallsSince is the first format with Retry.overdue.
const overdueCallsSince = 13

// isAwaited tells whether code that has outlasted its time-out is still waited for. A cancel, a lost race or a stop ends that.
func (e *execution) isAwaited() bool {
	if !e.policy.TimeoutGrows || e.step.kind != api.StepKind_STEP_KIND_CALL || e.wasCutShort() {
		return false
	}
	s := e.step
	x := &s.run.worker.executions
	x.mu.Lock() // Once the code has left the list, its goroutine changes the branch.
	defer x.mu.Unlock()
	return !isClosed(e.left) && s.run.ctx.Err() == nil && s.cancellation() == nil
}

// reportOverdue has home list the run as failing, if the call becomes overdue. It is called by the watcher, and tells whether it has.
func (e *execution) reportOverdue() bool {
	if _, soonest, _ := e.read(); soonest+stopGrace > 0 || !e.isAwaited() {
		return false
	}
	s, r, w := e.step, e.step.run, e.step.run.worker
	why := fmt.Sprintf("the call has taken longer than its default time-out of %v, and is waited for: "+
		"give it a time-out of its own, after which it is abandoned", e.policy.Timeout)
	w.failureLogs.Do(func() { w.Logger.Warn("keelson: "+why, "workflow", r.Workflow, "run", s.RunID(), "step", s.name) })
	if w.Driver.HasFormat(overdueCallsSince) {
		step := &api.Step{Hold: r.Hold, Place: &s.place, Name: s.name, Kind: s.kind, Retry: &api.Retry{Postponed: true, Overdue: true, Error: why}}
		go w.contained(func() { // It fails only if the run is no longer held.
			_, _ = w.Driver.Do(r.ctx, &api.Command{Namespace: w.Namespace, Step: step})
		})()
	}
	return true
}
