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
	checker  uint64 // the member that was last chosen
	// spare had the last notes, and takes the next.
	spare []byte
}

// asker is what a leader keeps about rows for each peer.
type asker struct {
	asks         bool
	takes        bool  // the open stretch is for it
	laggardUntil int64 // a tick
	sparedUntil  int64 // laggardTicks after it last trailed too far for a checker
}

// Recapping tells the Machine, within Apply, that Recap should tell of this entry.
func (r *Replica) Recapping() bool { return r.giver.noting }

// isPresent is false of a member that its node is replacing, however lately it was heard. Rows for it would reach its successor.
func (r *Replica) isPresent(p *peer) bool {
	return r.ticks-p.heardAt <= rowsWaitTicks && !r.hasSuccessor(p)
}

// wouldGive leaves the checker out of account.
func (r *Replica) wouldGive(p *peer) bool {
	if !p.rows.asks || !r.isPresent(p) {
		return false
	}
	return r.rowsWish.Give == GiveAll || r.rowsWish.Give == GiveLaggards && r.ticks < p.rows.laggardUntil
}

// chooseTakers decides whom the next stretch is for, and is false if that is nobody.
func (r *Replica) chooseTakers() (chosen bool) {
	var checker *peer
	if !r.rowsWish.Unchecked && slices.ContainsFunc(r.peers, r.wouldGive) {
		checker = r.chooseChecker()
	}
	for _, p := range r.peers {
		p.rows.takes = r.wouldGive(p) && (r.rowsWish.Unchecked || checker != nil && checker != p)
		chosen = chosen || p.rows.takes
	}
	return chosen
}

// chooseChecker gives nil if no voter may check.
//
// One that has begun to trail comes last, while it still has room for the rows that come until it has caught up. So followers
// that cannot keep up alone take turns, and no leader waits for them. Of the others, one that executes anyway comes first. Then it is
// the one on the next node, so that each node checks as many groups as another leads, unless that has lately trailed.
func (r *Replica) chooseChecker() (best *peer) {
	rank := func(p *peer) int {
		switch isLast := p.id == r.giver.checker; {
		case r.trailsBy(p) > checkerLagBytes && isLast: // If all trail, the others catch up by rows.
			return 4
		case r.trailsBy(p) > checkerLagBytes:
			return 5
		case !r.wouldGive(p):
			return 0
		case r.ticks >= p.rows.sparedUntil:
			return 1
		case isLast:
			return 2
		}
		return 3
	}
	after := func(p *peer) NodeID { return nodeOf(p.id) - r.cfg.Node } // It wraps around.
	for _, p := range r.peers {
		if r.mayCheck(p) && (best == nil || cmp.Or(cmp.Compare(rank(p), rank(best)), cmp.Compare(after(p), after(best))) < 0) {
			best = p
		}
	}
	if best != nil {
		r.giver.checker = best.id
	}
	return best
}

// mayCheck is true of a voter that will soon execute what is applied here now. Once states differ, it can confirm nothing.
func (r *Replica) mayCheck(p *peer) bool {
	if p.learner || findMember(r.members, p.id).GetOutgoing() || !r.isPresent(p) || p.applied == 0 || p.applied+1 < r.firstIndex() || r.digests.mismatch != "" {
		return false
	}
	return r.trailsBy(p) <= min(maxUncheckedBytes, r.cfg.KeepLogBytes/2, r.disk.KeepLog/2)
}

// trailsBy is the size of the entries that are applied here, and not on the peer.
func (r *Replica) trailsBy(p *peer) int64 {
	return r.log.BytesAfter(p.applied) - r.log.BytesAfter(r.applied.index)
}

func (r *Replica) tickGiving() {
	for _, p := range r.peers {
		if r.leader.leading && p.rows.asks && r.trailsBy(p) > 2*behindBytes {
			p.rows.laggardUntil = r.ticks + laggardTicks
		}
		if r.leader.leading && p.applied != 0 && r.trailsBy(p) > checkerLagBytes {
			p.rows.sparedUntil = r.ticks + laggardTicks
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
	case g.open == nil && r.chooseTakers() && r.fitsStretch(e):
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
	takers := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return !p.rows.takes })
	r.chooseTakers() // Whoever is left out now should not wait for the next.
	for _, p := range takers {
		if p.rows.asks {
			counts.SentBytes += uint64(stretchBytes(s))
			r.send(nodeOf(p.id), &replicapb.Message{Stretch: &replicapb.Stretch{
				Build: r.cfg.Rows.Build, Term: s.Term, From: s.From, To: s.To, Before: s.Before, After: s.After,
				HasRows: s.HasRows, Rows: s.Rows, Recap: s.Recap, Crc32C: crc, Last: !p.rows.takes,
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
