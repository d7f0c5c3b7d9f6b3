package store

import (
	"bytes"
	"slices"
	"unsafe"

	"keelson.dev/keelson/internal/base/invariant"
)

const (
	// A layer's blocks double up to maxBlockBytes. A row of over maxRowInBlock gets memory of its own.
	maxBlockBytes = 64 << 10
	maxRowInBlock = maxBlockBytes / 16
	// fewSeries are put in order one by one, rather than by sorting all again.
	fewSeries = 64
)

// appendedRows are those that Append has added to a layer. They lie one after the other in blocks, and never change: the layer's
// other rows hide them. Each series lists its own, which come in order, so no row is hashed or sorted.
type appendedRows struct {
	count  int
	block  []byte
	least  []byte // no row has a lower key
	byName map[string]*series
	last   *series // the one that was last added to
	// all are in order up to sorted. Only a scan across series needs that.
	all    []*series
	sorted int
	// changes is as in layer.
	changes uint64
}

type series struct {
	name  []byte
	rows  []*row
	first [2]*row // spares most series an allocation
}

func compareSeries(a, b *series) int { return bytes.Compare(a.name, b.name) }

// from gives the rows from a key on.
func (s *series) from(key []byte) []*row {
	i, _ := slices.BinarySearchFunc(s.rows, key, func(r *row, key []byte) int { return bytes.Compare(r.key(), key) })
	return s.rows[i:]
}

func (a *appendedRows) add(nameBytes int, key, value []byte) *row {
	r := a.take(len(key) + len(value))
	r.fill(appended, key, value)
	key = r.key()
	if a.last == nil || !bytes.Equal(a.last.name, key[:nameBytes]) {
		a.last = a.open(key[:nameBytes])
	}
	s := a.last
	if n := len(s.rows); n == 0 && (a.least == nil || bytes.Compare(key, a.least) < 0) {
		a.least = key
	} else if n > 0 && invariant.Costly {
		invariant.Assert(bytes.Compare(s.rows[n-1].key(), key) < 0, "a series grows at its end")
	}
	s.rows = append(s.rows, r)
	a.count++
	a.changes++
	return r
}

func (a *appendedRows) take(bodyBytes int) *row {
	size := (rowHeader + bodyBytes + 7) &^ 7
	if size > maxRowInBlock {
		return allocateRow(size)
	}
	if size > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, min(max(2*cap(a.block), 2*size), maxBlockBytes))
	}
	at := len(a.block)
	a.block = a.block[:at+size]
	return (*row)(unsafe.Pointer(&a.block[at]))
}

// open finds or begins a series. The name must never change.
func (a *appendedRows) open(name []byte) *series {
	s := a.byName[string(name)]
	if s == nil {
		if a.byName == nil {
			a.byName = map[string]*series{}
		}
		s = &series{name: name}
		s.rows = s.first[:0]
		a.byName[unsafe.String(&name[0], len(name))], a.all = s, append(a.all, s)
	}
	return s
}

// undo takes out the last row of a series. Nothing may go on pointing into it, since it no longer counts toward a flush.
func (a *appendedRows) undo(name []byte) {
	s := a.byName[string(name)]
	left := len(s.rows) - 1
	a.changes++
	s.rows = slices.Delete(s.rows, left, left+1)
	clear(s.first[min(left, len(s.first)):])
	if a.count--; left == 0 {
		delete(a.byName, string(name))
		s.name, a.least = bytes.Clone(name), bytes.Clone(a.least)
		a.byName[unsafe.String(&s.name[0], len(s.name))] = s
	}
}

func (a *appendedRows) get(of shape, key []byte) *row {
	if a.count == 0 {
		return nil
	}
	if s := a.byName[string(of.series(key))]; s != nil {
		if rows := s.from(key); len(rows) > 0 && bytes.Equal(rows[0].key(), key) {
			return rows[0]
		}
	}
	return nil
}

// lists gives the rows of each series that has any. Later adds leave them as they are, and a scan may run meanwhile.
func (a *appendedRows) lists() [][]*row {
	lists := make([][]*row, 0, len(a.byName))
	for _, s := range a.byName {
		if len(s.rows) > 0 {
			lists = append(lists, s.rows)
		}
	}
	return lists
}

func (a *appendedRows) inOrder() []*series {
	if len(a.all)-a.sorted > fewSeries {
		slices.SortFunc(a.all, compareSeries)
		a.sorted = len(a.all)
	}
	for ; a.sorted < len(a.all); a.sorted++ {
		s := a.all[a.sorted]
		at, _ := slices.BinarySearchFunc(a.all[:a.sorted], s, compareSeries)
		copy(a.all[at+1:], a.all[at:a.sorted])
		a.all[at] = s
	}
	return a.all
}

// appendedCursor is a scan's place in appendedRows.
type appendedCursor struct {
	rows  []*row    // the rest of one series
	later []*series // those after it
}

// seek gives a cursor that has at least the rows of [from, to).
func (a *appendedRows) seek(of shape, from, to []byte) appendedCursor {
	if a.count == 0 || bytes.Compare(to, a.least) <= 0 {
		return appendedCursor{}
	}
	var at appendedCursor
	name := of.series(from)
	if s := a.byName[string(name)]; s != nil {
		at.rows = s.from(from)
	}
	if name == nil || !bytes.HasPrefix(to, name) {
		all := a.inOrder()
		i, same := slices.BinarySearchFunc(all, from, func(s *series, key []byte) int { return bytes.Compare(s.name, key) })
		if same {
			i++
		}
		at.later = all[i:]
	}
	return at
}

// row is the one at the cursor, or nil at the end.
func (at *appendedCursor) row() *row {
	for len(at.rows) == 0 {
		if len(at.later) == 0 {
			return nil
		}
		at.rows, at.later = at.later[0].rows, at.later[1:]
	}
	return at.rows[0]
}

// withAppended merges the lists of some series into sorted rows, which hide those with the same keys.
func withAppended(rows []*row, lists [][]*row) []*row {
	if len(lists) == 0 {
		return rows
	}
	sortByKey(lists, func(list []*row) []byte { return list[0].key() })
	added := slices.Concat(lists...)
	if len(rows) == 0 {
		return added
	}
	all := make([]*row, 0, len(rows)+len(added))
	for len(rows) > 0 && len(added) > 0 {
		switch bytes.Compare(rows[0].key(), added[0].key()) {
		case -1:
			all, rows = append(all, rows[0]), rows[1:]
		case 0:
			added = added[1:]
		default:
			all, added = append(all, added[0]), added[1:]
		}
	}
	return append(append(all, rows...), added...)
}
