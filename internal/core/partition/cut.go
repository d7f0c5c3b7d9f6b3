package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A backup is the state of all partitions at one instant. A node first has every leader pause, and name
// its last entry. When all have, it has each log the cut, right behind that entry. So all that is before
// any partition's cut was made before the instant between the two rounds, and all behind it after.
//
// The pause only makes that likely to succeed. What makes it right is that the cut is refused if another
// entry has been made since, so orders may be lost, late or repeated. See journal/design/backups.md.
//
// An archive's mark is a cut at which nothing is copied. Only the leader answers for it, and a leader executes every entry.

var errMovedOn = api.Errorf(api.Code_CODE_CONFLICT, "the partition has gone on since it was paused")

func (l *leader) submitCut(r *Request) {
	switch order, term := r.cutOrder, l.Now().Term; {
	case l.lastIndex == 0: // It has no entry to name yet.
		l.refuse(r, errNotLeader)
	case order.Backup == 0 && !order.Mark: // The first round, which only pauses.
		l.pausedUntil = l.host.Mono() + min(time.Duration(order.PauseMs)*time.Millisecond, MaxPause)
		l.out.add(r, &api.Answer{Term: term, Index: l.lastIndex, TimeMs: l.Now().Time / 1000})
	case order.Term != term || order.Index != l.lastIndex || l.next != nil || l.cut != nil:
		l.refuse(r, errMovedOn)
	default:
		l.cut = r
	}
}

// cutEntry ends the pause.
func (l *leader) cutEntry() *batch {
	b := &batch{entry: &viewpb.Entry{DeadlineRows: minDeadlines}, cut: l.cut, cutAtMs: l.Now().Time/1000 + 1, proposedAt: l.host.Mono()}
	l.cut, l.pausedUntil = nil, 0
	return b
}

// answerCut is called when the cut's entry is the last that has been applied.
func (l *leader) answerCut(b *batch) {
	l.out.add(b.cut, &api.Answer{Term: b.cut.cutOrder.Term, Index: b.index, TimeMs: b.cutAtMs, Digest: new(l.store.Digest())})
}
