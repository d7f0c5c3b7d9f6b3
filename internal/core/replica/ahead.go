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
	running  []runningFetch
	// stuckTicks is the most that any of those has.
	stuckTicks int64
}

type runningFetch struct {
	fetch *store.Fetch
	// Its headway has not changed for stuckTicks.
	headway, stuckTicks int64
}

type heldEntry struct {
	index uint64
	until store.Wait
}

func (a *foresight) holdsBack(index uint64) bool {
	return slices.ContainsFunc(a.held, func(e heldEntry) bool { return e.index == index && !e.until.Over() })
}

// tick tells a read that hangs from a disk that is only busy, on which a whole fetch may take long.
func (a *foresight) tick() {
	a.stuckTicks = 0
	for i := range a.running {
		f := &a.running[i]
		if headway := f.fetch.Headway(); headway != f.headway {
			f.headway, f.stuckTicks = headway, 0
		}
		f.stuckTicks++
		a.stuckTicks = max(a.stuckTicks, f.stuckTicks)
	}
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
		r.foresight.running = append(r.foresight.running, runningFetch{fetch: fetch})
		r.background(func() error {
			fetch.Read()
			return nil
		}, func() { r.finishReadingAhead(fetch) })
	}
}

func (r *Replica) finishReadingAhead(fetch *store.Fetch) {
	fetch.Finish()
	r.foresight.running = slices.DeleteFunc(r.foresight.running, func(f runningFetch) bool { return f.fetch == fetch })
	r.foresight.held = slices.DeleteFunc(r.foresight.held, func(e heldEntry) bool {
		over := e.until.Over()
		if over && e.index <= r.commit {
			r.timing.readStall = r.host.Mono()
		}
		return over
	})
}
