package workflow

import "keelson.dev/keelson/api"

// This is logic that only entries of format 9 use.

// yieldIfChildrenGoOn is holdBack for format 9, in which even a loser's compensation takes the whole run from its worker.
func (r *run) yieldIfChildrenGoOn(step *api.Step) *api.StepOutcome {
	if !step.Compensating || r.StoppedWaiting {
		return nil
	}
	s, lost := r.scope(), undoesOnlyItself(r.Winners, step.Place.Branch)
	if !s.hasAwaited() || lost && s.Losers == 0 {
		return nil
	}
	r.leaveForBarrier()
	if !lost {
		r.cancelChildrenOfFailure()
	}
	r.save()
	return &api.StepOutcome{Yielded: true}
}
