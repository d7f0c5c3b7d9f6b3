package replica

import (
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// readRound is one round of heartbeats, shared by some barriers.
type readRound struct {
	id    uint64
	index uint64 // 0 until a majority has confirmed the leader
	done  []func(error)
}

// Barrier calls done once the state holds every write that was acknowledged
// before this call. Calls between two Advances share one round of heartbeats.
// A refusal calls done before Barrier returns.
func (r *Replica) Barrier(done func(error)) {
	switch l := &r.leader; {
	case !l.leading:
		done(ErrNotLeader)
	case l.barriers >= maxBarriers:
		done(ErrBusy)
	default:
		l.barriers++
		l.unsent = append(l.unsent, done)
	}
}

// serveBarriers ends the barriers that are confirmed and applied, and asks about the new ones.
func (r *Replica) serveBarriers() {
	l := &r.leader
	if len(l.unsent) > 0 {
		r.wake()
		l.readCount++
		l.reads = append(l.reads, readRound{id: l.readCount, done: l.unsent})
		l.unsent = nil
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, l.readCount))
		r.drain() // a group of one is confirmed at once
	}
	for r.err == nil && len(l.reads) > 0 && l.reads[0].index != 0 && l.reads[0].index <= r.applied.index {
		// One at a time, so that a disk failure inside done leaves the rest to stopLeading.
		if first := &l.reads[0]; len(first.done) > 0 {
			done := first.done[0]
			first.done = first.done[1:]
			l.barriers--
			done(nil)
		} else {
			l.reads = slices.Delete(l.reads, 0, 1)
		}
	}
}

// confirmBarriers gives an index to each round that a majority has answered, and to those before it.
func (r *Replica) confirmBarriers(states []raft.ReadState) {
	reads := r.leader.reads
	if len(reads) == 0 {
		return
	}
	for _, s := range states {
		// Ids are consecutive. For one from before the last Lead(false), this wraps around.
		i := binary.BigEndian.Uint64(s.RequestCtx) - reads[0].id
		if i >= uint64(len(reads)) {
			continue
		}
		for j := range reads[:i+1] {
			reads[j].index = cmp.Or(reads[j].index, s.Index)
		}
	}
}
