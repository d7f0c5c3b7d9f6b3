package replica

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// timing is what the replica measures so that a slow entry can be explained. Nothing else depends on it.
type timing struct {
	timeline slow.Timeline
	applying time.Duration // all of the time spent on it
	// writeStall is the last time at which committed entries had to wait for a flush, and readStall for rows to be fetched.
	writeStall, readStall time.Duration

	// On a leader: the syncs and acknowledgments since the last Advance, and what committed each run of unapplied entries.
	acks    []ack
	commits []commit
	// On a follower: what the acknowledgments say that are leaving now.
	held slow.Held
}

// ack tells that a member, which had synced the log up to some index, now has more.
type ack struct {
	after uint64
	slow.Commit
}

type commit struct {
	upTo uint64
	slow.Commit
}

// Timeline is where the host records the loop's stalls, and learns of slow entries.
func (r *Replica) Timeline() *slow.Timeline { return &r.timing.timeline }

// Busy is how long the loop has spent on applying entries and on reading the state's files, which overlap.
// Only the difference between two readings means anything.
func (r *Replica) Busy() (applying, reading time.Duration) {
	if r.store != nil {
		reading = r.store.ReadTime()
	}
	return r.timing.applying, reading
}

// Background tells what the store is doing beside the loop.
func (r *Replica) Background() (flushing, compacting bool) {
	return r.flusher.running, r.store != nil && r.store.Compacting()
}

// TimeEntry is called within Machine.Apply by a leader that has proposed the entry.
func (r *Replica) TimeEntry(arrived, proposed, now time.Duration) {
	t := &r.timing
	e := slow.Entry{Index: r.applied.index, Arrived: arrived, Proposed: proposed, Applied: now, Commit: slow.Commit{Committed: proposed}}
	if i := slices.IndexFunc(t.commits, func(c commit) bool { return c.upTo >= e.Index }); i >= 0 {
		e.Commit = t.commits[i].Commit
	}
	e.WriteStall, e.ReadStall = t.writeStall > e.Committed, t.readStall > e.Committed
	t.timeline.Applied(e)
}

// timeSync is called when a write has ended whose first entry was staged at some time, before anything is told of it.
func (r *Replica) timeSync(stagedAt time.Duration) {
	if t := &r.timing; r.leader.leading {
		t.acks = append(t.acks, ack{after: r.writer.synced.Index})
	} else {
		t.held = t.timeline.Held(stagedAt, r.host.Mono())
	}
}

// timeAck is given a follower's acknowledgment.
func (r *Replica) timeAck(p *peer, w *replicapb.Raft) {
	if r.leader.leading && !w.Reject {
		held := slow.Held{Syncing: time.Duration(w.SyncingUs) * time.Microsecond, Stalled: time.Duration(w.StalledUs) * time.Microsecond}
		r.timing.acks = append(r.timing.acks, ack{p.acked, slow.Commit{Peer: nodeOf(p.id), Held: held}})
		p.acked = w.Index
	}
}

// timeCommit is told of entries that may now be applied. The last to bring news of the first of them is what they waited for.
func (r *Replica) timeCommit(first, last uint64) {
	t := &r.timing
	t.commits = slices.DeleteFunc(t.commits, func(c commit) bool { return c.upTo <= r.applied.index })
	if !r.leader.leading {
		return
	}
	c := commit{upTo: last}
	for _, a := range t.acks {
		if a.after < first {
			c.Commit = a.Commit
		}
	}
	c.Committed = r.host.Mono()
	t.commits = append(t.commits, c)
}
