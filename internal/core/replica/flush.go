package replica

import (
	"sort"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// flusher runs one flush of the store at a time. Both limits are drawn anew for
// each flush: replicas see the same writes, and would all flush at once.
type flusher struct {
	running   bool
	flushed   uint64 // the applied index that a restart would begin from
	format    uint32 // as of flushed
	dueTick   int64
	dueBytes  int
	heldTicks int64 // for how long applying has waited for the running flush
	heldUntil int64 // a second after the last such tick

	// write carries out a flush whose state is frozen. It is nil unless that waits for the log to be synced up to frozenAt.
	write    func()
	frozenAt uint64
}

func (r *Replica) scheduleFlush() {
	r.flusher.dueTick = r.ticks + flushTicks + r.rand.Int64N(flushTicks)
	if r.forks.eager {
		r.flusher.dueTick = r.ticks + max((r.forks.expectedTick-r.ticks)/2, eagerFlushTicks)
	}
	r.flusher.dueBytes = r.cfg.FlushBytes*3/4 + r.rand.IntN(r.cfg.FlushBytes/2+1)
}

// Among many, a replica whose restart would replay less than smallReplayBytes flushes up to smallFlushTicks later.
const (
	smallReplayBytes = 256 << 10
	smallFlushTicks  = 120 * second
)

func (r *Replica) putsOffFlush() bool {
	newTable := r.members.GetAt().GetIndex() > r.flusher.flushed
	return r.rest.amongMany && !r.forks.eager && !newTable && r.disk.Shortage == 0 &&
		r.ticks < r.flusher.dueTick+smallFlushTicks && r.log.BytesAfter(r.flusher.flushed) < smallReplayBytes
}

// Flushing is true from when a flush has frozen the state until it has ended.
func (r *Replica) Flushing() bool { return r.flusher.running }

// LatelyAwaitedFlush tells whether applying has had to wait for a flush within the last second.
func (r *Replica) LatelyAwaitedFlush() bool { return r.ticks < r.flusher.heldUntil }

// flushIsBehind is the back-pressure that bounds the store's memory.
func (r *Replica) flushIsBehind() bool {
	return r.store.Dirty() > 2*r.cfg.FlushBytes || r.flusher.running && r.store.Dirty() > r.limits.HoldAt
}

// awaitsFlush is true while nothing may be applied.
func (r *Replica) awaitsFlush() bool {
	return r.flushIsBehind() || r.forks.due != nil || r.copies.due != nil || r.raised.from != 0
}

// startFlush writes the state to disk in the background, if that is due or somebody wants a checkpoint.
func (r *Replica) startFlush() {
	f := &r.flusher
	if f.running && r.store.Dirty() > min(f.dueBytes, r.limits.FlushAt) {
		r.store.Press()
	}
	if f.running || r.forks.unsettled || r.err != nil { // A restart must come by the fork again until its child is durable.
		return
	}
	due := r.applied.index > f.flushed && r.ticks >= f.dueTick && !r.putsOffFlush() || r.store.Dirty() > min(f.dueBytes, r.limits.FlushAt)
	wanted := checkpoints{snapshots: r.takeUnmadeSnapshots(), backup: r.copies.due, side: r.takeSideCopy()}
	if !due && wanted.isEmpty() && r.raised.from == 0 && !r.ties.unsaved {
		return
	}
	r.copies.due = nil
	r.scheduleFlush()
	state := r.state()
	putState(r.store, state)
	flush := r.store.Freeze()
	r.raised.from, r.ties.unsaved = 0, false
	if r.forks.eager { // The sooner it ends, the less a child has to write.
		r.store.Hurry()
	}
	f.running, f.frozenAt = true, r.applied.index
	f.write = func() {
		r.background(func() error {
			if err := flush.Write(); err != nil {
				return err
			}
			return wanted.make(flush)
		}, func() { r.finishFlush(flush, state, wanted) })
	}
	r.writeFlush()
}

// writeFlush writes the frozen state once the log on disk has caught up with it, which only a leader's may have yet to do.
// A restart that found the state ahead of the log would drop the whole log, and lagging followers would need snapshots.
func (r *Replica) writeFlush() {
	if f := &r.flusher; f.write != nil && f.frozenAt <= r.writer.durable() {
		f.write()
		f.write = nil
	}
}

func (r *Replica) finishFlush(flush *store.Flush, state *replicapb.State, made checkpoints) {
	r.store.Finish(flush)
	r.flusher.running, r.flusher.heldTicks = false, 0
	r.flusher.flushed, r.flusher.format = state.Applied.Index, state.Format
	r.noteFlushedFormat()
	for _, s := range made.snapshots {
		r.inspectSnapshot(s, state)
	}
	if made.backup != nil {
		made.backup.made = true
	}
	r.truncate()
}

// checkpoints are the copies of the state that one flush leaves behind.
type checkpoints struct {
	snapshots []*outgoing // for peers
	backup    *stateCopy
	side      func(*store.Flush) error // for an operator
}

func (c checkpoints) isEmpty() bool {
	return len(c.snapshots) == 0 && c.backup == nil && c.side == nil
}

// make runs off the loop, once the flush is written.
func (c checkpoints) make(flush *store.Flush) error {
	for _, s := range c.snapshots {
		if err := flush.Checkpoint(s.dir); err != nil {
			return err
		}
	}
	if c.side != nil {
		if err := c.side(flush); err != nil {
			return err
		}
	}
	if c.backup == nil {
		return nil
	}
	return flush.Checkpoint(c.backup.dir)
}

// truncate drops the log that no restart needs and no follower is likely to.
func (r *Replica) truncate() {
	keep := min(r.cfg.KeepLogBytes, r.disk.KeepLog)
	usual := r.indexLeaving(keep)
	upTo := min(r.flusher.flushed, usual)
	if r.raft != nil { // it hears of applied entries a batch at a time, and reads the rest again to campaign
		upTo = min(upTo, r.raft.BasicStatus().Applied)
	}
	for _, p := range r.progress() {
		switch {
		case r.silent(p.peer): // it holds on to no log
		case p.match >= usual: // it has caught up
			p.snapshotBytes = 0
		case p.snapshot != nil && p.snapshot.state == nil:
			return // its size will be known soon
		default: // it is catching up, and gets more log than usual
			if p.snapshot != nil {
				p.snapshotBytes = totalSize(p.snapshot.files)
			}
			extra := min(r.cfg.ExtraLogBytes+extraLogPerSnapshot*p.snapshotBytes, r.disk.ExtraLog)
			upTo = min(upTo, max(p.match, r.indexLeaving(keep+extra)))
		}
	}
	r.log.Truncate(r.leavingUnshipped(upTo))
}

// indexLeaving returns the highest index with at least that much log after it, if there is one.
func (r *Replica) indexLeaving(bytes int64) uint64 {
	first := r.firstIndex()
	n := sort.Search(int(r.last().index+1-first), func(i int) bool { return r.log.BytesAfter(first+uint64(i)) < bytes })
	return first - 1 + uint64(n)
}
