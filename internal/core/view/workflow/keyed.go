package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Keyed is where the runs of a request with an idempotency key come from: see state.Tx.KeyedOrigin. Other requests have no origin here.
type Keyed struct {
	origin       []byte
	inLostPeriod bool
	// hasOwnKey is for a transaction or a signal that applies once by a key of its own. Users can delete those at any time,
	// and use them again, so they cannot be an origin.
	hasOwnKey  bool
	repetition *viewpb.Repetition
}

// KeyedOf takes a request with any key for a repeat of a lost one if it was first sent before its namespace was released.
// One from before the loss may be a client's own retry, or a repeat that has waited through the outage.
func KeyedOf(tx *state.Tx, cmd *api.Command) (k Keyed) {
	if !tx.HasFormat(14) || !cmd.IsKeyedStart() {
		return k
	}
	if cmd.IdempotencyKey != "" {
		route, _ := cmd.Site() // The command has passed its check.
		k.origin, k.inLostPeriod = tx.KeyedOrigin(route, cmd.IdempotencyKey)
	} else {
		k.hasOwnKey = true
	}
	if k.repetition = tx.Repetition; k.repetition == nil {
		k.repetition = tx.RepeatedIf(tx.MaySendAgain() && !isSentAfterRelease(tx, cmd.Id))
	}
	return k
}

func isSentAfterRelease(tx *state.Tx, id *api.RequestId) bool {
	release := releaseOf(tx, "", tx.LossAt(tx.LastLoss()))
	return release != nil && session.EarliestSending(tx, id) >= release.AtMs
}

// Enter comes before each of the effects of a request or a step. A job names its run id at once, since it may be taken only after the release.
func (k Keyed) Enter(tx *state.Tx, effects []*api.Effect, i int) {
	k.setOrigin(tx, effects, i)
	if id := effects[i].GetPush().GetRunId(); id != "" && tx.HasFormat(14) && mayHaveBeenLost(tx, tx.Repetition) {
		load(tx, id).noteStarter(tx.Origin, tx.Repetition)
	}
}

// setOrigin sets that of the next of a request's effects, if that is one of Keyed's.
//
// A signal is one of many that can start its run, and nothing tells which has done so in the lost history. So that run's keys may be new.
func (k Keyed) setOrigin(tx *state.Tx, effects []*api.Effect, i int) {
	if k.origin == nil && !k.hasOwnKey || !effects[i].MayLeadToRun() {
		return
	}
	if tx.Repetition = k.repetition; k.repetition != nil && (effects[i].GetSignal() != nil || !k.inLostPeriod) {
		tx.Repetition = moved(k.repetition)
	}
	switch {
	case k.hasOwnKey:
		tx.Origin = tx.OnceOrigin(tx.Origin)
	case mayStartRun(effects[i]):
		tx.Origin = OriginOf(k.origin, nil, effects, i)
	default:
		pushes := 0
		for _, earlier := range effects[:i] {
			if earlier.GetPush() != nil {
				pushes++
			}
		}
		tx.Origin = tx.JobOrigin(k.origin, pushes)
	}
}
