package worker

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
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
	return b.doStep(s, func() *api.Event {
		defer func() { s.turn.Pass() }() // The run may stop before the command is sent.
		return s.attemptUntilRecorded(func(conflict *api.Error) (*api.Command, *api.StepOutcome) {
			if s.run.OpenCommitsFirst && s.path != "" && s.open == nil && s.opening == nil { // Its code may be what kills the run's workers.
				return s.commandToOpen(), nil
			}
			if conflict != nil {
				if why := s.awaitRerun(conflict, lost); why != "" {
					return s.postponed(cmp.Or(conflict.Current.GetKey(), name), why), nil
				}
			}
			slot := api.RouteSlot(s.run.worker.Namespace, cmp.Or(s.site, api.Route(s.RunID())))
			attempt := s.try(policy, func(ctx context.Context) Attempt { return code(ctx, slot) })
			if lost := s.confirmFailure(policy, attempt); lost != nil {
				return nil, lost
			}
			return s.commandFor(policy, attempt), nil
		})
	})
}

// Track is called by a commit's code before its first read. The reads are needed even if the code never returns.
func (b *Branch) Track(reads *driver.Reads) { b.reads.Store(reads) }

// Interrupted is called by a commit's code that does not return, as after a panic, with what is known of its attempt.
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

// confirmFailure gives the outcome of an attempt that has panicked or would be retried, if it had read something stale.
// A failure that is final needs no such check, since its record carries the conditions.
func (s *step) confirmFailure(policy Policy, attempt Attempt) *api.StepOutcome {
	conflict := attempt.Conflict
	if attempt.Failure != nil && !attempt.heldUp && !attempt.Permanent && !policy.isLast(s.failures) {
		conflict = s.confirm()
	}
	if conflict == nil {
		return nil
	}
	return s.afterLosing(conflict, attempt.Conditions)
}

// afterLosing gives the outcome of an attempt whose reads were found stale. If its busy key is in another partition,
// it asks for a visit, since without a turn there the next attempt would lose as well.
func (s *step) afterLosing(conflict *api.Error, reads []*api.Condition) *api.StepOutcome {
	if s.site == "" && s.readBusyKey {
		cmd := s.command()
		for _, condition := range reads { // A mistaken attempt may have read other routes too.
			if key := conflict.Current.GetKey(); key == "" || condition.Route() == api.Route(key) {
				cmd.Conditions = append(cmd.Conditions, condition)
			}
		}
		if outcome := s.beginVisit(cmd); outcome != nil {
			return outcome
		}
	}
	return &api.StepOutcome{Refusal: conflict}
}

// confirmRefusal turns the refusal of an attempt's command into a conflict, if the command was made from something stale.
func (s *step) confirmRefusal(cmd *api.Command, outcome *api.StepOutcome) *api.StepOutcome {
	if driver.OverflowsByTurn(cmd, outcome.Refusal) {
		return &api.StepOutcome{Refusal: driver.TurnTooLarge}
	}
	if driver.SkipsConditions(outcome.Refusal) {
		if conflict := s.confirm(); conflict != nil {
			return s.afterLosing(conflict, cmd.Conditions)
		}
	}
	return outcome
}

// awaitRerun returns when a step that has lost may try again, or with why it should be put off.
func (s *step) awaitRerun(conflict *api.Error, lost func(context.Context, *api.Error)) (why string) {
	if s.conflicts%maxConflicts == 0 {
		return fmt.Sprintf("%d conflicts in a row, the last: %s", maxConflicts, conflict.Message)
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
