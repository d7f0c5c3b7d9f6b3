package replica

import (
	"math"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A group that has lost its majority for good is made anew from one survivor, the heir, as a group
// of one that then grows like any other. journal/design/lost-majority.md has the argument.
//
//  1. A Placement with more recoveries supersedes every replica that hears of it: it takes no part in Raft.
//  2. The heir is told to Refound. It applies all of its log, since any of that may have been acknowledged.
//     But if the lost majority is known to have had a later leader, it applies only what it knows to be committed.
//  3. One flush gives it a table with itself alone. The table's version and the index leap past all that the
//     lost members can have reached, so those count as removed, and no reader is ahead of the log.

// LeapSize is more than a group's index, or a Machine's counter, gains in a year at full speed.
const LeapSize = 1_000_000_000_000

// tableLeap is more changes of members than a group ever sees.
const tableLeap = 1_000_000

// Holding is what an heir is chosen by.
type Holding struct {
	Recoveries uint32
	// The log's end. A blank member has none.
	LastTerm, LastIndex uint64
	// Unconfirmed counts the entries after the commit index, and Time is the stamp of the last applied.
	Unconfirmed uint64
	Time        int64
	// CommitTerm is that of the entry at the commit index.
	CommitTerm uint64
	// EraStart is as in Served.
	EraStart uint64
	// Of the newest table that it has heard of.
	Table, TableRecoveries uint32
	TableEra               uint64 // the latest in which it has held: others from before that are void
	Voters, OldVoters      []uint64
	// Lost says that the disk is known to be old, and has not been made good.
	Lost bool
	// Fences are the standings of members that were silent at a vouch, if it has committed an entry of that vouch's era.
	Fences []*replicapb.Standing
}

// Holding is nil while the disk is empty.
func (r *Replica) Holding() *Holding {
	if r.log == nil {
		return nil
	}
	table := confState(r.newestTable)
	h := &Holding{
		Recoveries: r.members.Recoveries, Time: r.clock.last.time, EraStart: eraStart(r.eras, r.applied.term),
		Table: r.newestTable.Version, Voters: table.Voters, OldVoters: table.VotersOutgoing,
		TableRecoveries: r.newestTable.Recoveries, TableEra: eraOf(max(r.newestTable.GetAt().GetTerm(), r.applied.term)),
		Lost: r.doubt != nil && r.doubt.lost && !r.doubt.vouched,
	}
	if last := r.last(); !last.before(r.forks.born) {
		h.LastTerm, h.LastIndex = last.term, last.index
		h.Unconfirmed = last.index - min(r.commit, last.index)
	}
	h.CommitTerm = r.past().Committed.GetTerm()
	for _, s := range r.roster.known {
		if s.FencedBelow != 0 && s.FencedBelow <= h.CommitTerm {
			h.Fences = append(h.Fences, s)
		}
	}
	if r.isSuperseded() {
		h.Voters, h.OldVoters = nil, nil
	}
	return h
}

// ReadAfter shows visit the log's entries after an index, which must not be below the applied one. It reports whether it could read them all.
func (r *Replica) ReadAfter(index uint64, visit func(Entry)) bool {
	for next := index + 1; r.log != nil && r.err == nil && next <= r.last().index; {
		entries, err := r.log.Entries(next, r.last().index+1, maxApplyBytes)
		if err != nil || len(entries) == 0 {
			return false
		}
		for _, e := range entries {
			entry, err := ReadEntry(e)
			if err != nil {
				return false
			}
			visit(entry)
		}
		next += uint64(len(entries))
	}
	return r.err == nil
}

// isSuperseded is true from when the replica is told of a recovery until it hears of the table that this has made.
func (r *Replica) isSuperseded() bool {
	return r.cfg.Placement.GetRecoveries() > r.newestTable.GetRecoveries()
}

// Refound makes this replica the heir in the Placement's recovery with that count. Nothing else may
// ever be told the same. Call it until it reports that this recovery is over, or that a later one has begun.
//
// overtaken has it drop its unconfirmed entries: the group has had a leader of a later term than their own, or the operator fears so.
func (r *Replica) Refound(recoveries uint32, overtaken bool) (over bool) {
	placed := r.cfg.Placement.GetRecoveries()
	if placed == recoveries && r.isSuperseded() && r.Holding().hasCopy() {
		r.heir, r.overtaken = recoveries, overtaken
	}
	return placed > recoveries || r.newestTable.GetRecoveries() >= recoveries
}

// Confirm tells an heir, before Refound, of an entry that another survivor knows to be committed. If it has that, it drops nothing up to there.
func (r *Replica) Confirm(term, index uint64) {
	if at := (position{term, index}); r.log != nil && r.holds(at) && (index > r.confirmed.index || !r.holds(r.confirmed)) {
		r.confirmed = at
	}
}

func (r *Replica) isHeir() bool { return r.heir != 0 && r.heir == r.cfg.Placement.GetRecoveries() }

func (h *Holding) hasCopy() bool { return h != nil && h.LastIndex > 0 }

// refound takes an heir's next step.
func (r *Replica) refound() {
	if !r.isHeir() || r.raft == nil || r.incoming != nil || r.err != nil || !r.syncLog() {
		return
	}
	switch last := r.last(); {
	case r.commit < last.index && !r.overtaken:
		r.commitUpTo(last.index)
	case r.commit < r.confirmed.index && r.holds(r.confirmed):
		r.commitUpTo(r.confirmed.index)
	case r.applied.index == r.commit && !r.flusher.running && !r.forks.unsettled:
		r.leap()
	}
	r.store.Hurry() // The group is down until a routine flush that is under way, and the leap's own, have ended.
}

// leap writes the new group's first state, and starts from it.
func (r *Replica) leap() {
	r.stopRaft()
	placement := r.cfg.Placement
	// An earlier heir, lost in its turn, may have leapt from further on.
	times := placement.Recoveries - r.members.Recoveries
	r.machine.Leap(uint64(times))
	r.noteRefusals(0, math.MaxUint64) // what the heir has is the group's state now
	state := r.state()
	state.Applied = position{r.term + 1, r.applied.index + uint64(times)*LeapSize}.proto()
	state.Members = &replicapb.Members{
		Version: r.members.Version + times*tableLeap, Recoveries: placement.Recoveries,
		List: []*replicapb.Member{{Id: r.home.member}}, At: state.Applied, Placement: placement,
	}
	r.logger.Warn("making the group anew from this replica", "last", r.applied.index, "next", state.Applied.Index)
	putState(r.store, state)
	flush := r.store.Freeze()
	r.flusher.running = true
	r.background(flush.Write, func() {
		r.store.Finish(flush)
		r.heir, r.doubt = 0, nil
		if err := r.loadState(); err != nil {
			r.Fail(err)
			return
		}
		r.start() // as after a snapshot, and so a crash needs no handling of its own
	})
}
