package partition

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
)

// searchedBacklog is how many committed entries HeardAfter reads rather than wait for them to be applied.
const searchedBacklog = 64

// Counter is the last number that this replica's state has given out.
func (p *Partition) Counter() uint64 { return p.views.Counter() }

// Recollection says whether a replica has told all that it knows of other partitions' later leaders.
type Recollection int

// A replica cannot tell yet while it opens or has much to apply, and cannot tell at all if it has stopped.
const (
	CannotTell Recollection = iota
	CannotTellYet
	ToldAll
)

// HeardAfter looks, in this replica's state and its log, for messages that show other partitions to have gone on from standpoints.
func (p *Partition) HeardAfter(asked view.Standpoints) (view.Overtaken, Recollection) {
	defer p.failOnBadRead()
	found := view.Overtaken{}
	p.views.HeardAfter(asked, found)
	switch {
	case p.Committed() > p.Applied()+searchedBacklog:
		return found, CannotTellYet
	case p.ReadAfter(p.Applied(), func(e replica.Entry) { view.FindMessagesAfter(e.Data, asked, found) }):
		return found, ToldAll
	}
	return found, CannotTell
}

// Tail describes the end of the log. It is nil if that cannot be read.
func (p *Partition) Tail(h *replica.Holding) *api.LogTail {
	tail := &api.LogTail{TimeMs: h.Time / 1000}
	if h.LastIndex <= p.Applied() {
		return tail
	}
	// The last entry has the latest stamp, so it is read even if it is confirmed.
	whole := p.ReadAfter(h.LastIndex-max(h.Unconfirmed, 1), func(e replica.Entry) {
		tail.TimeMs = max(tail.TimeMs, e.Stamp.Time/1000)
		if h.Unconfirmed > 0 {
			tail.HomeSlots = append(tail.HomeSlots, view.HomeSlots(e.Data)...)
		}
	})
	if !whole {
		return nil
	}
	slices.Sort(tail.HomeSlots)
	tail.HomeSlots = slices.Compact(tail.HomeSlots)
	return tail
}
