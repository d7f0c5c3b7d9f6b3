package workflow

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Keyed is where the runs of a request with an idempotency key come from: see state.Tx.KeyedOrigin. Other requests have no origin here.
type Keyed struct {
	origin     []byte
	repetition *viewpb.Repetition
}

func mayLeadToRun(effect *api.Effect) bool { return mayStartRun(effect) || effect.GetPush() != nil }

// hasOwnKey tells of the keys by which a transaction or a signal applies once. Users can delete those at any time, and use them
// again, so they cannot be an origin.
func hasOwnKey(effect *api.Effect) bool {
	return strings.HasPrefix(effect.GetPut().GetKey(), api.OncePrefix) || effect.GetSignal().GetStart() != nil && isKeyed(effect.GetSignal())
}

// KeyedOf takes a request with any key for a repeat of a lost one until its namespace has been released.
func KeyedOf(tx *state.Tx, cmd *api.Command) Keyed {
	if !tx.HasFormat(14) || !slices.ContainsFunc(cmd.Effects, mayLeadToRun) {
		return Keyed{}
	}
	// A client's own retry is in doubt whenever it comes.
	repetition := tx.Repetition
	if cmd.IdempotencyKey == "" {
		if repetition != nil || !tx.MaySendAgain() || !slices.ContainsFunc(cmd.Effects, hasOwnKey) || isReleasedSinceLoss(tx) {
			return Keyed{}
		}
		return Keyed{repetition: moved(tx.RepeatedIf(true))}
	}
	if repetition == nil && tx.MaySendAgain() && !isReleasedSinceLoss(tx) {
		repetition = tx.RepeatedIf(true)
	}
	route, _ := cmd.Site() // The command has passed its check.
	origin, mayHaveMoved := tx.KeyedOrigin(route, cmd.IdempotencyKey)
	if repetition != nil && mayHaveMoved {
		repetition = moved(repetition)
	}
	return Keyed{origin, repetition}
}

func isReleasedSinceLoss(tx *state.Tx) bool { return isReleased(tx, "", tx.LossAt(tx.LastLoss())) }

// Enter sets the origin of the next of a request's effects, if that is one of Keyed's.
func (k Keyed) Enter(tx *state.Tx, effects []*api.Effect, i int) {
	switch {
	case k.origin == nil && k.repetition == nil || !mayLeadToRun(effects[i]):
	case k.origin == nil:
		tx.Repetition = k.repetition
	case mayStartRun(effects[i]):
		tx.Origin, tx.Repetition = OriginOf(k.origin, nil, effects, i), k.repetition
	default:
		pushes := 0
		for _, earlier := range effects[:i] {
			if earlier.GetPush() != nil {
				pushes++
			}
		}
		tx.Origin, tx.Repetition = tx.JobOrigin(k.origin, pushes), k.repetition
	}
}
