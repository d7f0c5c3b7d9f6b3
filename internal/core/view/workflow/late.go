package workflow

import (
	"bytes"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// recordLate takes the success of a call that was given up at its time-out, and is still being tried. All attempts have one
// idempotency key, so any success is as good as another. A holder must give the run back, since its code has not seen this one.
func recordLate(tx *state.Tx, cmd *api.Command, execute Executor) (*api.StepOutcome, *api.Error) {
	late := cmd.Step
	r := load(tx, late.Hold.RunId)
	o := r.openAt(late.Place)
	if o == nil || r.endDecided() || !bytes.Equal(r.Incarnation, late.LateFor) ||
		o.Step.Kind != api.StepKind_STEP_KIND_CALL || o.Step.Name != late.Name || o.Step.Remote || late.ThenWait != nil || late.Failure != nil {
		return nil, errNotHeld(late.Hold)
	}
	if r.Lease != 0 && o.Step.Place.Branch != "" && r.mayBeCallingBeside(o) {
		return nil, api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q is at work in another branch, whose outcome would be lost: send the result again", r.id)
	}
	step := &api.Step{Hold: late.Hold, Place: o.Step.Place, Name: o.Step.Name, Kind: o.Step.Kind, Compensating: o.Compensating, Result: late.Result}
	if err := r.checkLimits(step, true); err != nil {
		return nil, err
	}
	r.Revoked = r.Lease != 0
	r.addNews()
	return r.takeStep(&api.Command{Namespace: cmd.Namespace, Slot: cmd.Slot, Step: step}, execute)
}

// mayBeCallingBeside leaves out a call in its back-off, since its next attempt begins only once home has ended that.
func (r *run) mayBeCallingBeside(o *pb.Open) bool {
	return !r.HolderOpensCalls || slices.ContainsFunc(r.Open, func(other *pb.Open) bool {
		return other != o && (other.Step.Kind == api.StepKind_STEP_KIND_CALL && !pending(other) || other.Step.Remote)
	})
}

// noteOverdue is for a call whose worker waits for its code beyond the default time-out. The attempt's outcome may have overtaken that news.
func (r *run) noteOverdue(step *api.Step) *api.StepOutcome {
	if o := r.openAt(step.Place); o != nil && o.Step.Kind == api.StepKind_STEP_KIND_CALL && !pending(o) {
		o.Step.Overdue, o.Step.LastError = true, step.Retry.Error
		r.save()
	}
	return r.outcome(nil)
}
