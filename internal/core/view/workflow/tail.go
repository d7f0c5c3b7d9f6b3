package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
)

// A recovery or a vouch keeps a log's last entries, though a later leader may have replaced them: see viewpb.Tail. So the lost history
// may have left this one before those entries, and what they have done is in the same doubt as what comes after the loss.
// They were applied before anyone knew that, so their times are looked at later:
//
//   - A job that they have pushed, or a run or a generation that they have begun, may have had another number or origin. Its keys may be new.
//   - A step that they have recorded may have ended otherwise.

// noteStartInTail comes before anything that can end the run's doubt.
func (r *run) noteStartInTail() {
	if r.tx.InTail(r.LossSeen, r.CreatedAtMs) || r.Generation > 0 && r.tx.InTail(r.LossSeen, r.DueSinceMs) {
		r.KeysMayBeNew = true
	}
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
