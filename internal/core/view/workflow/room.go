package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// IsRepeat tells whether an effect is a start, a signal or an update that is known already, and so would add nothing.
func IsRepeat(tx *state.Tx, effect *api.Effect) bool {
	switch start, signal := effect.GetStart(), effect.GetSignal(); {
	case start != nil:
		create, _ := load(tx, start.RunId).latest().judgeStart(start, false)
		return !create
	case signal != nil:
		r, signal := readerOf(tx, signal)
		duplicate, mismatch := r.judgeRepeat(signal)
		return duplicate || mismatch != nil
	}
	return false
}

// CarriesData tells whether a message would add data. The others end work, or tell of its end.
func CarriesData(body []byte) bool {
	var m pb.Message
	return m.UnmarshalVTUnsafe(body) != nil || m.GetSent().AddsData() || slices.ContainsFunc(m.GetRequest().GetEffects(), (*api.Effect).AddsData) ||
		m.GetBulk().GetBulk().GetAction() == api.Bulk_ACTION_SIGNAL && !m.GetBulk().Stopped
}
