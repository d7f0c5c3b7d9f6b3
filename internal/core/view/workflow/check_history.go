package workflow

import (
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// historyRules are about a run's tapes, places and mailboxes. An end that is decided closes places in any order.
var historyRules = []rule{
	{"input history receipts", "a tape has its newest bytes in the row, and counts those in its chunks", func(r *run) bool {
		return isTape(r.Input, 1) && isTape(r.History, 1) && isTape(r.Receipts, 1) && r.Input.First+r.History.First == 0
	}},
	{"signal_keys", "the keys of signals are whole, and bounded", func(r *run) bool {
		return isTape(r.SignalKeys, hashBytes) && tapeSize(r.SignalKeys) <= maxSignalKeyBytes
	}},
	{"named_origins start_marks", "marks of starts are whole, and only for named origins", func(r *run) bool {
		return r.StartMarks == nil || r.NamedOrigins && r.Steps > 0 && isTape(r.StartMarks, markBytes)
	}},
	{"overflow earlier_overflow_bytes", "each result that is kept apart is a chunk, and has an event", func(r *run) bool {
		t := r.Overflow
		return r.EarlierOverflowBytes <= t.GetChunkBytes() && (t == nil || isTape(t, 1) && len(t.Tail) == 0 && 0 < t.End && t.End <= r.Steps)
	}},
	{"steps next", "each place that the main line has passed has an event", func(r *run) bool {
		return r.Next <= r.Steps && (r.Steps == 0) == (tapeSize(r.History) == 0)
	}},
	{"filling", "a history that counts as half full is so", func(r *run) bool { return !r.Filling || r.isHalfFull() }},
	{"trace unseen", "only a run with a trace counts the events that no worker has seen", func(r *run) bool {
		return r.Unseen == 0 || r.Trace != nil && r.Unseen <= r.Steps
	}},
	{"branches", "a branch lives only while the place that it began at is next", func(r *run) bool {
		return r.Ending != nil || all(r.Branches, func(b *pb.Branch) bool { return b.Name != "" && r.isNext(b.Name, b.Next) })
	}},
	{"open", "a branch has one open step at most, at its next place", func(r *run) bool {
		return r.Ending != nil || all(r.Open, func(o *pb.Open) bool {
			return r.isNext(o.Step.Place.Branch, o.Step.Place.Number) && r.openAt(o.Step.Place) == o
		})
	}},
	{"open", "only a call that is under way is overdue, from format 13 on", func(r *run) bool {
		return all(r.Open, func(o *pb.Open) bool { return !o.Step.Overdue || isCall(o) && !pending(o) && r.tx.HasFormat(13) })
	}},
	{"open", "only a wait for a signal with a deadline is undecided", func(r *run) bool {
		return all(r.Open, func(o *pb.Open) bool {
			return o.UndecidedUntilMs == 0 || awaitsAnySignal(o.Step) && o.Step.WakeAtMs != 0
		})
	}},
	{"undoing", "a run with an open compensation is undoing, unless that is only a loser's", func(r *run) bool {
		return r.Undoing || all(r.Open, func(o *pb.Open) bool { return !o.Compensating || undoesOnlyItself(r.Winners, o.Step.Place.Branch) })
	}},
	{"has_failed_compensation", "a compensation that has failed is in the history", func(r *run) bool {
		return !r.HasFailedCompensation || r.Steps > 0
	}},
	{"winners", "a race has one winner, which is a live branch", func(r *run) bool {
		return all(r.Winners, func(w *pb.Winner) bool { return r.branch(w.Branch) != nil }) &&
			distinct(r.Winners, func(a, b *pb.Winner) bool { return racePrefix(a) == racePrefix(b) })
	}},
	{"receipts", "receipts are kept only while there are branches", func(r *run) bool { return r.Receipts == nil || len(r.Branches) > 0 }},
	{"kept_timeouts", "a time-out is kept for a place that its branch has come to", func(r *run) bool {
		return r.Ending != nil || all(r.KeptTimeouts, func(kept *pb.KeptTimeout) bool {
			if kept.Branch == "" {
				return kept.Doubt != nil && kept.Number <= r.Next
			}
			return kept.Doubt != nil && kept.Number <= r.branch(kept.Branch).GetNext()
		})
	}},
	{"refused_places overtaken_requests", "a refusal is kept once, and only for a place that is not written", func(r *run) bool {
		return r.Ending != nil || all(r.RefusedPlaces, func(refused *pb.RefusedPlace) bool {
			place := refused.Place
			next := r.Next
			if place.Branch != "" {
				next = r.branch(place.Branch).GetNext()
			}
			return place.Number >= next && len(refused.Sites) <= maxRefusingSites && r.RefusedPlaces[r.refusalAt(place)] == refused
		}) && distinct(r.OvertakenRequests, equal)
	}},
	{"signals signals_with_start taken_updates", "a mailbox is unset while it is empty, and that of taken updates has nothing else", func(r *run) bool {
		return isMailbox(r.Signals) && isMailbox(r.SignalsWithStart) && isMailbox(r.TakenUpdates) &&
			r.TakenUpdates.GetUpdates() == r.TakenUpdates.GetUnread()
	}},
	{"signals signals_with_start taken_updates", "only a small signal that came alone is lone, from format 13 on", func(r *run) bool {
		return r.hasSoundLoneSignal() && r.SignalsWithStart.GetLone() == nil && r.TakenUpdates.GetLone() == nil
	}},
	{"tags", "tags are names and values that each end with a zero byte", func(r *run) bool {
		zeros := strings.Count(r.Tags, "\x00")
		return r.Tags == "" || zeros%2 == 0 && zeros/2 <= api.MaxTags && strings.HasSuffix(r.Tags, "\x00")
	}},
}

// isTape is true of nil too.
func isTape(t *pb.Tape, itemBytes int) bool {
	return t == nil || len(t.Tail) <= tailBytes && t.First <= t.End && (t.First == t.End) == (t.ChunkBytes == 0) &&
		(t.End == 0 || t.Number != 0) && tapeSize(t)%itemBytes == 0
}

// hasSoundLoneSignal is true too of a run that has none.
func (r *run) hasSoundLoneSignal() bool {
	m, lone := r.Signals, r.Signals.GetLone()
	return lone == nil || r.tx.HasFormat(13) && m.Unread == 1 && m.Updates == 0 && lone.Name != "" && lone.Number != 0 && lone.Arrival != nil &&
		m.UnreadBytes == uint64(len(lone.Arrival.Result)) && len(lone.Name)+lone.Arrival.SizeVT() <= maxLoneBytes
}

func isMailbox(m *pb.Mailbox) bool {
	return m == nil || m.Number != 0 && m.Unread > 0 && m.Updates <= m.Unread && isTape(m.Keys, hashBytes)
}
