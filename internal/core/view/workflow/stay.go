package workflow

import "keelson.dev/keelson/api"

// A worker may keep a run with a long history through a wait, to spare it a replay. It runs none of the run's code
// meanwhile, so until the wait is over the run is treated like one that was yielded.

// noteStay is for a step with Step.stay that is left open. Before format 13, no run stays through a wait for a child.
func (r *run) noteStay(step *api.Step) {
	o := r.openAt(step.Place)
	if o.GetStep().GetKind() == api.StepKind_STEP_KIND_WAIT && step.Place.Branch == "" && (r.tx.HasFormat(13) || awaitedChildren(o.Step) == nil) {
		o.StayEpoch, r.Unsettled = r.Epoch, false
	}
}

// stays tells whether the run's holder only waits.
func (r *run) stays() bool { return r.Lease != 0 && len(r.Open) == 1 && r.Open[0].StayEpoch == r.Epoch }

// isBusy tells whether the run's code may be running. Before format 13, it may in any run that is held.
func (r *run) isBusy() bool { return r.Lease != 0 && (!r.stays() || !r.tx.HasFormat(13)) }

// endStayForRoom takes a run that stays from its worker if another may need its room, since only a run that nobody holds
// lends its permits. No code is under way, so this need not wait for the worker, which hears that the hold is gone.
func (r *run) endStayForRoom() {
	if r.Lease == 0 || r.isBusy() {
		return
	}
	if r.OwesRoom || awaitedChildren(r.Open[0].Step) != nil && (r.Roomless || r.SharesLimit && r.waitsForRival()) {
		r.release(false)
		r.tx.Wake(stepTopic(r.tx.Namespace, r.id))
	}
}
