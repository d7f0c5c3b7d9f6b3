package workflow

import "keelson.dev/keelson/api"

// A worker may keep a run with a long history through a wait, to spare it a replay. It runs none of the run's code
// meanwhile, so until the wait is over the run is treated like one that was yielded.

// noteStay is for a step with Step.stay that is left open. A run that waits for a child must be yielded, since
// only then does it lend that child its permits.
func (r *run) noteStay(step *api.Step) {
	o := r.openAt(step.Place)
	if o.GetStep().GetKind() == api.StepKind_STEP_KIND_WAIT && awaitedChildren(o.Step) == nil && step.Place.Branch == "" {
		o.StayEpoch, r.Unsettled = r.Epoch, false
	}
}

// stays tells whether the run's holder only waits.
func (r *run) stays() bool { return r.Lease != 0 && len(r.Open) == 1 && r.Open[0].StayEpoch == r.Epoch }
