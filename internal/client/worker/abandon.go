package worker

import (
	"context"
	"fmt"
	"runtime"

	"keelson.dev/keelson/api"
)

// Go cannot stop code that ignores its context. Once such code has outlasted its time-out, and is not overdue, its watcher abandons it.
// The attempt has then failed, and the run stands down, so that a replay parts the workflow's variables from that code. If the
// code ever returns, its goroutine ends. Only a call's success is then still of use: see late.go.
//
// The main line's code runs in the branch's own goroutine, which is lost with it, so the watcher records the failure in its place.
// An arm must be able to go on beside another's call, so its code runs apart, in a goroutine of its own.

// runsApart tells whether the branch outlives the code, should that be abandoned.
func (e *execution) runsApart() bool { return e.step.path != "" && !e.policy.TakesBranch }

// callApart is call in another goroutine. It ends the branch's if that one does not return, unless the code is abandoned first.
func (e *execution) callApart(code func(context.Context) Attempt) Attempt {
	var attempt *Attempt
	over, released := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(over)
		defer func() {
			if cause := recover(); cause != nil {
				e.step.run.stopAfterUnwinding(cause)
			}
		}()
		attempt = new(e.call(func(ctx context.Context) Attempt {
			defer close(released)
			return code(ctx)
		}))
	}()
	select {
	case <-over:
		if attempt == nil {
			runtime.Goexit()
		}
		return *attempt
	case <-e.wasAbandoned:
	}
	s, w := e.step, e.step.run.worker
	defer close(e.replaced)
	if s.kind == api.StepKind_STEP_KIND_CALL { // The step gives its own back, and the code this one.
		w.calls.takeAnother(s.name)
	}
	if w.Remote != nil { // What relays the code uses the branch until it has detached itself.
		<-released
	}
	if !s.mayStayAfter(s.failures + 1) { // Otherwise that begins after the back-off.
		s.BeginStandingDown()
	}
	failed := e.noteAbandoned()
	if failed.heldUp && s.kind == api.StepKind_STEP_KIND_CALL && (w.Remote != nil || e.hasUsedToken()) { // Remote code tells that only as it ends.
		s.retireToken()
	}
	if conflict := s.confirm(); conflict != nil {
		return Attempt{Conflict: conflict}
	}
	return failed
}

// replaceBranch does what the branch's goroutine would, had the code returned an error at its time-out. It does not return.
func (e *execution) replaceBranch() {
	s, r := e.step, e.step.run
	defer close(e.replaced)
	defer func() { s.unwound(recover()) }()
	defer s.endAttempt(nil)
	s.endCall()
	attempt := s.orLateSuccess(e.noteAbandoned())
	s.attempted(attempt)
	if s.confirm() != nil {
		s.standDown() // The attempt does not count, and the next activation makes another.
	}
	r.leaveIfStopped()
	s.complete(s.send(s.commandFor(e.policy, attempt)), nil)
	s.standDown()
}

// noteAbandoned gives the attempt's failure.
func (e *execution) noteAbandoned() Attempt {
	s, r := e.step, e.step.run
	s.abandoned = e
	r.worker.failureLogs.Do(func() {
		r.worker.Logger.Warn("keelson: a step's code has ignored its context and outlasted its time-out, and is left running",
			"workflow", r.Workflow, "run", s.RunID(), "step", s.name, "timeout", e.policy.Timeout)
	})
	return Attempt{heldUp: e.wasHeldUpAtDeadline(), Failure: r.worker.EncodeFailure(fmt.Errorf(
		"the attempt took longer than %v, and its code did not return when its context ended: %w", e.policy.Timeout, context.DeadlineExceeded))}
}

// endAbandoned is for the goroutine of abandoned code that has returned. It does not return.
func (e *execution) endAbandoned(result []byte) {
	s, w := e.step, e.step.run.worker
	isCall := s.kind == api.StepKind_STEP_KIND_CALL
	isForHome := e.succeeded && isCall && !e.hasUsedToken() && !w.succeededLate(s.key, result)
	<-e.replaced // The functions that a branch's own goroutine has deferred use the step too.
	if isCall && e.runsApart() {
		w.calls.give(s.name)
	}
	if isForHome {
		w.sendLate(s.lateStep(), s.key, result)
	}
	runtime.Goexit()
}

// EndsInTime is called by a commit's code as it ends, which is then no longer abandoned. If it reports false, the code has been
// already, and must leave alone all that belongs to its step or its branch.
func EndsInTime(ctx context.Context) bool {
	c := ctx.Value(clockKey{}).(*attemptClock)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endsInTime = !c.givenUp
	return c.endsInTime
}

// giveUp comes before anybody but the attempt's code changes its step. It reports false if it is too late for that.
func (c *attemptClock) giveUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.givenUp = !c.endsInTime
	return c.givenUp
}
