package store

import (
	"bytes"
	"slices"
	"sort"

	"keelson.dev/keelson/internal/base/invariant"
)

// journal/design/cheap-backlog.md has the measurements behind these.
const (
	// A store's excerpts may take its share divided by excerptShare, up to maxExcerptsBytes.
	excerptShare     = 8
	maxExcerptsBytes = 4 << 20
	// One is read up to that budget divided by excerptsInBudget, and flushes may double it.
	excerptsInBudget = 32
	maxExcerptBytes  = 64 << 10
	excerptOverhead  = 192
	// Its fetch steps over one row, which may be a deleted one, for each bytesPerStep of that.
	bytesPerStep = 16
	// emptyExcerptsAhead bounds how far a reader's excerpts go into rows that are all deleted.
	emptyExcerptsAhead = 8
)

// An excerpt has all the rows that a table's files have in [from, end). It is read beside the loop for a reader that goes through
// an index in order, whose scans then cost no call of Pebble, and no step over a deleted row. No answer depends on it.
//
// It may or may not have the changes of the running flush, as the files may, and the frozen layer hides the difference.
// The end of the flush puts those into each excerpt that has come, and drops the others.
type excerpt struct {
	from, end []byte
	come      bool
	// wanted says that a reader has asked for it since the last flush.
	wanted bool
	bytes  int
	// page belongs to the fetch until it has come.
	page page
}

// page is the rows of a range that ends at end. That is nil if they could not be read.
type page struct {
	data []byte
	// Each row has two marks: the end of its key in data, and that of its value.
	marks    []uint32
	end      []byte
	maxBytes int
	// sparse says that it was ended by the number of steps, and not by its size.
	sparse bool
}

func (p *page) len() int { return len(p.marks) / 2 }

func (p *page) row(i int) (key, value []byte) {
	start := uint32(0)
	if i > 0 {
		start = p.marks[2*i-1]
	}
	keyEnd, end := p.marks[2*i], p.marks[2*i+1]
	return p.data[start:keyEnd:keyEnd], p.data[keyEnd:end:end]
}

// add is a visitor. A page that is full ends before the row.
func (p *page) add(key, value []byte) bool {
	if len(p.data) > p.maxBytes {
		p.end = bytes.Clone(key)
		return false
	}
	p.data = append(append(p.data, key...), value...)
	p.marks = append(p.marks, uint32(len(p.data)-len(value)), uint32(len(p.data)))
	return true
}

func (p *page) scan(from, to []byte, visit visitor) bool {
	i := sort.Search(p.len(), func(i int) bool {
		key, _ := p.row(i)
		return bytes.Compare(key, from) >= 0
	})
	for ; i < p.len(); i++ {
		key, value := p.row(i)
		if bytes.Compare(key, to) >= 0 {
			break
		}
		if !visit(key, value) {
			return false
		}
	}
	return true
}

func (p *page) read(f *files, from, to []byte) {
	f.budget.rows, f.budget.reached = max(p.maxBytes/bytesPerStep, 1), nil
	if f.scan(from, to, p.add) {
		p.end, p.sparse = f.budget.end(to), f.budget.reached != nil
	}
}

// excerpts are a table's, in order. No two overlap.
type excerpts []*excerpt

// after gives the index of the first that ends after a key.
func (all excerpts) after(key []byte) int {
	return sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].end, key) > 0 })
}

func (s *Store) excerptBudget() int { return min(s.share()/excerptShare, maxExcerptsBytes) }

// WantExcerpts says that a reader goes through the keys with a prefix, and is at from. Fetches bring what the files have from
// there on, until about so many rows beyond through. The reader must keep calling it, since each call wants one more excerpt at most.
func (s *Store) WantExcerpts(prefix, from, through []byte, rows int) {
	invariant.Assert(!s.scanning, "no excerpt is wanted during a scan")
	t := s.table(prefix)
	if !s.Cold() || t.files.shape != noHistory {
		return
	}
	for i, left := t.excerpts.after(from), rows; left > 0 && bytes.HasPrefix(from, prefix); i++ {
		if i == len(t.excerpts) || bytes.Compare(from, t.excerpts[i].from) < 0 {
			s.wantExcerpt(t, i, from, endOfPrefix(prefix))
			return
		}
		e := t.excerpts[i]
		if e.wanted = true; !e.come {
			return
		}
		if bytes.Compare(e.from, through) >= 0 {
			if left -= e.page.len(); e.page.sparse {
				left -= rows / emptyExcerptsAhead
			}
		}
		from = e.end
	}
}

func endOfPrefix(prefix []byte) []byte {
	n := len(prefix)
	for prefix[n-1] == 0xFF {
		n--
	}
	return append(prefix[:n-1:n-1], prefix[n-1]+1)
}

// wantExcerpt puts one before the table's excerpt i.
func (s *Store) wantExcerpt(t *table, i int, from, end []byte) {
	budget := s.excerptBudget()
	if s.excerptBytes >= budget {
		return
	}
	if i < len(t.excerpts) {
		end = earlier(end, t.excerpts[i].from)
	}
	e := &excerpt{from: bytes.Clone(from), end: end, wanted: true, page: page{maxBytes: min(budget/excerptsInBudget, maxExcerptBytes)}}
	if s.addToFetch(&s.ahead.ranges, &fetched{key: e.from, end: e.end, excerpt: e}) {
		t.excerpts = slices.Insert(t.excerpts, i, e)
		s.countExcerpt(e, excerptOverhead+e.page.maxBytes)
	}
}

func (s *Store) countExcerpt(e *excerpt, bytes int) {
	s.excerptBytes, e.bytes = s.excerptBytes+bytes-e.bytes, bytes
}

// acceptExcerpt takes what a fetch has read, unless the excerpt has been dropped meanwhile.
func (s *Store) acceptExcerpt(t *table, e *excerpt) {
	if i := t.excerpts.after(e.from); i == len(t.excerpts) || t.excerpts[i] != e {
		return
	} else if e.page.end == nil {
		s.dropExcerpts(t, i, i+1)
		return
	}
	s.settleExcerpt(e)
}

func (s *Store) settleExcerpt(e *excerpt) {
	e.come, e.end = true, e.page.end
	s.countExcerpt(e, excerptOverhead+len(e.from)+len(e.end)+cap(e.page.data)+4*cap(e.page.marks))
}

func (s *Store) dropExcerpts(t *table, from, end int) {
	for _, e := range t.excerpts[from:end] {
		s.countExcerpt(e, 0)
	}
	t.excerpts = slices.Delete(t.excerpts, from, end)
}

// PassExcerpts says that all readers of the keys with a prefix have come as far as one of those.
func (s *Store) PassExcerpts(prefix, key []byte) {
	invariant.Assert(!s.scanning, "no excerpt is dropped during a scan")
	t := s.table(prefix)
	s.dropExcerpts(t, t.excerpts.after(prefix), t.excerpts.after(key))
}

// followFlush comes while the frozen layers are still there.
func (s *Store) followFlush() {
	for _, t := range s.tables {
		if t == nil {
			continue
		}
		t.excerpts = slices.DeleteFunc(t.excerpts, func(e *excerpt) bool {
			stale := !e.come && !t.frozen.empty()
			if !e.wanted || stale {
				s.countExcerpt(e, 0)
				return true
			}
			if e.wanted = false; !t.frozen.empty() {
				e.page = t.withLayer(t.frozen, e.from, &e.page, s.maxFollowedExcerpt())
				s.settleExcerpt(e)
			}
			return false
		})
	}
}

func (s *Store) maxFollowedExcerpt() int {
	return 2 * min(s.excerptBudget()/excerptsInBudget, maxExcerptBytes)
}

// withLayer gives a page that begins at a key as it is once a layer has been flushed.
func (t *table) withLayer(l *layer, from []byte, old *page, maxBytes int) page {
	p := page{data: make([]byte, 0, len(old.data)), end: old.end, maxBytes: maxBytes, sparse: old.sparse}
	m := t.merge(l, from, old.end)
	if old.scan(from, old.end, func(key, value []byte) bool { return l.deletes(key) || m.through(key, value, p.add) }) {
		m.until(old.end, p.add)
	}
	return p
}

// scanFiles is files.scan, but takes what it can from excerpts. A scan with a budget counts its steps in Pebble, and takes nothing.
func (t *table) scanFiles(from, to []byte, visit visitor) bool {
	if b := &t.files.budget; b.rows == 0 && b.reached == nil {
		for _, e := range t.excerpts[t.excerpts.after(from):] {
			if bytes.Compare(e.from, to) >= 0 {
				break
			}
			if !e.come {
				continue
			}
			if bytes.Compare(from, e.from) < 0 && !t.files.scan(from, e.from, visit) || !e.page.scan(from, to, visit) {
				return false
			}
			if from = e.end; bytes.Compare(from, to) >= 0 {
				return true
			}
		}
	}
	return t.files.scan(from, to, visit)
}
