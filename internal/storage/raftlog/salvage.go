package raftlog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A damaged shared log is never written again. But if it is intact from some note to its end, a Log that
// needs no earlier one has lost nothing. It takes its notes from there, and files them before it is used.
// Each header also says which groups have notes in its Write and in the one before, so the others can read across a damaged Write.

// groupSet has a bit for each group, which it shares with others. It is 0 if nothing is known, as in what format 9's release wrote.
type groupSet uint64

const noGroups groupSet = 1 << 63

func (g groupSet) with(name Name) groupSet { return g | 1<<(name.Group%63) }

func (g groupSet) mayHave(name Name) bool { return g == 0 || g.with(name) == g }

// sharedState keeps the two sets where a replica's log has its vote and its commit index.
func sharedState(base uint64, groups groupSet, before state) state {
	return state{Base: base, Vote: uint64(groups), Commit: before.Vote}
}

// stretch is a chain of intact records, and the sets of the Writes that are missing just before it.
type stretch struct {
	chain []foundRecord
	gap   []groupSet
}

// gap is where notes are missing, up to an index.
type gap struct {
	last   uint64
	groups []groupSet
}

func (g gap) mayHave(name Name) bool {
	return slices.ContainsFunc(g.groups, func(set groupSet) bool { return set.mayHave(name) })
}

// remains is what the intact parts of a damaged shared log say.
type remains struct {
	salt uint32
	// It has the notes up to last, but for the gaps. The first of those is all that comes before.
	last     uint64
	gaps     []gap
	accounts map[Name]*account
	// follows has the Write of each Log's own that its last note follows.
	follows map[Name]uint64
}

// lost is the last note of a Log that may be missing.
func (r *remains) lost(name Name) (index uint64) {
	for _, g := range r.gaps {
		if g.mayHave(name) {
			index = g.last
		}
	}
	return index
}

// salvage is recall for a Log whose sequel may name a damaged shared log. It returns refusal unless that surely has all which the Log needs.
func (s *Shared) salvage(through vfs.FS, name Name, own *layout, refusal error) (account, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.remains == nil || s.remains.salt != own.sequel.Salt {
		r, err := s.findRemains(through, own.sequel.Salt)
		if r == nil {
			return account{}, cmp.Or(err, refusal)
		}
		s.mu.Lock()
		s.remains = r
		s.mu.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r, at, next := s.remains, own.revision(), own.sequel
	a, known := r.accounts[name], s.accounts[name]
	switch {
	case s.end.Shared && s.end.Salt == r.salt, next.Index > r.last, known != nil && known.after.Writes >= at.Writes:
		return account{}, refusal
	case a != nil && a.after == at:
		return a.clone(), nil
	case next.Index >= r.lost(name) && r.follows[name] < at.Writes:
		return account{after: at}, nil
	}
	return account{}, fmt.Errorf("%w, and the notes after %d are not enough", refusal, r.lost(name))
}

// findRemains needs writing. It reads the damaged log that has a salt, and gives nil if none can be read.
func (s *Shared) findRemains(through vfs.FS, salt uint32) (*remains, error) {
	dirs, err := s.asides()
	if s.damage != nil {
		dirs = slices.Insert(dirs, 0, s.dir)
	}
	for _, dir := range dirs {
		f := folder{through, dir}
		l, unread := f.readLayout(manifestName)
		if unread != nil { // Only then, since the last release does not keep the copy up to date.
			l, unread = f.readLayout(manifestCopyName)
		}
		if unread == nil && l.Salt == salt {
			r, _ := f.readRemains(l) // Any other with that salt is a copy, which may be older.
			return r, nil
		}
	}
	return nil, err
}

func (f folder) readRemains(l layout) (*remains, error) {
	records, err := f.findRecords(&l)
	if err != nil {
		return nil, err
	}
	chain, beyond := lastIntact(records)
	if len(chain) == 0 {
		return nil, damaged("its end is in doubt")
	}
	r := &remains{salt: l.Salt, last: chain[len(chain)-1].last(), accounts: map[Name]*account{}, follows: map[Name]uint64{}}
	intact := chain[len(chain)-1].Write
	newest, end := intact, gap{last: math.MaxUint64}
	for _, h := range beyond {
		newest, r.last, end.groups = max(newest, h.Write), max(r.last, h.last()), append(end.groups, groupSet(h.State.Vote))
		if h.Write > intact+1 {
			end.groups = append(end.groups, groupSet(h.State.Commit))
		}
	}
	if newest < l.Writes || f.mayGoOnElsewhere(&l, intact) {
		return nil, damaged("its end is in doubt")
	}
	for _, s := range stretchesUpTo(chain, records) {
		if err := r.add(s); err != nil {
			return nil, err
		}
	}
	r.miss(end)
	return r, nil
}

// lastIntact is intactEnd, if need be without the last one or two Writes. It gives the headers of those, which say whose notes they had.
func lastIntact(records []foundRecord) (chain []foundRecord, beyond []header) {
	slices.SortStableFunc(records, func(a, b foundRecord) int { return cmp.Compare(b.Write, a.Write) })
	for len(records) > 0 && (beyond == nil || records[0].Write+2 >= beyond[0].Write) {
		if chain = intactEnd(records); chain != nil {
			return chain, beyond
		}
		for write := records[0].Write; len(records) > 0 && records[0].Write == write; records = records[1:] {
			beyond = append(beyond, records[0].header)
		}
	}
	return nil, nil
}

// maxGaps bounds the damaged Writes that are read across.
const maxGaps = 16

// stretchesUpTo goes back from the intact end for as long as it is known whose notes are missing. The oldest comes first.
func stretchesUpTo(chain, records []foundRecord) (all []stretch) {
	for {
		first := chain[0]
		missing := []groupSet{groupSet(first.State.Commit)}
		if !beginsWrite(first, records) {
			missing = append(missing, groupSet(first.State.Vote))
		}
		records = slices.DeleteFunc(records, func(r foundRecord) bool { return r.Write+1 >= first.Write })
		earlier := intactEnd(records)
		if len(earlier) == 0 || earlier[len(earlier)-1].Write+2 != first.Write || len(all) == maxGaps {
			return slices.Insert(all, 0, stretch{chain, []groupSet{0}})
		}
		all, chain = slices.Insert(all, 0, stretch{chain, missing}), earlier
	}
}

// beginsWrite is true if a header shows that a record follows the end of the Write before its own.
func beginsWrite(first foundRecord, records []foundRecord) bool {
	return slices.ContainsFunc(records, func(r foundRecord) bool { return r.Final && r.Write+1 == first.Write && r.Sum == first.Previous })
}

func (r *remains) miss(missing gap) {
	r.gaps = append(r.gaps, missing)
	maps.DeleteFunc(r.accounts, func(name Name, _ *account) bool { return missing.mayHave(name) })
}

func (r *remains) add(s stretch) error {
	r.miss(gap{s.chain[0].First - 1, s.gap})
	for _, found := range s.chain {
		entries, ok := decodeEntries(nil, found.header, found.body)
		for i := 0; ok && i < len(entries); i++ {
			var n note
			if n, ok = decodeNote(entries[i].GetData()); ok {
				enter(r.accounts, n, entries[i].GetIndex())
				r.follows[n.name] = n.after.Writes
			}
		}
		if !ok || found.Count > 0 && found.Term != SharedFormat {
			return damaged("write %d cannot be decoded", found.Write)
		}
	}
	return nil
}

// mayGoOnElsewhere looks for a later Write in the segments that a manifest does not name, as an old copy of it would not.
func (f folder) mayGoOnElsewhere(l *layout, write uint64) bool {
	segments, err := f.segments()
	needs := l.needs()
	return err != nil || slices.ContainsFunc(segments, func(s segment) bool {
		if _, named := needs[s.File]; named {
			return false
		}
		buf, err := f.readFile(segmentName(s.File), 0, toEnd)
		return err != nil || newestWrite(buf, l.Salt) > write
	})
}

// foundRecord has an intact header.
type foundRecord struct {
	header
	body   []byte
	intact bool
}

// findRecords looks at every block of the segments that a manifest names. Those that may have the log's end must be whole.
func (f folder) findRecords(l *layout) (records []foundRecord, _ error) {
	needs := l.needs()
	for _, file := range slices.Sorted(maps.Keys(needs)) {
		buf, err := f.readFile(segmentName(file), 0, toEnd)
		if int64(len(buf)) < needs[file] && (file == l.Head.File || file == l.Spare.File) {
			return nil, cmp.Or(err, damaged("%s has been cut short", segmentName(file)))
		}
		for offset := 0; offset < len(buf); offset += blockSize {
			if _, ok := decodeHeader(buf[offset:], l.Salt); ok {
				h, body, intact := decodeRecord(buf[offset:], l.Salt)
				records = append(records, foundRecord{h, body, intact})
			}
		}
	}
	return records, nil
}

// intactEnd gives the longest chain of intact records that ends with the newest Write. It gives none unless that has every
// record which bears the Write's number, and follows one from before. So neither rot nor what a torn attempt has left passes for the end.
func intactEnd(records []foundRecord) (chain []foundRecord) {
	byWrite, newest := map[uint64][]foundRecord{}, uint64(0)
	for _, r := range records {
		byWrite[r.Write], newest = append(byWrite[r.Write], r), max(newest, r.Write)
	}
	take := func(write uint64, final bool) bool {
		i := slices.IndexFunc(byWrite[write], func(r foundRecord) bool {
			return r.intact && r.Final == final && (chain == nil || r.Sum == chain[len(chain)-1].Previous)
		})
		if i >= 0 {
			chain = append(chain, byWrite[write][i])
			byWrite[write] = slices.Delete(byWrite[write], i, i+1)
		}
		return i >= 0
	}
	for write, more := newest, take(newest, true); more; {
		if more = take(write, false); !more {
			write--
			more = take(write, true)
		}
	}
	if slices.Reverse(chain); chain == nil || chain[0].Write == newest && !beginsWrite(chain[0], records) || len(byWrite[newest]) > 0 {
		return nil
	}
	return chain
}
