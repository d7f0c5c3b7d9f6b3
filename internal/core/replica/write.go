package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/witness"
)

// writer runs one log write at a time. Whatever is staged meanwhile shares the next.
type writer struct {
	running bool
	started int64             // the tick at which the running write began
	current []*raftpb.Message // leave when the running write is synced
	next    []*raftpb.Message // leave when all that is staged is synced
	synced  witness.Mark      // what the disk holds
	kept    uint64            // nothing staged replaces an entry up to this index
	// The sizes of the entries in the running write, and of those that wait for the next.
	currentBytes, nextBytes int
	// stagedAt is when the first of next was staged.
	stagedAt time.Duration
}

// durable is the index up to which the disk holds the log as it is now.
func (w *writer) durable() uint64 { return min(w.synced.Index, w.kept) }

func (w *writer) unsyncedBytes() int { return w.currentBytes + w.nextBytes }

// stage gives the log what Raft wants written. Votes and acknowledgments wait for the next write, and
// that includes those that the replica gives to itself. So a leader counts towards a majority only what it has synced.
//
// One response does not wait. It tells Raft that the entries can now be read from the log, which is true as soon as
// they are staged. Raft then hands them out for applying once any majority has them, and mayApplyEntry decides the rest.
func (r *Replica) stage(hard *raftpb.HardState, m *raftpb.Message) {
	r.log.Stage(hard, m.Entries)
	if len(m.Entries) > 0 {
		r.writer.kept = min(r.writer.kept, m.Entries[0].GetIndex()-1)
	}
	for _, e := range slices.Backward(m.Entries) {
		if len(e.Data) > 0 {
			r.noteArrival(e)
			break
		}
	}
	if len(r.writer.next) == 0 {
		r.writer.stagedAt = r.host.Mono()
	}
	for _, e := range m.Entries {
		r.writer.nextBytes += len(e.Data)
	}
	for _, response := range m.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			r.step(response)
		} else {
			r.writer.next = append(r.writer.next, response)
		}
	}
}

// startWrite writes all that is staged, unless a write is running.
func (r *Replica) startWrite() {
	w := &r.writer
	if w.running || r.err != nil {
		return
	}
	r.log.Share(r.mayShareLog())
	r.log.Seal(r.mayCommitAlone())
	write := r.log.Take()
	if write == nil {
		r.release(&w.next)
		return
	}
	w.running, w.started = true, r.ticks
	w.current, w.next = w.next, w.current
	w.currentBytes, w.nextBytes = w.nextBytes, 0
	r.retractOverwritten()
	r.noteSynced(w.synced) // A kill may leave these entries on the disk, so the witness hears first when they arrived.
	mark := r.stagedMark()
	w.kept = mark.Index
	var took time.Duration
	stagedAt := w.stagedAt
	start := r.cfg.WriteLog
	if write.Shared() && r.cfg.WriteShared != nil {
		start = r.cfg.WriteShared
	} else if start == nil {
		start = r.host.Go
	}
	r.backgroundBy(start, func() (err error) {
		took, err = write.RunTimed(r.host.Mono)
		return err
	}, func() {
		r.counts.Syncs.Add(took)
		r.log.Done(write)
		r.allowForVoters(r.writeTicks())
		w.running, w.currentBytes = false, 0
		r.timeSync(stagedAt)
		r.noteSynced(mark)
		r.writeFlush()
		r.release(&w.current)
		r.timing.held = slow.Held{}
	})
}

// mayCommitAlone goes by the applied table, as Raft does. An outgoing voter may be gone before an entry that is written now is committed.
func (r *Replica) mayCommitAlone() bool {
	return !slices.ContainsFunc(r.members.GetList(), func(m *replicapb.Member) bool { return !m.Learner && !m.Outgoing && m.Id != r.home.member })
}

// syncLog starts a write if anything is staged, and reports whether nothing was left to write.
func (r *Replica) syncLog() bool {
	if r.log != nil {
		r.startWrite()
	}
	return !r.writer.running
}

// release sends the messages that waited for a write.
func (r *Replica) release(queue *[]*raftpb.Message) {
	for i, m := range *queue {
		if !isRedundantAck(m, (*queue)[i+1:]) {
			r.sendRaft(m)
		}
	}
	clear(*queue)
	*queue = (*queue)[:0]
}

// isRedundantAck reports whether m acknowledges no more than the next acknowledgment does.
func isRedundantAck(m *raftpb.Message, later []*raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return false
	}
	for _, n := range later {
		if n.GetType() == raftpb.MsgAppResp {
			return !n.GetReject() && n.GetTo() == m.GetTo() && n.GetTerm() == m.GetTerm() && n.GetIndex() >= m.GetIndex()
		}
	}
	return false
}
