package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// maxCarrierBytes bounds the event of a call that carries a wait. The reply may have the wait's event too, which can be of any size.
const maxCarrierBytes = 16 << 10

// beginNextWait takes the wait that a call carries, as if it had come in the next command, and adds to the call's outcome.
// If the wait is refused or too early, the call stands. The worker then sends the wait by itself, and hears why.
func beginNextWait(tx *state.Tx, call *api.Step, outcome *api.StepOutcome) {
	if outcome.Event == nil || outcome.Yielded || outcome.Event.SizeVT() > maxCarrierBytes {
		return
	}
	if tx.HasFormat(12) && tx.Limited() && load(tx, call.Hold.RunId).OwesRoom { // The wait would not begin.
		return
	}
	cmd, wait, place := state.Borrow[api.Command](tx), state.Borrow[api.Step](tx), state.Borrow[api.Place](tx)
	*wait = api.Step{
		Hold: call.Hold, Place: place, Name: call.ThenName, Kind: api.StepKind_STEP_KIND_WAIT,
		Wait: call.ThenWait, Yield: call.Yield, Stay: call.Stay, Compensating: call.Compensating, NeedsVersion: call.NeedsVersion,
	}
	cmd.Step, place.Number = wait, call.Place.Number+1
	var next *api.StepOutcome
	refusal := tx.Atomically(func() (err *api.Error) {
		next, err = oneStep(tx, cmd, nil)
		return err
	})
	if refusal != nil || next.TooEarly {
		return
	}
	outcome.WaitBegan, outcome.WaitEvent = true, next.Event
	outcome.Yielded, outcome.News, outcome.HistoryFull = next.Yielded, next.News, next.HistoryFull
}
