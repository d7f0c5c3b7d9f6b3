package workflow

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Control cancels, terminates, pauses or resumes a run, or ends its wait for its children. Asking twice is the same as asking once.
func Control(tx *state.Tx, c *api.Control) *api.Error {
	r, err := loadByUID(tx, c.RunId, c.Uid)
	if err != nil {
		return err
	}
	if r.endDecided() {
		if c.Action == api.Control_ACTION_CANCEL && r.Cancel != nil ||
			c.Action == api.Control_ACTION_TERMINATE && r.Ending.Status == api.RunStatus_RUN_STATUS_TERMINATED {
			return nil
		}
		return api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q has already ended: fork it to go on from one of its steps", r.id)
	}
	switch c.Action {
	case api.Control_ACTION_CANCEL:
		r.cancel(failure(api.Failure_KIND_CANCELED, cmp.Or(c.Reason, "canceled")))
	case api.Control_ACTION_TERMINATE:
		r.terminateForGood(cmp.Or(c.Reason, "terminated"), 0)
	case api.Control_ACTION_PAUSE:
		r.pause(byOperator, failure(api.Failure_KIND_APPLICATION, cmp.Or(c.Reason, "paused")))
	case api.Control_ACTION_RESUME:
		if c.Reason != api.KeyInDoubtCode || !tx.HasFormat(12) {
			r.resume()
		} else if r.isPaused(overKeyInDoubt) {
			r.endPauses(overKeyInDoubt)
		}
	case api.Control_ACTION_STOP_WAITING:
		if err := r.stopWaiting(); err != nil {
			return err
		}
	}
	r.save()
	return nil
}

// terminate ends a run from outside. If a fork takes it over, copied counts the events that the fork has.
func (r *run) terminate(why string, copied int) {
	events := r.events()
	r.tx.Spend(len(events) * eventWork)
	r.setAsideUnusedSignals(events[copied:])
	if r.tx.HasFormat(12) {
		r.listLosersSignals()
	}
	undecided := r.listOwedAtTerminate(events[copied:])
	r.noteStrayCalls()
	if r.Heir == "" { // Its parent's compensations wait for these. An heir has them already.
		r.enlistStrayCall("", false)
	}
	if r.tx.HasFormat(14) { // So do those of the next run in its place.
		r.enlistSent(func(*pb.Member) bool { return true })
	}
	r.Unsettled = r.mayHaveUnrecordedCall() // The end forgets the holder and the open steps.
	r.end(&pb.Ending{Status: api.RunStatus_RUN_STATUS_TERMINATED, Failure: failure(api.Failure_KIND_TERMINATED, why), BetweenSteps: undecided})
	r.stopChildren(api.Failure_KIND_TERMINATED, "its parent was terminated")
	if r.hasRemoteStep() {
		r.ProbeAtMs = r.tx.After(probeAfterMs)
	}
}

// The end of a terminated run waits for its steps that are out. If they take this long, a probe follows them, and
// closes any whose outcome will never come, whatever has become of it. By then a visit is over.
const probeAfterMs = maxVisitMs

// terminateForGood is for a run that no other is to follow under its id, as a signal with a start would have one do.
func (r *run) terminateForGood(why string, copied int) {
	r.terminate(why, copied)
	r.closeMailbox(&r.SignalsWithStart)
}

// cancel ends a pause only the first time. A repeat needs no more than the right to write, and must not undo an admin's pause.
func (r *run) cancel(why *api.Failure) {
	if r.Cancel != nil {
		return
	}
	r.endPauses(byOperator, asPrecaution, overRelative)
	r.endPauseIfReleased()
	r.fireTimers()
	r.Cancel, r.WakeAtMs = why, 0
	r.stopChildren(api.Failure_KIND_CANCELED, why.Message)
	r.endCanceledSteps()
}

// endCanceledSteps fails the open steps that a cancel, or the winner of a race, has just stopped.
func (r *run) endCanceledSteps() {
	for _, o := range slices.Clone(r.Open) {
		// An attempt that may be under way must still be able to record what it did.
		if why := r.cancelOf(o.Step.Place.Branch, o.Compensating); why != nil && !o.Step.Remote && pending(o) &&
			(o.Step.Kind != api.StepKind_STEP_KIND_JOIN || !isHeldBack(o)) {
			r.passCancel(o.Step.ChildRunId, o.Step.ChildUid)
			r.recordWinner(o, &pb.Arrival{Failure: why}, nil)
		}
	}
	r.addNews()
}
