package workflow

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Keyed is where the runs of a request with an idempotency key come from: see state.Tx.KeyedOrigin. Other requests have no origin here.
type Keyed struct {
	origin       []byte
	inLostPeriod bool
	repetition   *viewpb.Repetition
}

func mayLeadToRun(effect *api.Effect) bool { return mayStartRun(effect) || effect.GetPush() != nil }

// hasOwnKey tells of the keys by which a transaction or a signal applies once. Users can delete those at any time, and use them
// again, so they cannot be an origin.
func hasOwnKey(effect *api.Effect) bool {
	return strings.HasPrefix(effect.GetPut().GetKey(), api.OncePrefix) || effect.GetSignal().GetStart() != nil && isKeyed(effect.GetSignal())
}

// KeyedOf takes a request with any key for a repeat of a lost one if it was first sent before its namespace was released.
// One from before the loss may be a client's own retry, or a repeat that has waited through the outage.
func KeyedOf(tx *state.Tx, cmd *api.Command) (k Keyed) {
	if !tx.HasFormat(14) || !slices.ContainsFunc(cmd.Effects, mayLeadToRun) {
		return k
	}
	if cmd.IdempotencyKey != "" {
		route, _ := cmd.Site() // The command has passed its check.
		k.origin, k.inLostPeriod = tx.KeyedOrigin(route, cmd.IdempotencyKey)
	} else if !slices.ContainsFunc(cmd.Effects, hasOwnKey) {
		return k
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

// Enter sets the origin of the next of a request's effects, if that is one of Keyed's.
//
// A signal is one of many that can start its run, and nothing tells which has done so in the lost history. So that run's keys may be new.
func (k Keyed) Enter(tx *state.Tx, effects []*api.Effect, i int) {
	if k.origin == nil && k.repetition == nil || !mayLeadToRun(effects[i]) {
		return
	}
	if tx.Repetition = k.repetition; k.repetition != nil && (effects[i].GetSignal() != nil || !k.inLostPeriod) {
		tx.Repetition = moved(k.repetition)
	}
	switch {
	case k.origin == nil:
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
	if id := idToStart(effects[i]); id != "" && k.repetition != nil {
		noteRepeatedStart(tx, id)
	}
}

// NoteRefused counts a repeat among the rivals for its run ids even so, since it may have come first in the lost history.
func (k Keyed) NoteRefused(tx *state.Tx, effects []*api.Effect) {
	if k.repetition == nil {
		return
	}
	origin := tx.Origin
	for i := range effects {
		tx.Origin = OriginOf(origin, tx.StartedBefore, effects, i)
		k.Enter(tx, effects, i)
	}
	tx.Origin = origin
}
