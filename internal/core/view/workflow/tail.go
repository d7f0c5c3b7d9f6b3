package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
)

// A recovery or a vouch keeps a log's last entries, though a later leader may have replaced them: see viewpb.Tail. So the lost history
// may have left this one before those entries, and what they have done is in the same doubt as what comes after the loss.
// They were applied before anyone knew that, so their times are looked at later:
//
//   - A job that they have pushed may have had another number, and a generation may have begun elsewhere. A request with a key of its own
//     may have been sent again with another origin, and so may one with an idempotency key if its period has ended.
//     Two starts of one id may have changed places. All those keys may be new.
//   - Any other run that they have started may have had another input, or a rival: see rival_starts.go.
//   - A step that they have recorded may have ended otherwise.

// noteStartInTail comes before anything that can end the run's doubt.
func (r *run) noteStartInTail() {
	if r.beganInTail() {
		r.MayHaveDiverged, r.KeysMayBeNew = true, r.KeysMayBeNew || r.KeysByChance || r.KeysByPeriod && r.tx.PeriodEndedBeforeLoss(r.CreatedAtMs)
	}
	if r.Generation > 0 && r.tx.InTail(r.LossSeen, r.DueSinceMs) {
		r.KeysMayBeNew = true
	}
}

// beganInTail is false once the run's doubt has been decided.
func (r *run) beganInTail() bool { return r.started() && r.tx.InTail(r.LossSeen, r.CreatedAtMs) }

// mayHaveHadRival is false for a run that had its id in the lost history too.
func (r *run) mayHaveHadRival() bool {
	tx := r.tx
	return r.CreatedAtMs >= tx.LastLossMs() || r.beganInTail() || tx.InRecentTail(r.CreatedAtMs)
}

// noteStepsInTail comes before anything that MayHaveDiverged decides. An event does not tell a sleep from another time-out.
func (r *run) noteStepsInTail() {
	if r.MayHaveDiverged || !r.tx.InTail(r.LossSeen, r.tx.LastLossMs()) {
		return
	}
	events := r.events()
	r.tx.Spend(len(events) * eventWork)
	r.MayHaveDiverged = slices.ContainsFunc(events, func(e *api.Event) bool {
		return e.Kind != api.StepKind_STEP_KIND_JOIN && r.tx.InTail(r.LossSeen, e.TimeMs)
	})
}
