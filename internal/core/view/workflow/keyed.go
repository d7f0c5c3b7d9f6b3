package workflow

import (
	"slices"
	"strings"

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

// keyOf gives the key by which a request applies once: its own, that of a transaction, or that of the signal which is all of it.
// The last is forgotten with its run, or if no run reads it. So it is lasting only for a run that begins now, and is kept for a period.
func keyOf(tx *state.Tx, cmd *api.Command) (key string, lasting bool) {
	if cmd.IdempotencyKey != "" {
		return cmd.IdempotencyKey, true
	}
	for _, effect := range cmd.Effects {
		if put := effect.GetPut(); strings.HasPrefix(put.GetKey(), api.OncePrefix) {
			return "\x00" + put.Key, put.TtlMs == 0 || put.TtlMs >= tx.KeyPeriodMs()
		}
	}
	if s := cmd.Effects[0].GetSignal(); len(cmd.Effects) == 1 && s != nil && isKeyed(s) {
		r := load(tx, s.RunId).standIn()
		beginsNow := !r.started() || r.ended()
		return strings.Join([]string{"", s.RunId, s.Name, s.Key, s.UpdateId}, "\x00"), beginsNow && tx.Settings().RunRetentionMs >= tx.KeyPeriodMs()
	}
	return "", false
}

// KeyedOf takes a request for a repeat of a lost one until its namespace has been released.
func KeyedOf(tx *state.Tx, cmd *api.Command) Keyed {
	if !tx.HasFormat(14) || !slices.ContainsFunc(cmd.Effects, mayLeadToRun) {
		return Keyed{}
	}
	key, lasting := keyOf(tx, cmd)
	if key == "" {
		return Keyed{}
	}
	route, _ := cmd.Site() // The command has passed its check.
	origin, mayRepeat, mayHaveMoved := tx.KeyedOrigin(route, key)
	if !lasting {
		origin, mayHaveMoved = nil, true
	}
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
