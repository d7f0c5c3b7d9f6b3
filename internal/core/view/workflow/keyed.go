package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Keyed is where the runs of a request with an idempotency key come from: see state.Tx.KeyedOrigin. It is zero for other requests.
type Keyed struct {
	origin     []byte
	repetition *viewpb.Repetition
}

func mayLeadToRun(effect *api.Effect) bool { return mayStartRun(effect) || effect.GetPush() != nil }

// KeyedOf takes a request for a repeat of a lost one until its namespace has been released.
func KeyedOf(tx *state.Tx, cmd *api.Command) Keyed {
	if cmd.IdempotencyKey == "" || !tx.HasFormat(14) || !slices.ContainsFunc(cmd.Effects, mayLeadToRun) {
		return Keyed{}
	}
	route, _ := cmd.Site() // The command has passed its check.
	origin, mayRepeat, mayHaveMoved := tx.KeyedOrigin(route, cmd.IdempotencyKey)
	// A client's own retry is in doubt whenever it comes.
	repetition := tx.Repetition
	if repetition == nil && mayRepeat && !isReleased(tx, "", tx.LossAt(tx.LastLoss())) {
		repetition = tx.RepeatedIf(true)
	}
	if repetition != nil && (mayHaveMoved || !mayRepeat) { // In the latter case the loss was from before format 14.
		repetition = moved(repetition)
	}
	return Keyed{origin, repetition}
}

// Enter sets the origin of the next of a request's effects, if that is one of Keyed's.
func (k Keyed) Enter(tx *state.Tx, effects []*api.Effect, i int) {
	switch {
	case k.origin == nil || !mayLeadToRun(effects[i]):
	case mayStartRun(effects[i]):
		tx.Origin, tx.Repetition = OriginOf(k.origin, nil, effects, i), k.repetition
	default:
		tx.Origin, tx.Repetition = tx.JobOrigin(k.origin, i), k.repetition
	}
}
