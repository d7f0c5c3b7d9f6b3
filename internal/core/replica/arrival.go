package replica

import "go.etcd.io/raft/v3/raftpb"

// A new leader goes on from the last stamp by the time that its monotonic clock has counted since that entry arrived.
// That is all of the time only if the entry was new when it arrived.

// arrivals follows how late stamped entries reach this replica's log.
type arrivals struct {
	// promptTerm is that of the newest, or 0 if that came late.
	promptTerm uint64
	// time is the least that log time can have shown at the monotonic time mono, which is that of the last arrival.
	// The steady clock would not do, since it stands while a leader is stalled.
	time, mono int64
	// wallOffset is as of the last look, and wokeAt is the monotonic time at which it was last seen to have leapt, or 0.
	wallOffset, wokeAt int64
}

func (r *Replica) noteArrival(e *raftpb.Entry) {
	a, now := &r.arrivals, r.host.Mono().Microseconds()
	here := position{e.GetTerm(), e.GetIndex()}
	r.clock.newest, r.clock.arrived, a.promptTerm = here, now, 0
	data, err := entryData(e)
	if err != nil || len(data) == 0 {
		return
	}
	_, at, _, err := parseEntry(data, r.cfg.Knows)
	if err != nil { // Applying it will say so.
		return
	}
	// An entry that has waited in a socket, as for a process that was paused, is behind what earlier ones lead one to expect.
	if a.mono != 0 {
		a.time += now - a.mono - mostDrift(now-a.mono)*2 // The leader allows for drift too.
	}
	r.watchForSleep()
	if here.term == r.term && here.index > r.commit && at.time >= a.time-maxSkew {
		a.promptTerm = here.term
	}
	a.time, a.mono = max(a.time, at.time), now
}

// watchForSleep notices that the monotonic clock may have stood still.
func (r *Replica) watchForSleep() {
	a, offset := &r.arrivals, r.wallOffset()
	if a.wallOffset != 0 && offset-a.wallOffset > leastSleep {
		a.wokeAt = r.host.Mono().Microseconds()
	}
	a.wallOffset = offset
}

// CountedSinceTerm is for a leader that is just taking over. It gives the term of the last stamp, if the monotonic clock
// has counted all of the time since that was made, and otherwise 0.
func (r *Replica) CountedSinceTerm() uint64 {
	r.watchForSleep()
	slept := r.arrivals.wokeAt != 0 && r.arrivals.mono < r.arrivals.wokeAt+maxSkew // What arrives just after a sleep may be from before it.
	if r.clock.seen != r.arrivals.mono || slept {
		return 0
	}
	return r.arrivals.promptTerm
}
