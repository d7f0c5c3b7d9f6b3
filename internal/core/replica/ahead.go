package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const maxReadsAhead = 4

// foresight has the rows that entries name read side by side and off the loop, and holds each entry back until its rows are there.
type foresight struct {
	// foreseen is the last entry that the machine has looked at.
	foreseen uint64
	// wantedBy is the first entry that waits for rows which no fetch has taken yet, or 0.
	wantedBy uint64
	// running has the same for each fetch under way.
	running []uint64
}

func (a *foresight) holdsBack(index uint64) bool {
	waits := func(first uint64) bool { return first != 0 && first <= index }
	return waits(a.wantedBy) || slices.ContainsFunc(a.running, waits)
}

// foresee is given a leader's entries as it logs them, and any others once they are committed.
func (r *Replica) foresee(entries []*raftpb.Entry) {
	a := &r.foresight
	r.startReadingAhead() // No entry waits for what was wanted earlier.
	for _, e := range entries {
		if e.GetIndex() <= a.foreseen {
			continue
		}
		a.foreseen = e.GetIndex()
		if r.store.Cold() && e.GetType() == raftpb.EntryNormal && len(e.Data) >= headerBytes && kind(e.Data[1]) == kindProposal {
			r.machine.Foresee(e.Data[headerBytes:])
			if a.wantedBy == 0 && r.store.Wants() {
				a.wantedBy = e.GetIndex()
			}
		}
	}
	r.startReadingAhead()
}

func (r *Replica) startReadingAhead() {
	a := &r.foresight
	if !r.store.Wants() {
		a.wantedBy = 0 // A snapshot may have replaced the store.
		return
	}
	if len(a.running) == maxReadsAhead || r.err != nil {
		return
	}
	fetch, first := r.store.StartFetch(), a.wantedBy
	a.running, a.wantedBy = append(a.running, first), 0
	r.background(func() error {
		fetch.Read()
		return nil
	}, func() {
		fetch.Finish()
		if first != 0 && first <= r.commit {
			r.timing.readStall = r.host.Mono()
		}
		i := slices.Index(a.running, first)
		a.running = slices.Delete(a.running, i, i+1)
	})
}
