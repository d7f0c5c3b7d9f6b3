package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/witness"
)

// writer runs one log write at a time. Whatever is staged meanwhile shares the next.
type writer struct {
	running bool
	started int64             // the tick at which the running write began
	current []*raftpb.Message // leave when the running write is synced
	next    []*raftpb.Message // leave when all that is staged is synced
	synced  witness.Mark      // what the disk holds
	kept    uint64            // nothing staged replaces an entry up to this index
}

// stage gives the log what Raft wants written. The responses to it wait for the next write.
func (r *Replica) stage(hard *raftpb.HardState, m *raftpb.Message) {
	r.log.Stage(hard, m.Entries)
	if len(m.Entries) > 0 {
		r.writer.kept = min(r.writer.kept, m.Entries[0].GetIndex()-1)
	}
	for _, e := range slices.Backward(m.Entries) {
		if len(e.Data) > 0 {
			r.clock.newest, r.clock.arrived = position{e.GetTerm(), e.GetIndex()}, r.host.Mono().Microseconds()
			break
		}
	}
	r.writer.next = append(r.writer.next, m.Responses...)
}

// startWrite writes all that is staged, unless a write is running.
func (r *Replica) startWrite() {
	w := &r.writer
	if w.running || r.err != nil {
		return
	}
	write := r.log.Take()
	if write == nil {
		r.release(&w.next)
		return
	}
	w.running, w.started = true, r.ticks
	w.current, w.next = w.next, w.current
	r.retractOverwritten()
	mark := r.stagedMark()
	w.kept = mark.Index
	var took time.Duration
	r.background(func() error {
		began := r.host.Mono()
		err := write.Run()
		took = r.host.Mono() - began
		return err
	}, func() {
		r.counts.Syncs.Add(took)
		r.log.Done(write)
		r.allowForVoters(r.writeTicks())
		w.running = false
		r.noteSynced(mark)
		r.release(&w.current)
	})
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
