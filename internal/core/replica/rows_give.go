package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// giver is a leader's side of rows.go.
type giver struct {
	open     *replicapb.Stretch // nil between two, and while nobody is given any
	noting   bool               // the store notes the open stretch's writes
	began    time.Duration
	logBytes int
	count    uint64
	// spare had the last notes, and takes the next.
	spare []byte
}

// asker is what a leader keeps about rows for each peer.
type asker struct {
	asks         bool
	expects      bool  // it was sent the last stretch
	laggardUntil int64 // a tick
}

// Recapping tells the Machine, within Apply, that Recap should tell of this entry.
func (r *Replica) Recapping() bool { return r.giver.noting }

func (r *Replica) gives(p *peer) bool {
	if !p.rows.asks || r.ticks-p.heardAt > rowsWaitTicks {
		return false
	}
	return r.rowsWish.Give == GiveAll || r.rowsWish.Give == GiveLaggards && r.ticks < p.rows.laggardUntil
}

func (r *Replica) tickGiving() {
	for _, p := range r.peers {
		if r.leader.leading && p.rows.asks && r.log.BytesAfter(p.applied)-r.log.BytesAfter(r.applied.index) > 2*behindBytes {
			p.rows.laggardUntil = r.ticks + laggardTicks
		}
	}
	if g := &r.giver; g.open == nil && r.host.Mono()-g.began > spareLife {
		g.spare = nil
	}
	r.endStretchIfDue()
}

// beforeExecuting begins a stretch, or ends one ahead of an entry that does not fit.
func (r *Replica) beforeExecuting(e *raftpb.Entry) {
	g := &r.giver
	if !r.leader.leading {
		return
	}
	switch {
	case g.open != nil && !r.fitsStretch(e):
		r.endStretch()
	case g.open == nil && slices.ContainsFunc(r.peers, r.gives) && r.fitsStretch(e):
		r.beginStretch()
	}
	g.logBytes += len(e.Data)
}

func (r *Replica) beginStretch() {
	g := &r.giver
	g.count++
	g.began, g.logBytes = r.host.Mono(), 0
	if g.noting = g.count%cmp.Or(r.cfg.Rows.CheckEvery, defaultCheckEvery) != 0 && r.limits.Rows > 0; g.noting {
		r.store.BeginNotes(g.spare)
		g.spare = nil
	}
	g.open = &replicapb.Stretch{Term: r.applied.term, From: r.applied.index, Before: r.store.Digest()}
}

func (r *Replica) endStretchIfDue() {
	g := &r.giver
	if g.open == nil {
		return
	}
	full := g.logBytes >= maxStretchLogBytes || g.noting && r.store.NotedBytes() >= min(maxStretchBytes, r.limits.Rows)
	if full || r.host.Mono()-g.began >= time.Duration(cmp.Or(r.cfg.Rows.StretchTicks, defaultStretchTicks))*TickInterval {
		r.endStretch()
	}
}

func (r *Replica) endStretch() {
	g, counts := &r.giver, &r.counts.Rows
	s := g.open
	if g.noting {
		rows, ok := r.store.EndNotes()
		recap := r.machine.Recap()
		if cap(rows) <= min(spareSlack*len(rows), maxRowsBytes, r.limits.Rows) {
			g.spare = rows
		}
		if ok && len(rows)+len(recap) <= maxRowsBytes {
			s.HasRows, s.Rows, s.Recap = true, rows, recap
			counts.Given++
		} else {
			counts.Voided++
		}
	}
	g.open, g.noting = nil, false
	s.To, s.After = r.applied.index, r.store.Digest()
	crc := stretchCRC(s)
	for _, p := range r.peers {
		expected := p.rows.expects && p.rows.asks
		if p.rows.expects = r.gives(p); p.rows.expects || expected {
			counts.SentBytes += uint64(stretchBytes(s))
			r.send(nodeOf(p.id), &replicapb.Message{Stretch: &replicapb.Stretch{
				Build: r.cfg.Rows.Build, Term: s.Term, From: s.From, To: s.To, Before: s.Before, After: s.After,
				HasRows: s.HasRows, Rows: s.Rows, Recap: s.Recap, Crc32C: crc, Last: !p.rows.expects,
			}})
		}
	}
}

// dropStretch reads nothing, since the store may have failed.
func (r *Replica) dropStretch() {
	g := &r.giver
	if g.noting {
		r.store.DropNotes()
		r.machine.Recap()
	}
	g.open, g.noting = nil, false
}
