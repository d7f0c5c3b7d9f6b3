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

// Recollection is a replica's answer to whether another partition has had a later leader.
type Recollection int

// A replica cannot tell yet while it opens or has much to apply, and cannot tell at all if it has stopped.
const (
	CannotTell Recollection = iota
	CannotTellYet
	NotHeard
	Heard
)

// HeardAfter looks, in this replica's state and its log, for a message that shows another partition to have gone on from a standpoint.
func (p *Partition) HeardAfter(at view.Standpoint) Recollection {
	if p.views.HeardAfter(at) {
		return Heard
	}
	if p.Committed() > p.Applied()+searchedBacklog {
		return CannotTellYet
	}
	heard := false
	whole := p.ReadAfter(p.Applied(), func(e replica.Entry) { heard = heard || view.HasMessageAfter(e.Data, at) })
	switch {
	case heard:
		return Heard
	case whole:
		return NotHeard
	}
	return CannotTell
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
