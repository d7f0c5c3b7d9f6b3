package worker

import (
	"context"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker/steps"
)

// Call does a step that acts outside of Keelson. Every attempt gets the same idempotency key.
func (b *Branch) Call(name string, policy Policy, code func(ctx context.Context, key string) Attempt) Outcome {
	s := newStep(api.StepKind_STEP_KIND_CALL, name)
	return b.doStep(s, func() *api.Event {
		key := s.idempotencyKey()
		s.checkWithHome()
		if b.run.historyFull.Load() && !s.MayHaveCalled() && !b.compensating {
			return s.record(s.failed(api.Errorf(api.Code_CODE_TOO_LARGE,
				"the call %q of run %q was not made, since it would take its history over %d steps or over %d bytes: "+
					"keep large values in keys, or continue as new",
				name, b.RunID(), api.MaxHistorySteps, api.MaxHistoryBytes).AsFailure()))
		}
		return s.attemptUntilRecorded(func(*api.Error) steps.Action { return s.submit(s.tryCall(policy, code, key), false) })
	})
}

// tryCall makes one attempt at a call, if it may begin, and gives the command that is to follow.
func (s *step) tryCall(policy Policy, code func(ctx context.Context, key string) Attempt, key string) *api.Command {
	if failure := s.confirmJobs(); failure != nil {
		return s.failed(failure)
	}
	if cmd := s.openFirst(); cmd != nil {
		return cmd
	}
	if !s.beginCall() {
		if cancel := s.cancellation(); cancel != nil {
			return s.failed(cancel)
		}
		return s.postponed(s.name, "the worker has too many calls in progress")
	}
	defer s.run.worker.calls.give(s.name)
	defer s.endCall()
	defer s.keepJobs()()
	if !s.called {
		s.called = true
		s.run.unrecordedCalls.Add(1)
	}
	attempt := s.try(policy, func(ctx context.Context) Attempt { return code(ctx, key) })
	return s.commandFor(policy, attempt)
}

// MayHaveCalled tells whether the step is a call whose code has been run, or may have been by a former holder.
func (s *step) MayHaveCalled() bool {
	return s.kind == api.StepKind_STEP_KIND_CALL && (s.called || !s.advanced && (s.open != nil || !s.run.RefuseNewCalls))
}

// openFirst gives a command that only opens the call, if that must come before its code. It must if the activation asks
// for it, or if the code has taken a new version's path that the partition has not heard of: an older worker could
// otherwise take the run over, and never learn of the call. It must also if it is the first step of an arm of a nested
// parallel step, which the next holder could refuse for lack of branches unless the history shows that it has begun.
// And a compensation is opened, or a fork could count on what it has undone. So is the first call for a popped job, whose
// lease the call itself may end.
func (s *step) openFirst() *api.Command {
	v := &s.run.versions
	if s.opening != nil { // The step is only tried again once that command has been accepted.
		v.noteRecorded(s.opening.NeedsVersion)
		return nil
	}
	beginsNestedArm := s.place.Number == 0 && s.open == nil && strings.Count(s.path, "/") > 1
	if _, unrecorded := v.need(); !unrecorded && !s.run.OpenCallsFirst && !beginsNestedArm && !s.compensating &&
		!s.popped.areNeeded() {
		return nil
	}
	return s.commandToOpen()
}

// commandToOpen gives a command that only opens the step.
func (s *step) commandToOpen() *api.Command {
	cmd := s.command()
	cmd.Step.Retry = &api.Retry{Postponed: true}
	s.opening = cmd.Step
	return cmd
}

// beginCall takes a slot for a call, if it gets one in time, and lends the run's credit back meanwhile.
func (s *step) beginCall() bool {
	if !s.run.worker.calls.take(s.name) && !s.awaitSlot() {
		return false
	}
	s.lendCredit()
	return true
}

// lendCredit is undone by endCall.
func (s *step) lendCredit() {
	s.calling = true
	if r := s.run; r.calling.Add(1) == 1 {
		r.lease.credit.add(1)
	}
}

// endCall takes the run's credit again, if the step has lent it. The slot is kept until the call's code returns,
// which for an abandoned call is later.
func (s *step) endCall() {
	if r := s.run; s.calling && r.calling.Add(-1) == 0 {
		r.lease.credit.add(-1)
	}
	s.calling = false
}

// checkWithHome asks home whether the run is canceled, and leaves it if it was paused or terminated. Any other step finds out as it
// reaches home, but a call goes there only after its code has run. It asks only if home has not spoken lately, or if the branch's
// last step was answered by its site, which cannot know. It tells whether it has asked.
func (s *step) checkWithHome() bool {
	bySite := s.answeredBySite != nil && !s.compensating
	if !bySite && driver.Since(s.heard) <= newsLife {
		return false
	}
	question := api.AwaitStep{Hold: s.run.Hold, Place: s.answeredBySite}
	if !bySite {
		question.Place, question.Early = &s.place, true // That may be asked of a place that is not open.
	}
	r := s.run
	reply, err := r.worker.Driver.Ask(r.ctx, &api.Query{Namespace: r.worker.Namespace, Kind: &api.Query_AwaitStep{AwaitStep: &question}})
	if err != nil {
		r.leave(r.handBack())
	}
	s.answeredBySite, s.heard = nil, time.Now()
	r.noteNews(reply.GetStep())
	return true
}
