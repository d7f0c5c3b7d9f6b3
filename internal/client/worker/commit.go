package worker

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker/steps"
)

const (
	// maxConflicts is after how many conflicts in a row a step is put off, so that the losers on
	// a busy key leave the worker's memory and show why.
	maxConflicts = 32
	// rerunPatience is how long a loser may wait to try again, before it is put off too.
	rerunPatience = 5 * time.Second
)

// Commit does a step whose result and effects are recorded together. After a conflict it calls
// lost, which may wait until its context ends, and then code again. code is told the slot that its
// command will be sent to.
func (b *Branch) Commit(
	name string, policy Policy, code func(ctx context.Context, slot uint32) Attempt, lost func(context.Context, *api.Error),
) Outcome {
	s := newStep(api.StepKind_STEP_KIND_COMMIT, name)
	s.commitCode = code
	return b.doStep(s, func() *api.Event {
		defer func() { // The run may stop before the command is sent.
			s.turn.Pass()
			s.leaveSeat(false)
		}()
		event := s.attemptUntilRecorded(func(conflict *api.Error) steps.Action {
			if s.run.OpenCommitsFirst && s.path != "" && s.open == nil && s.opening == nil { // Its code may be what kills the run's workers.
				return s.submit(s.commandToOpen(), false)
			}
			if conflict != nil {
				if why := s.awaitRerun(conflict, lost); why != "" {
					return s.putOff(cmp.Or(conflict.Current.GetKey(), name), why)
				}
			}
			slot := api.RouteSlot(s.run.worker.Namespace, cmp.Or(s.machine.Site(), api.Route(s.RunID())))
			if s.machine.MayCheckVisit() && time.Since(s.checked) > visitTrust {
				return s.machine.CheckVisit(slot)
			}
			s.slot.Store(slot)
			attempt := s.try(policy, runCode)
			return s.submitCommit(policy, &attempt)
		})
		s.leaveSeat(true)
		return event
	})
}

const tooManyVisitors = "too many others wait for a busy key in another partition"

// submitCommit gives the machine an attempt at a commit. One that leads to a visit first waits for a seat, unless others wait
// for the end of its run's probation.
func (s *step) submitCommit(policy Policy, attempt *Attempt) steps.Action {
	s.needsVersions = attempt.NeedsVersions
	s.crowded = s.crowded || s.seat != nil && time.Since(s.checked) > slowAttempt
	busy := attempt.BusyKey != ""
	if lost := s.confirmFailure(policy, *attempt); lost != nil {
		return s.machine.Lost(lost, attempt.Conditions, busy)
	}
	cmd := s.commandFor(policy, *attempt)
	if cmd.Step.Retry != nil {
		s.leaveSeat(false)
	} else if busy && !s.run.isOnProbation() && !s.awaitSeat(attempt.BusyKey) {
		return s.putOff(attempt.BusyKey, tooManyVisitors)
	}
	return s.submit(cmd, busy)
}

func (s *step) putOff(awaited, why string) steps.Action {
	s.leaveSeat(false)
	return s.submit(s.postponed(awaited, why), false)
}

// Track is called by a commit's code before its first read. The reads are needed even if the code never returns.
func (b *Branch) Track(reads *driver.Reads) { b.reads.Store(reads) }

// Interrupted is called by a commit's code that ends in time without returning, as after a panic, with what is known of its attempt.
// The worker passes the turn on.
func (b *Branch) Interrupted(attempt Attempt) { b.interrupted = &attempt }

// confirm has the log judge the last attempt's reads, for an outcome whose own command does not.
// It gives the conflict if one was stale. If there is no verdict, it leaves the run.
func (s *step) confirm() *api.Error {
	r := s.run
	reads := s.reads.Swap(nil)
	if reads == nil || r.ctx.Err() != nil {
		return nil
	}
	err := r.worker.Driver.Confirm(r.ctx, r.worker.Namespace, reads, s.turn)
	if err == nil {
		return nil
	}
	r.leaveIfStopped()
	refusal := driver.Refusal(err)
	if refusal.GetCode() != api.Code_CODE_CONFLICT {
		r.leave(r.handBack())
	}
	return refusal
}

// confirmFailure gives the conflict of an attempt that has panicked or would be retried, if it had read something stale.
// A failure that is final needs no such check, since its record carries the conditions.
func (s *step) confirmFailure(policy Policy, attempt Attempt) *api.Error {
	if attempt.Failure != nil && !attempt.heldUp && !attempt.Permanent && !policy.isLast(s.failures) {
		return s.confirm()
	}
	return attempt.Conflict
}

// awaitRerun returns when a step that has lost may try again, or with why it should be put off.
func (s *step) awaitRerun(conflict *api.Error, lost func(context.Context, *api.Error)) (why string) {
	if s.conflicts%maxConflicts == 0 {
		return fmt.Sprintf("%d conflicts in a row, the last: %s", maxConflicts, conflict.Message)
	}
	if s.needsVersions {
		s.crowded = true
	} else if s.crowded { // The line for turns must get shorter before anybody is done.
		s.leaveSeat(false)
	}
	if site := s.machine.Site(); site != "" && !s.awaitSeat(cmp.Or(conflict.Current.GetKey(), site)) {
		return tooManyVisitors
	}
	ctx, cancel := context.WithTimeout(s.run.ctx, rerunPatience)
	defer cancel()
	lost(ctx, conflict)
	s.run.leaveIfStopped()
	if ctx.Err() != nil {
		return "too many others wait to try again after a conflict: " + conflict.Message
	}
	return ""
}
