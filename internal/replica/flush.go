package replica

import (
	"sort"
)

// flusher runs one flush of the store at a time. Both limits are drawn anew for
// each flush: replicas see the same writes, and would all flush at once.
type flusher struct {
	running   bool
	flushed   uint64 // the applied index that a restart would begin from
	dueTick   int64
	dueBytes  int
	heldTicks int64 // for how long applying has waited for the running flush
}

func (r *Replica) scheduleFlush() {
	r.flusher.dueTick = r.ticks + flushTicks + r.rand.Int64N(flushTicks)
	if r.forks.eager {
		r.flusher.dueTick = r.ticks + eagerFlushTicks
	}
	r.flusher.dueBytes = r.cfg.FlushBytes*3/4 + r.rand.IntN(r.cfg.FlushBytes/2+1)
}

// flushIsBehind is the back-pressure that bounds the store's memory.
func (r *Replica) flushIsBehind() bool { return r.store.Dirty() > 2*r.cfg.FlushBytes }

// awaitsFlush is true while nothing may be applied.
func (r *Replica) awaitsFlush() bool {
	return r.flushIsBehind() || r.forks.due != nil || r.copies.due != nil
}

func (r *Replica) startFlush() {
	f := &r.flusher
	if f.running || r.err != nil {
		return
	}
	due := r.applied.index > f.flushed && r.ticks >= f.dueTick || r.store.Dirty() > f.dueBytes
	snapshots, child, copied := r.takeUnmadeSnapshots(), r.forks.due, r.copies.due
	if !due && len(snapshots) == 0 && child == nil && copied == nil {
		return
	}
	r.forks.due, r.copies.due = nil, nil
	r.scheduleFlush()
	state := r.state()
	putState(r.store, state)
	flush := r.store.Freeze()
	f.running = true
	r.background(func() error {
		err := flush.Write()
		for i := 0; i < len(snapshots) && err == nil; i++ {
			err = flush.Checkpoint(snapshots[i].dir)
		}
		if copied != nil && err == nil {
			err = flush.Checkpoint(copied.dir)
		}
		if child == nil || err != nil {
			return err
		}
		if err := flush.Checkpoint(child.state); err != nil {
			return err
		}
		return child.deliver(r.cfg)
	}, func() {
		r.store.Finish(flush)
		r.forks.unsettled = r.forks.due != nil
		f.running, f.flushed, f.heldTicks = false, state.Applied.Index, 0
		for _, s := range snapshots {
			r.inspectSnapshot(s, state)
		}
		if copied != nil {
			copied.made = true
		}
		r.truncate()
	})
}

// truncate drops the log that no restart needs and no follower is likely to.
func (r *Replica) truncate() {
	usual := r.indexLeaving(r.cfg.KeepLogBytes)
	upTo := min(r.flusher.flushed, usual)
	if r.raft != nil { // it hears of applied entries a batch at a time, and reads the rest again to campaign
		upTo = min(upTo, r.raft.BasicStatus().Applied)
	}
	for _, p := range r.progress() {
		switch {
		case r.silent(p.peer):
		case p.match >= usual:
			p.snapshotBytes = 0
		case p.snapshot != nil && p.snapshot.state == nil:
			return // its size will be known soon
		default:
			if p.snapshot != nil {
				p.snapshotBytes = totalSize(p.snapshot.files)
			}
			extra := r.cfg.ExtraLogBytes + extraLogPerSnapshot*p.snapshotBytes
			upTo = min(upTo, max(p.match, r.indexLeaving(r.cfg.KeepLogBytes+extra)))
		}
	}
	r.log.Truncate(upTo)
}

// indexLeaving returns the highest index with at least that much log after it, if there is one.
func (r *Replica) indexLeaving(bytes int64) uint64 {
	first := r.firstIndex()
	n := sort.Search(int(r.last().index+1-first), func(i int) bool { return r.log.BytesAfter(first+uint64(i)) < bytes })
	return first - 1 + uint64(n)
}
