package workflow

import (
	"bytes"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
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
	if r.Lease != 0 && o.Step.Place.Branch != "" { // Its holder may be making a call in another branch, whose outcome would be lost.
		return nil, errNotHeld(late.Hold)
	}
	step := &api.Step{Hold: late.Hold, Place: o.Step.Place, Name: o.Step.Name, Kind: o.Step.Kind, Compensating: o.Compensating, Result: late.Result}
	if err := r.checkLimits(step, true); err != nil {
		return nil, err
	}
	r.Revoked = r.Lease != 0
	r.addNews()
	return r.takeStep(&api.Command{Namespace: cmd.Namespace, Slot: cmd.Slot, Step: step}, execute)
}
