package replica

import (
	"slices"
	"sort"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Two vouches that know nothing of each other begin two histories, and only clocks say which has the higher terms.
// So replicas from such rival histories count as silent for each other, and the one that has a working majority is kept.
// journal/bugs/R5c-two-vouches-make-rival-histories.md has the argument.

const (
	// maxEras is how many of its latest eras a lineage names.
	maxEras = 8
	// firstTerms is how many terms a vouch draws its own from, so that two which choose the same era still differ.
	firstTerms = 1 << (format.EraBits - 1)
)

// withEra gives the lineage of a log that goes on from the era called last with the entry start.
func withEra(l *replicapb.Lineage, last uint64, start position) *replicapb.Lineage {
	next := &replicapb.Lineage{Starts: append(slices.Clip(l.GetStarts()), start.proto()), Uncommitted: l.GetUncommitted(), Before: l.GetBefore()}
	if l == nil {
		next.Before = last
	} else if len(next.Starts) > maxEras {
		next.Before, next.Starts = eraOf(next.Starts[0].Term), next.Starts[1:]
	}
	return next
}

// eraStart is the term of the entry that began the era of term, or 0 if the lineage does not name it.
func eraStart(l *replicapb.Lineage, term uint64) uint64 {
	for _, start := range l.GetStarts() {
		if eraOf(start.Term) == eraOf(term) {
			return start.Term
		}
	}
	return 0
}

// lineage is that of the whole log, or nil if no entry has begun an era.
func (r *Replica) lineage() *replicapb.Lineage {
	if r.log == nil {
		return nil
	}
	l := r.eras
	for at, last := r.applied, r.last(); at.index < last.index && eraOf(at.term) < eraOf(last.term); {
		era, next := eraOf(at.term), at.index+1
		termAt := func(i int) uint64 {
			term, _ := r.log.Term(next + uint64(i)) // The log has all that is not applied.
			return term
		}
		i := sort.Search(int(last.index-next), func(i int) bool { return eraOf(termAt(i)) > era })
		at = position{termAt(i), next + uint64(i)}
		if l = withEra(l, era, at); at.index > r.log.HardState().GetCommit() {
			l.Uncommitted++
		}
	}
	return l
}

// areRivals is true if Raft would have either log replace an era that the other has committed, or take the two for one history.
func areRivals(a, b *replicapb.Lineage) bool {
	ownA, committedA := ownEras(a, b)
	ownB, committedB := ownEras(b, a)
	if len(ownA) == 0 || len(ownB) == 0 {
		return false
	}
	// A leader has all that was committed in earlier terms, unless a vouch has given that up.
	return committedA && (committedB || ownB[len(ownB)-1].term >= ownA[0].term) || committedB && ownA[len(ownA)-1].term >= ownB[0].term
}

// ownEras lists the starts that l has and other is known to lack, and tells whether the first of them is committed.
//
// If other has dropped its oldest starts and shares none with l, nothing shows that it descends from l. So it counts as lacking them all.
func ownEras(l, other *replicapb.Lineage) (own []position, committed bool) {
	shared := func(start *replicapb.Position) bool {
		return slices.ContainsFunc(other.GetStarts(), func(p *replicapb.Position) bool { return positionOf(p) == positionOf(start) })
	}
	unrelated := len(other.GetStarts()) == maxEras && other.Uncommitted < maxEras && !slices.ContainsFunc(l.GetStarts(), shared)
	for i, start := range l.GetStarts() {
		if unrelated || eraOf(start.GetTerm()) > other.GetBefore() && !shared(start) {
			own, committed = append(own, positionOf(start)), committed || i+int(l.Uncommitted) < len(l.Starts)
		}
	}
	return own, committed
}

// receiveFromRival believes nothing but a verdict. A leader gives one only once a majority has confirmed it, since a deposed one may not know.
func (r *Replica) receiveFromRival(from NodeID, m *replicapb.Message) {
	if !slices.Contains(r.rivals, from) {
		r.rivals = append(r.rivals, from)
		r.logger.Warn("a peer has another history, from another vouch; it counts as silent until the side that has a leader has the other rebuilt", "peer", from)
	}
	if m.Report != nil {
		r.obeyVerdict(m.Report, m.Lineage)
	} else if call := m.RollCall; call != nil {
		r.Barrier(func(err error) {
			if err == nil {
				verdict := &replicapb.Verdict{Member: call.Member, Past: call.Past, Diverged: true}
				r.send(from, &replicapb.Message{Report: &replicapb.Report{Members: r.newestTable, Verdict: verdict}})
			}
		})
	}
}
