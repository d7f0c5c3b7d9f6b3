package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/witness"
)

// position names a log entry. Of two logs, Raft prefers the one whose last position is greater.
type position struct{ term, index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index))
}

func (p position) before(q position) bool { return p.compare(q) < 0 }

func (p position) proto() *replicapb.Position {
	return &replicapb.Position{Term: p.term, Index: p.index}
}

func positionOf(p *replicapb.Position) position { return position{p.GetTerm(), p.GetIndex()} }

// writer runs one log write at a time. Whatever is staged meanwhile shares the next.
type writer struct {
	running bool
	started int64             // the tick at which the running write began
	current []*raftpb.Message // leave when the running write is synced
	next    []*raftpb.Message // leave when all that is staged is synced
	synced  witness.Mark      // what the disk holds
	kept    uint64            // nothing staged replaces an entry up to this index
}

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
	mark := r.mark()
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
		w.running = false
		r.testify(mark)
		r.release(&w.current)
	})
}

// logIsSynced starts a write if anything is staged, and reports whether nothing was left to write.
func (r *Replica) logIsSynced() bool {
	if r.log != nil {
		r.startWrite()
	}
	return !r.writer.running
}

// release sends the messages that waited for a write.
func (r *Replica) release(queue *[]*raftpb.Message) {
	for i, m := range *queue {
		if !superseded(m, (*queue)[i+1:]) {
			r.sendRaft(m)
		}
	}
	clear(*queue)
	*queue = (*queue)[:0]
}

// superseded reports whether m acknowledges no more than the next acknowledgment does.
func superseded(m *raftpb.Message, later []*raftpb.Message) bool {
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

// mark describes the log as staged.
func (r *Replica) mark() witness.Mark {
	hard, last := r.log.HardState(), r.last()
	return witness.Mark{Disk: r.home.disk, Term: hard.GetTerm(), Vote: hard.GetVote(), Index: last.index, LogTerm: last.term}
}

// testify records what the disk holds. A replica in doubt may have
// acknowledged more than that in an earlier life, so it tells the witness nothing.
func (r *Replica) testify(synced witness.Mark) {
	r.writer.synced = synced
	if r.doubt == nil {
		r.cfg.Witness.Store(synced)
	}
}

// retractOverwritten runs before a write. If that replaces the entry which the
// witness names, a kill in the middle of it would make an honest disk look old.
// So the witness is first taken back to the part of the log that stays.
func (r *Replica) retractOverwritten() {
	m := r.writer.synced
	if kept := r.writer.kept; kept < m.Index {
		m.Index = kept
		m.LogTerm, _ = r.log.Term(kept) // only entries after the applied one are replaced
		r.testify(m)
	}
}

// holds reports whether the entry is in the log, or superseded by the applied state.
func (r *Replica) holds(p position) bool {
	if p.index <= r.applied.index {
		return true
	}
	term, err := r.log.Term(p.index)
	return err == nil && term == p.term
}

func (r *Replica) first() uint64 {
	first, _ := r.log.FirstIndex() // never fails
	return first
}

func (r *Replica) last() position {
	index, _ := r.log.LastIndex() // never fails
	term, _ := r.log.Term(index)
	return position{term, index}
}

type noWitness struct{}

func (noWitness) Load() witness.Mark { return witness.Mark{} }
func (noWitness) Store(witness.Mark) {}
