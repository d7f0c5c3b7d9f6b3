package slow

import (
	"slices"
	"time"
)

const (
	// Threshold is the time from which an entry is slow, counted from the arrival of its oldest request until it is applied.
	Threshold = 10 * time.Millisecond
	// MinStall is the shortest time for which a loop counts as stalled. Go's timers are up to half of that late.
	MinStall = 2 * time.Millisecond

	// remembered bounds the stalls and the waits that are kept, and the entries that are not yet explained.
	remembered = 64
)

// Timeline is the recent past of one replica, as far as it was slow. It belongs to the replica's loop, and
// its times are those of the replica's monotonic clock. The zero value is ready.
//
// It has two layers, each in order and without overlaps. Stalls are the times in which the loop could not
// react. Waits are what slow entries were waiting for. Where both cover a moment the stall is to blame, since a
// sync or an acknowledgment looks late to a loop that is late to notice it. Where neither does, a request
// was simply in the queue. So a request that queues behind an entry with a slow sync is put down to the disk.
type Timeline struct {
	stalls  []stall
	waits   []wait
	pending []Entry
	totals  Totals
}

type span struct{ from, to time.Duration }

func (s span) length() time.Duration { return max(s.to-s.from, 0) }

func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

type stall struct {
	span
	times Times
}

type wait struct {
	span
	cause Cause
}

// Entry is an entry's way through its leader.
type Entry struct {
	Index uint64
	// Arrived is when the loop took its oldest request.
	Arrived, Proposed, Applied time.Duration
	Commit
	// WriteStall is set if it had to wait for a flush before it could be applied, and ReadStall if for rows to be fetched.
	WriteStall, ReadStall bool
}

// Commit is the last thing that an entry needed before it could be applied: the leader's own sync, or a follower's acknowledgment.
type Commit struct {
	Committed time.Duration
	// Peer is the follower's node, or 0 for the leader's own sync.
	Peer uint32
	Held
}

// Held is for how long a follower kept a leader waiting for an acknowledgment.
type Held struct{ Syncing, Stalled time.Duration }

// Stall records that the loop could not react until now, and why.
func (t *Timeline) Stall(now time.Duration, times Times) {
	t.stalls = remember(t.stalls, stall{span{now - times.Total(), now}, times})
}

// Held is for a follower that took entries at one time, and has synced them now.
func (t *Timeline) Held(taken, now time.Duration) Held {
	var stalled Times
	syncing := t.addStalls(&stalled, span{t.earliestArrival(taken), now})
	return Held{Syncing: syncing, Stalled: stalled.Total()}
}

// Applied notes an entry if it was slow. It is explained later, since the turn that applied it may be a stall too.
func (t *Timeline) Applied(e Entry) {
	e.Arrived = t.earliestArrival(e.Arrived)
	if e.Applied-e.Arrived >= Threshold {
		t.pending = remember(t.pending, e)
	}
}

// Explain counts the slow entries since the last call, and shows each to report. It is called between turns.
func (t *Timeline) Explain(report func(Entry, Times)) {
	for _, e := range t.pending {
		t.addWaits(e)
		times := t.divide(span{e.Arrived, e.Applied})
		t.totals.add(&times)
		report(e, times)
	}
	t.pending = t.pending[:0]
}

// Totals are of all entries that have been explained.
func (t *Timeline) Totals() Totals { return t.totals }

// earliestArrival is when something may have come in that the loop took at some time. That is the beginning
// of a stall which had just ended, since nothing was read meanwhile.
func (t *Timeline) earliestArrival(taken time.Duration) time.Duration {
	for i := len(t.stalls) - 1; i >= 0 && t.stalls[i].to > taken-MinStall; i-- {
		if s := &t.stalls[i]; s.to <= taken {
			return s.from
		}
	}
	return taken
}

// addWaits leaves to earlier entries the time in which they waited too, since entries are applied in order.
func (t *Timeline) addWaits(e Entry) {
	add := func(cause Cause, to time.Duration) {
		from := e.Proposed
		if n := len(t.waits); n > 0 {
			from = max(from, t.waits[n-1].to)
		}
		if to > from {
			t.waits = remember(t.waits, wait{span{from, to}, cause})
		}
	}
	if e.Peer == 0 {
		add(Disk, e.Committed)
	} else {
		add(Network, e.Committed-e.Syncing-e.Stalled)
		add(Follower, e.Committed-e.Syncing)
		add(FollowerDisk, e.Committed)
	}
	switch {
	case e.WriteStall:
		add(Compaction, e.Applied)
	case e.ReadStall:
		add(Reads, e.Applied)
	default:
		add(Apply, e.Applied)
	}
}

func (t *Timeline) divide(whole span) (times Times) {
	at := whole.from
	for _, w := range t.waits {
		if part := w.within(whole); part.length() > 0 {
			queued, waited := t.addStalls(&times, span{at, part.from}), t.addStalls(&times, part)
			times[Queue] += queued
			times[w.cause] += waited
			at = part.to
		}
	}
	queued := t.addStalls(&times, span{at, whole.to})
	times[Queue] += queued
	return times
}

// addStalls adds what the stalls within a span were due to, and returns the rest of its length.
func (t *Timeline) addStalls(times *Times, within span) (rest time.Duration) {
	rest = within.length()
	for i := len(t.stalls) - 1; i >= 0 && t.stalls[i].to > within.from; i-- {
		s := &t.stalls[i]
		overlap := s.within(within).length()
		if overlap == 0 {
			continue
		}
		rest -= overlap
		share := float64(overlap) / float64(s.length())
		for cause, d := range s.times {
			times[cause] += time.Duration(float64(d) * share)
		}
	}
	return rest
}

func remember[T any](list []T, item T) []T {
	if len(list) == remembered {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, item)
}
