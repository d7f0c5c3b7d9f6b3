package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
)

// A request that differs from its key's first is told what became of that one. Its sender may act on it, so it must be true.

// mismatchAdvice is for a repeat of an update that counts. Unlike other requests, one that was accepted need not be carried out.
func (u *update) mismatchAdvice() string {
	switch status := u.Outcome.Status; {
	case !u.tx.HasFormat(13) || status == api.UpdateOutcome_STATUS_ANSWERED:
		return session.MismatchAdvice(u.tx, "give each request an id of its own")
	case status == api.UpdateOutcome_STATUS_REJECTED:
		return "that first update was rejected by its run"
	case status == api.UpdateOutcome_STATUS_UNANSWERED:
		return "the run took that first update and ended without answering it, so its outcome is unknown"
	}
	return session.UpdateAccepted
}

// ClashWithin corrects an effect's refusal if the first request that it has met is an earlier effect, which is undone with it.
func ClashWithin(tx *state.Tx, why *api.Error, refused *api.Effect, earlier []*api.Effect, results []*api.Result) *api.Error {
	if !tx.HasFormat(13) {
		return why
	}
	const advice = "so none of them was carried out"
	start, signal := refused.GetStart(), refused.GetSignal()
	for i, effect := range earlier {
		first, taken := effect.GetSignal(), results[i].GetSignal()
		if why.Code == api.Code_CODE_IDEMPOTENCY_MISMATCH && signal != nil && taken.GetAccepted() &&
			first.RunId == signal.RunId && first.Name == signal.Name && first.Key == signal.Key && first.UpdateId == signal.UpdateId {
			return api.Errorf(why.Code, "these writes give the key %q to two signals %q for run %q with different payloads, %s",
				signal.Key+signal.UpdateId, signal.Name, signal.RunId, advice)
		}
		if why.Code == api.Code_CODE_ALREADY_EXISTS && start != nil &&
			(results[i].GetStart().GetCreated() && effect.GetStart().RunId == start.RunId || taken.GetStarted() && first.RunId == start.RunId) {
			return api.Errorf(why.Code, "these writes start two runs with the id %q, %s", start.RunId, advice)
		}
	}
	return why
}
