package partition

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// A record wakes all followers of its stream, and most of them ask the same. So within one slice of time, in which no
// entry is applied, a read that repeats the one before it gets the same outcome, which is read and encoded once.

// outcome is what the views have made of a query.
type outcome struct {
	query *api.Query
	reply *api.Reply
	// topic is set if the reply is only "nothing yet".
	topic state.Topic
	// encoded is set once the reply has been sent.
	encoded []byte
}

// suits tells whether q reads the same stream from the same place. Any other query may have been changed by the views.
func (o *outcome) suits(q *api.Query) bool {
	a, b := o.query.GetRead(), q.GetRead()
	return isFromPlace(a) && isFromPlace(b) && a.GetOffset() == b.GetOffset() && a.Stream == b.Stream &&
		a.GetEpoch() == b.GetEpoch() && a.Provenance == b.Provenance && a.Limit == b.Limit &&
		o.query.Namespace == q.Namespace && o.query.Consistency == q.Consistency && o.query.Slot == q.Slot && o.query.SlotEnd == q.SlotEnd
}

func isFromPlace(read *api.Read) bool {
	_, byOffset := read.GetFrom().(*api.Read_Offset)
	return byOffset && read.Epoch != nil
}
