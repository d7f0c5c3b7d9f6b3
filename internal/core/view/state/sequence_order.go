package state

import (
	"encoding/binary"
	"slices"

	"keelson.dev/keelson/internal/base/invariant"
)

const (
	// A scan's first load is small, since it may want one row. Each that goes on from the last is twice as large.
	firstLoadRows = 4
	maxLoadRows   = 256
	// maxStoredRows bounds the rows that one sequence keeps although the store has them.
	maxStoredRows = 4 * maxLoadRows
)

// Sequence is the rows with one prefix. In memory it has those that the store lacks, which are fresh, and all
// that the store has in one range, which is known.
type Sequence struct {
	table *sequenceTable
	// order has its rows from first on. Rows mostly leave at the front.
	order []rowHandle
	first int
	// found is where the last search ended, since a row that is read is often changed next.
	found int
	// version rises with each change of the order or loss of what was known.
	version uint64

	// prefix lies in room if it fits, which spares a wait for memory.
	prefix Key
	room   [48]byte
	// keyLen counts the prefix and the numbers, and sum is the prefix's part in the digest.
	keyLen int
	sum    uint64

	knownFrom, knownTo Place
	stored, loadRows   int
	// brevity rises when a fresh row is deleted, and falls when one grows old. Below 0, rows are expected to last.
	brevity int
	lookout lookout
	// rehearsedTo is for an agenda of chores.
	rehearsedTo Place

	hash     uint64
	sameHash *Sequence
	// used spares it one eviction.
	used bool
}

func (s *Sequence) knows(at *Place) bool { return !at.before(&s.knownFrom) && at.before(&s.knownTo) }

// abbreviate gives a place that has no numbers the beginning of its rest for them, so that comparisons seldom need the bytes.
func (s *Sequence) abbreviate(at *Place) {
	if s.table.numbers == 0 && len(at.Rest) > 0 {
		var start [16]byte
		copy(start[:], at.Rest)
		at.Major, at.Minor = binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])
	}
}

// search gives the index of the first row that is not before a place.
func (s *Sequence) search(at *Place) int {
	rows, low, high := s.table.rows, s.first, len(s.order)
	if low == high || !rows[s.order[low]].before(at) {
		return low
	}
	if rows[s.order[high-1]].before(at) {
		return high
	}
	if s.found > low && s.hasAt(s.found, at) {
		return s.found
	}
	for low, high = low+1, high-1; low < high; {
		if middle := int(uint(low+high) / 2); rows[s.order[middle]].before(at) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	s.found = low
	return low
}

func (s *Sequence) hasAt(i int, at *Place) bool {
	return i < len(s.order) && s.table.rows[s.order[i]].is(at)
}

func (s *Sequence) get(at *Place) (value []byte, ok bool) {
	t := s.table
	if i := s.search(at); s.hasAt(i, at) {
		return t.rows[s.order[i]].value(), true
	}
	if s.knows(at) {
		return nil, false
	}
	return t.store().GetUnder(t.keyOf(s, at))
}

func (s *Sequence) insert(i int, at *Place, value []byte) {
	t := s.table
	h := t.newRow(s, at, value)
	if s.brevity < 0 {
		t.tx.store.Warm(t.keyOf(s, at))
	}
	s.link(i, h)
	t.noteChange(h, false)
}

// remove gives the index at which a row with its place would now be linked.
func (s *Sequence) remove(at *Place) int {
	t, i := s.table, s.search(at)
	var h rowHandle
	before := i - s.first
	switch {
	case s.hasAt(i, at):
		h = s.unlink(i)
	case s.knows(at):
		return i
	default:
		h = t.newRow(s, at, nil)
		t.rows[h].fresh = false
	}
	if r := &t.rows[h]; r.fresh {
		s.brevity = min(s.brevity+briefRowCounts, maxBrevity)
	} else {
		r.removed = t.tx.store.DeleteUnder(t.keyOf(s, at))
	}
	t.noteChange(h, true)
	return s.first + before
}

// link puts a row before the one at an index.
func (s *Sequence) link(i int, h rowHandle) {
	switch n := len(s.order); {
	case i == n && n < cap(s.order):
		s.order = append(s.order, h)
	case s.first > 0 && i-s.first < n-i:
		copy(s.order[s.first-1:], s.order[s.first:i])
		s.first--
		s.order[i-1] = h
	case s.first > n/2 && n == cap(s.order):
		s.order, s.first = slices.Insert(slices.Delete(s.order, 0, s.first), i-s.first, h), 0
	default:
		s.order = slices.Insert(s.order, i, h)
	}
	s.version++
	if s.table.rows[h].fresh {
		s.table.addFresh(h)
	} else {
		s.stored++
	}
}

func (s *Sequence) unlink(i int) rowHandle {
	h := s.order[i]
	switch n := len(s.order); {
	case s.first == n-1:
		s.order, s.first = s.order[:0], 0
	case i == s.first:
		s.first++
	case i-s.first < n-i:
		copy(s.order[s.first+1:], s.order[s.first:i])
		s.first++
	default:
		s.order = append(s.order[:i], s.order[i+1:]...)
	}
	s.version++
	if s.table.rows[h].fresh {
		s.table.removeFresh(h)
	} else {
		s.stored--
	}
	return h
}

// forgetFrom ends the known range at a place within it, and drops the stored rows from there on.
func (s *Sequence) forgetFrom(at *Place) {
	if t := s.table; s.stored > 0 {
		kept, end := s.search(at), s.search(&s.knownTo)
		for _, h := range s.order[kept:end] {
			if t.rows[h].fresh {
				s.order[kept] = h
				kept++
			} else {
				s.stored--
				t.retire(h)
			}
		}
		s.order = append(s.order[:kept], s.order[end:]...)
	}
	s.knownTo.set(at)
	s.version++
}

// load lengthens the known range, but not beyond a place.
func (s *Sequence) load(to *Place) {
	t := s.table
	if s.stored >= maxStoredRows {
		end := s.knownTo.clone()
		s.knowNothingAt(&end)
	}
	t.bound = append(t.bound[:0], t.keyOf(s, to)...)
	left := s.loadRows
	s.loadRows = min(2*s.loadRows, maxLoadRows)
	size, full := 0, false
	t.store().ScanUnder(t.keyOf(s, &s.knownTo), t.bound, func(key, value []byte) bool {
		at, ok := s.placeOf(key)
		if !ok {
			return true
		}
		// It stops at the first row of the next load, which the store then need not search for.
		if full = left == 0 || size > t.limit/4; full {
			s.knownTo.set(&at)
			return false
		}
		h := t.newRow(s, &at, value)
		t.rows[h].fresh = false
		s.link(s.search(&at), h)
		left, size = left-1, size+t.rows[h].weight()
		return true
	})
	if !full {
		s.knownTo.set(to)
	}
	t.unsettle()
}

// knowNothingAt moves the known range to a place, and empties it.
func (s *Sequence) knowNothingAt(at *Place) {
	s.forgetFrom(&s.knownFrom)
	s.knownFrom.set(at)
	s.knownTo.set(at)
}

func (s *Sequence) appendKey(key Key, at *Place) Key {
	if at.is(&LastPlace) {
		return append(key, s.prefix.End()...)
	}
	return append(key, s.prefix...).Uint(at.Major).Uint(at.Minor)[:len(key)+s.keyLen].Bytes(at.Rest...)
}

// placeOf is false for a row that has the prefix, but is too short to be one of the sequence's.
func (s *Sequence) placeOf(key Key) (at Place, ok bool) {
	if len(key) < s.keyLen+len(NoSlot) {
		return at, false
	}
	if s.table.numbers > 0 {
		at.Major = binary.BigEndian.Uint64(key[len(s.prefix):])
	}
	if s.table.numbers > 1 {
		at.Minor = binary.BigEndian.Uint64(key[len(s.prefix)+8:])
	}
	at.Rest = key[s.keyLen:]
	s.abbreviate(&at)
	return at, true
}

func (s *Sequence) assertNoneFrom(at *Place) {
	t, none := s.table, s.search(at) == len(s.order)
	t.store().ScanUnder(t.keyOf(s, at), s.prefix.End(), func(key, _ []byte) bool {
		_, isRow := s.placeOf(key)
		none = none && !isRow
		return none
	})
	invariant.Assert(none, "a sequence has no row where its owner knows of none")
}

// cursor goes through a sequence, which may change between its steps. Its row is nil at the end.
type cursor struct {
	s       *Sequence
	row     *sequenceRow
	index   int
	version uint64
}

// seek finds the first row of [from, to).
func (s *Sequence) seek(from, to *Place) cursor {
	invariant.Assert(!s.table.tx.store.Scanning(), "no sequence is scanned during a scan of rows, whether or not it would have to load some")
	if !from.before(to) {
		return cursor{}
	}
	if from.before(&s.knownFrom) || s.knownTo.before(from) {
		s.knowNothingAt(from)
		s.loadRows = firstLoadRows
	}
	for {
		if i := s.search(from); i < len(s.order) {
			if row := &s.table.rows[s.order[i]]; row.before(&s.knownTo) && row.before(to) {
				return cursor{s, row, i, s.version}
			}
		}
		if !s.knownTo.before(to) {
			return cursor{}
		}
		s.load(to)
	}
}

func (c *cursor) next(to *Place) {
	s := c.s
	if c.index++; c.version == s.version && c.index < len(s.order) {
		if row := &s.table.rows[s.order[c.index]]; row.before(&s.knownTo) {
			if c.row = row; !row.before(to) {
				c.row = nil
			}
			return
		}
	}
	var buffer [keyRoom]byte
	*c = s.seek(&Place{c.row.Major, c.row.Minor, append(append(buffer[:0], c.row.Rest...), 0)}, to)
}
