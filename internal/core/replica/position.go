package replica

import (
	"cmp"

	"keelson.dev/keelson/internal/core/replica/replicapb"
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

func (r *Replica) firstIndex() uint64 {
	first, _ := r.log.FirstIndex() // never fails
	return first
}

// last is the end of the log, as staged.
func (r *Replica) last() position {
	index, _ := r.log.LastIndex() // never fails
	term, _ := r.log.Term(index)
	return position{term, index}
}

// holds reports whether the entry is in the log, or superseded by the applied state.
func (r *Replica) holds(p position) bool {
	if p.index <= r.applied.index {
		return true
	}
	term, err := r.log.Term(p.index)
	return err == nil && term == p.term
}
