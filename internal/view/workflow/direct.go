package workflow

import (
	"bytes"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A direct step takes one entry, at its site, which keeps a write-once record of its place and sends
// the event home. The site cannot see the hold. So it refuses an attempt after the end of its worker's
// lease, and keeps the record until every lease under which the place could be tried has ended.
//
// That makes effects apply once, as long as the relay is less than recordMs behind. It does not keep
// a step's code from running again, nor an effect from applying after its run has ended.

const recordMs = 30_000

func direct(tx *state.Tx, cmd *api.Command, execute Executor) (*api.StepOutcome, *api.Error) {
	step := cmd.Step
	if tx.Now > step.Direct.NotAfterMs {
		return nil, errNotHeld(step.Hold)
	}
	step.Place = plain(tx, step.Place)
	tx.Origin = (&run{tx: tx, Run: pb.Run{Incarnation: step.Direct.Incarnation}}).origin(step.Place)
	key := tx.Key(Records).Bytes(tx.Origin...).In(cmd.Slot)
	if event := new(api.Event); tx.Load(key, event) {
		return &api.StepOutcome{Event: event}, nil
	}
	outcome := attempt(tx, &pb.Request{Step: step, Conditions: cmd.Conditions, Effects: cmd.Effects, Room: api.MaxCommandBytes}, execute)
	if outcome.Refusal != nil {
		return nil, outcome.Refusal
	}
	tx.Create(key, outcome.Event)
	tx.Reschedule(state.Chores, key, 0, tx.After(recordMs))
	outcome.Direct = step.Direct
	sendHome(tx, outcome, execute)
	return &api.StepOutcome{Event: outcome.Event}, nil
}

// settleDirect drops an event whose run has moved on without it.
func (r *run) settleDirect(outcome *pb.Outcome, execute Executor) {
	place := outcome.Step.Place
	if bytes.Equal(r.Incarnation, outcome.Direct.Incarnation) && r.Ending == nil && r.isNext(place.Branch, place.Number) {
		r.tell()
		r.succeed(outcome.Event, outcome.Step.Sent, execute)
	}
}
