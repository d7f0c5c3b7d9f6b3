package raftlog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A damaged shared log is never written again. But if it is intact from some note to its end, a Log that
// needs no earlier one has lost nothing. It takes its notes from there, and files them before it is used.

// remains is what the intact end of a damaged shared log says.
type remains struct {
	salt uint32
	// It has the notes after lost, up to last.
	lost, last uint64
	accounts   map[Name]*account
	// follows has the Write of each Log's own that its last note follows.
	follows map[Name]uint64
}

// salvage is recall for a Log whose sequel may name a damaged shared log. It returns refusal unless that surely has all which the Log needs.
func (s *Shared) salvage(through vfs.FS, name Name, own *layout, refusal error) (account, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.remains == nil {
		from := folder{through, s.dir}
		if s.damage == nil {
			from.dir = s.aside()
		}
		r, err := readRemains(from)
		if err != nil {
			return account{}, refusal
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
	case next.Salt != r.salt, s.end.Shared && s.end.Salt == r.salt, next.Index > r.last, known != nil && known.after.Writes >= at.Writes:
		return account{}, refusal
	case a != nil && a.after == at:
		return a.clone(), nil
	case next.Index >= r.lost && r.follows[name] < at.Writes:
		return account{after: at}, nil
	}
	return account{}, fmt.Errorf("%w, and the notes after %d are not enough", refusal, r.lost)
}

func readRemains(f folder) (*remains, error) {
	manifest, err := f.readFile(manifestName, 0, toEnd)
	if err != nil {
		return nil, err
	}
	l, err := decodeLayout(manifest)
	if err != nil {
		return nil, err
	}
	records, err := f.findRecords(&l)
	if err != nil {
		return nil, err
	}
	chain := intactEnd(records)
	if len(chain) == 0 || chain[len(chain)-1].Write < l.Writes || f.mayGoOnElsewhere(&l, chain[len(chain)-1].Write) {
		return nil, damaged("its end is in doubt")
	}
	r := &remains{l.Salt, chain[0].First - 1, chain[len(chain)-1].last(), map[Name]*account{}, map[Name]uint64{}}
	for _, found := range chain {
		entries, ok := decodeEntries(nil, found.header, found.body)
		for i := 0; ok && i < len(entries); i++ {
			var n note
			if n, ok = decodeNote(entries[i].GetData()); ok {
				enter(r.accounts, n, entries[i].GetIndex())
				r.follows[n.name] = n.after.Writes
			}
		}
		if !ok || found.Count > 0 && found.Term != SharedFormat {
			return nil, damaged("write %d cannot be decoded", found.Write)
		}
	}
	return r, nil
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
// record which bears the Write's number, and one from before. So neither rot nor what a torn attempt has left passes for the end.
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
	if slices.Reverse(chain); chain == nil || chain[0].Write == newest || len(byWrite[newest]) > 0 {
		return nil
	}
	return chain
}
