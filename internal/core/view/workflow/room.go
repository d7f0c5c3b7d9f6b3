package workflow

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// IsRepeat tells whether an effect is a start, a signal, an update or a schedule that is known already, and so would add nothing.
func IsRepeat(tx *state.Tx, effect *api.Effect) bool {
	switch start, signal := effect.GetStart(), effect.GetSignal(); {
	case start != nil:
		create, _ := load(tx, start.RunId).latest().judgeStart(start, false)
		return !create
	case signal != nil:
		r, signal := readerOf(tx, signal)
		duplicate, mismatch := r.judgeRepeat(signal)
		return duplicate || mismatch != nil
	case effect.GetSchedule() != nil:
		set, old := effect.GetSchedule(), new(pb.Schedule)
		return tx.Load(scheduleKey(tx, set.Name), old) && proto.Equal(old.Schedule, set)
	}
	return false
}

// MessageBears is the worst shortage in which a message may be taken. One that is no data ends work, or tells of its end.
func MessageBears(body []byte) api.Shortage {
	var m pb.Message
	switch {
	case m.UnmarshalVTUnsafe(body) != nil, m.GetNotice().GetStart() != nil:
		return api.NoShortage
	case m.GetSent() != nil:
		return m.GetSent().Bears()
	case m.GetBulk() != nil: // The first partition has taken it, so it must reach all. Its turns wait by themselves.
		return max(m.GetBulk().Bulk.Bears(), api.TotalShortage)
	}
	return min(api.AllBear(m.GetRequest().GetEffects()), api.TotalShortage.Bringing(len(body)))
}
