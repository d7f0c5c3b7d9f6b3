package replica

import (
	"slices"
	"time"
)

// Every entry begins with its format, and a group's format is that of its last entry. So a raise is
// nothing but the first entry with a higher number, and a program that does not know it stops there.
//
// That entry changes no rows, and is a barrier. A replica flushes exactly there, and only then tells its Machine of the
// new format. Once the flush has ended it drops the older log, so nothing on its disk needs the old format's logic again.

const (
	// flushWaitTicks is how long a leader puts off a raise while it is flushing. It could apply nothing until that flush had ended.
	flushWaitTicks = 2 * second
	// defaultOldLogTime lets a follower that merely trails do without a snapshot, and an archive without a gap.
	defaultOldLogTime = time.Minute
)

// lastRaise is what a replica keeps about the last raise that it has applied.
type lastRaise struct {
	// index is that of its entry, or 0 if there was none. tick is when that was applied, or found in a state.
	index uint64
	tick  int64
	// from is the format before it until the flush at that entry has begun, and then 0.
	from uint32
}

// Format is that of the last applied entry. A raise counts from when the state before it has been frozen for a flush.
func (r *Replica) Format() uint32 {
	if r.raised.from != 0 {
		return r.raised.from
	}
	return r.format
}

// FlushedFormat is the one that a restart would begin with.
func (r *Replica) FlushedFormat() uint32 { return r.flusher.format }

// rewritesBlobsSince is the first format whose builds know that a blob file can change its name.
const rewritesBlobsSince = 14

// noteFlushedFormat lets the store do what no older build could read.
func (r *Replica) noteFlushedFormat() {
	if r.flusher.format >= rewritesBlobsSince {
		r.store.AllowBlobRewrites()
	}
}

// Raise names the format that the group should have. A leader goes on to it once every member has said
// that it knows it. Only one that has long been silent is not waited for, so call this only for a format
// that every node has claimed, and that it will refuse to run without.
func (r *Replica) Raise(to uint32) {
	if to = min(to, r.cfg.Knows); to != r.wantedFormat {
		r.wantedFormat, r.wantedSince = to, r.ticks
	}
}

func (r *Replica) isRaising() bool { return r.leader.leading && r.leader.format < r.wantedFormat }

// raise logs the first entry of the wanted format, once all members are ready for it.
func (r *Replica) raise() {
	l := &r.leader
	unready := func(p *peer) bool { return p.knows < r.wantedFormat && !r.silent(p) }
	wouldStall := r.flusher.running && r.ticks < r.wantedSince+flushWaitTicks
	if !r.isRaising() || wouldStall || l.lastTable > r.applied.index || slices.ContainsFunc(r.peers, unready) {
		return
	}
	before := l.format
	l.format = r.wantedFormat
	if _, err := r.propose(kindDigest, nil); err != nil {
		l.format = before
		return
	}
	r.logger.Info("raised the format", "from", before, "to", l.format)
}

// noteFormat takes the format of the entry that is being applied.
func (r *Replica) noteFormat(format uint32) {
	if format != r.format {
		r.raised, r.format = lastRaise{index: r.applied.index, tick: r.ticks, from: r.format}, format
		r.store.Hurry()
	}
}

// tickRaise drops the log of the older format. Whoever still needs it gets a snapshot.
func (r *Replica) tickRaise() {
	at := r.raised.index
	if at >= r.firstIndex() && r.ticks >= r.raised.tick+int64(r.cfg.OldLogTime/TickInterval) && at <= min(r.flusher.flushed, r.raft.BasicStatus().Applied) {
		r.log.Truncate(at)
	}
}
