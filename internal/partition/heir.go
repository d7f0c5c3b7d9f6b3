package partition

import "keelson.dev/keelson/internal/view"

// searchedBacklog is how many committed entries HeardAfter reads rather than wait for them to be applied.
const searchedBacklog = 64

// Counter is the last number that this replica's state has given out.
func (p *Partition) Counter() uint64 { return p.views.Counter() }

// HeardAfter tells whether this replica has a message that shows another partition to have gone on from a standpoint,
// in its state or in its log. pending says that it has too much to apply to tell yet.
func (p *Partition) HeardAfter(at view.Standpoint) (heard, pending bool) {
	if p.views.HeardAfter(at) {
		return true, false
	}
	if p.Committed() > p.Applied()+searchedBacklog {
		return false, true
	}
	return p.AnyUnapplied(func(data []byte) bool { return view.HasMessageAfter(data, at) }), false
}
