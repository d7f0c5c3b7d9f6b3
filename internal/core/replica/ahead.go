package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/storage/store"
)

// foresight has the rows that entries name read side by side and off the loop, and holds each entry back until its rows are there.
type foresight struct {
	// foreseen is the last entry that the machine has looked at.
	foreseen position
	held     []heldEntry
}

type heldEntry struct {
	index uint64
	until store.Wait
}

func (a *foresight) holdsBack(index uint64) bool {
	return slices.ContainsFunc(a.held, func(e heldEntry) bool { return e.index == index && !e.until.Over() })
}

// foresee is given a leader's entries as it logs them, and any others once they are committed.
func (r *Replica) foresee(entries []*raftpb.Entry) {
	a := &r.foresight
	r.startReadingAhead() // No entry waits for what was wanted earlier.
	for _, e := range entries {
		if e.GetIndex() <= a.foreseen.index && e.GetTerm() <= a.foreseen.term { // One of a later term has replaced another.
			continue
		}
		a.foreseen = position{e.GetTerm(), e.GetIndex()}
		if r.store.Cold() && e.GetType() == raftpb.EntryNormal && len(e.Data) >= headerBytes && kind(e.Data[1]) == kindProposal {
			if wait := r.store.Awaiting(func() { r.machine.Foresee(e.Data[headerBytes:]) }); len(wait) > 0 {
				a.held = append(a.held, heldEntry{e.GetIndex(), wait})
			}
		}
	}
	r.startReadingAhead()
}

func (r *Replica) startReadingAhead() {
	for r.err == nil && r.store.Wants() {
		fetch := r.store.StartFetch()
		r.background(func() error {
			fetch.Read()
			return nil
		}, func() { r.finishReadingAhead(fetch) })
	}
}

func (r *Replica) finishReadingAhead(fetch *store.Fetch) {
	fetch.Finish()
	r.foresight.held = slices.DeleteFunc(r.foresight.held, func(e heldEntry) bool {
		over := e.until.Over()
		if over && e.index <= r.commit {
			r.timing.readStall = r.host.Mono()
		}
		return over
	})
}
