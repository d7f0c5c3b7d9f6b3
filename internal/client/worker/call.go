package worker

import (
	"context"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/client/worker/steps"
)

// Every call is opened at its run's home before its code starts. So a history shows all the calls that may have had an effect,
// and no worker has to guess what a former holder did. Only a history that was lost, or a worker of an earlier release, leaves a doubt.

// openedCallsSince is the first format with Claim.opens_calls, Retry.not_begun and Finish.passed_on.
const openedCallsSince = 10

// Call does a step that acts outside of Keelson. Every attempt gets the same idempotency key.
func (b *Branch) Call(name string, policy Policy, code func(ctx context.Context, key string) Attempt) Outcome {
	s := newStep(api.StepKind_STEP_KIND_CALL, name)
	s.callCode = code
	return b.doStep(s, func() *api.Event {
		s.key = s.idempotencyKey()
		if b.run.historyFull.Load() && !s.MayHaveCalled() && !b.compensating {
			return s.record(s.failed(api.Errorf(api.Code_CODE_TOO_LARGE,
				"the call %q of run %q was not made, since it would take its history over %d steps or over %d bytes: "+
					"keep large values in keys, or continue as new",
				name, b.RunID(), api.MaxHistorySteps, api.MaxHistoryBytes).AsFailure()))
		}
		return s.attemptUntilRecorded(func(*api.Error) steps.Action { return s.submit(s.tryCall(policy), false) })
	})
}

// tryCall makes one attempt at a call, if it may begin, and gives the command that is to follow.
func (s *step) tryCall(policy Policy) *api.Command {
	if result, ok := s.run.worker.late.take(s.key); ok {
		s.called = true
		return s.commandFor(policy, Attempt{Result: result})
	}
	if failure := s.confirmJobs(); failure != nil {
		return s.failed(failure)
	}
	if s.opening == nil { // Each activation opens it, since that is where home holds a call back.
		return s.commandToOpen()
	}
	s.run.versions.noteRecorded(s.opening.NeedsVersion) // The step is only tried again once that command has been accepted.
	if s.awaitClearance() != cleared || !s.beginCall() {
		if cancel := s.cancellation(); cancel != nil {
			return s.failed(cancel)
		}
		return s.postponed(s.name, "the worker has too many calls in progress")
	}
	defer s.run.worker.calls.give(s.name)
	defer s.endCall()
	defer s.keepJobs()()
	attempt := s.try(policy, runCode)
	return s.commandFor(policy, attempt)
}

// noteCalled is for a call whose code is about to start.
func (s *step) noteCalled() {
	invariant.Assert(s.opening != nil, "a call is opened before its code starts")
	s.called = true
}

// hasBegun tells whether a call's code has started, as far as the history shows.
func (s *step) hasBegun() bool { return s.called || s.open != nil && !s.open.NotBegun }

// MayHaveCalled tells whether the step is a call whose code has been run, or may have been by anybody.
func (s *step) MayHaveCalled() bool {
	return s.kind == api.StepKind_STEP_KIND_CALL && (s.hasBegun() || !s.advanced && !s.run.RefuseNewCalls)
}

// commandToOpen gives a command that only opens the step.
func (s *step) commandToOpen() *api.Command {
	cmd := s.command()
	cmd.Step.Retry = &api.Retry{Postponed: true, NotBegun: s.mustSayNotBegun()}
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
	s.run.lend()
}

// endCall takes the run's credit again, if the step has lent it. The slot is kept until the call's code returns,
// which for an abandoned call is later.
func (s *step) endCall() {
	if s.calling {
		s.run.reclaim()
	}
	s.calling = false
}
