package store

import (
	"bytes"
	"iter"
)

// Scan yields the rows in [from, to), in order. The key and value are valid only during the step.
// The body may Get, but must not write or Scan.
func (s *Store) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { s.scan(from, to, tableStart(ownTable), yield) }
}

// ScanNoFurther is Scan for a range that may have a great many deleted rows behind it. Scan itself
// looks on to the next row, which spares a later scan a read.
func (s *Store) ScanNoFurther(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { s.scan(from, to, to, yield) }
}

// ScanSome is ScanNoFurther within one table, but reads at most so many rows of the files, deleted ones
// included. If that is what ends it, it returns the key to go on from.
func (s *Store) ScanSome(from, to []byte, rows int, visit func(key, value []byte) bool) (next []byte) {
	if s.Attempting() && s.WantRange(from, to, rows) {
		panic(Miss{})
	}
	budget, more := &s.table(from).files.budget, true
	budget.rows = rows
	defer func() { budget.rows, budget.reached = 0, nil }()
	s.scan(from, to, to, func(key, value []byte) bool {
		more = visit(key, value)
		return more
	})
	if !more {
		return nil
	}
	return budget.reached
}

// SortSome does for so many rows what the first scan of a key's table would do for all that are in
// memory. It reports whether none are left.
func (s *Store) SortSome(key []byte, rows int) bool {
	t := s.current(key)
	return t.active.sort(rows) && t.frozen.sort(rows)
}

// scan visits [from, to), table by table. To note gaps, it may look beyond to, as far as horizon.
func (s *Store) scan(from, to, horizon []byte, yield visitor) {
	if s.scanning {
		panic("store: Scan during a Scan: collect the keys first")
	}
	if bytes.Compare(from, to) >= 0 {
		return
	}
	s.scanning = true
	defer func() { s.scanning = false }()
	first := 0
	if len(from) > 0 {
		first = int(from[0])
	}
	for id := first; id < ownTable && bytes.Compare(tableStart(id), to) < 0; id++ {
		start, end := tableStart(id), tableStart(id+1)
		if !s.current(start).scan(later(from, start), earlier(to, end), horizon, yield) {
			return
		}
	}
}

// A visitor is shown rows in order, and returns false to stop. So does a function that takes one,
// if it was stopped.
type visitor = func(key, value []byte) bool

// merge puts a layer's rows, from a key on, between those that a scan finds below it.
type merge struct {
	layer    *layer
	from     []byte
	at       cursor // once the scan has come to the layer
	appended appendedCursor
}

func (t *table) merge(l *layer, from, to []byte) merge {
	return merge{layer: l, from: from, appended: l.appended.seek(t.files.shape, from, to)}
}

// upTo returns the next row. It may return nil instead of one that lies beyond key.
func (m *merge) upTo(key []byte) *row {
	if l := m.layer; m.at.in == nil {
		if l.order == nil && (l.least == nil || bytes.Compare(key, l.least) < 0) {
			return nil
		}
		m.at = l.seek(m.from)
	}
	return m.at.row()
}

// until visits the rows before key.
func (m *merge) until(key []byte, visit visitor) bool {
	for r := m.appended.row(); r != nil && bytes.Compare(r.key(), key) < 0; r = m.appended.row() {
		m.appended.rows = m.appended.rows[1:]
		if hidden := m.layer.get(hashOf(r.key()), r.key()) != nil; hidden {
			continue
		}
		if !m.sortedUntil(r.key(), visit) || !visit(r.key(), r.value()) {
			return false
		}
	}
	return m.sortedUntil(key, visit)
}

// sortedUntil is until without the appended rows.
func (m *merge) sortedUntil(key []byte, visit visitor) bool {
	for r := m.upTo(key); r != nil && bytes.Compare(r.key(), key) < 0; r = m.at.row() {
		m.at.index++
		if !visit(r.key(), r.value()) {
			return false
		}
	}
	return true
}

// through visits the rows before a row from below, then that row unless the layer replaces it.
func (m *merge) through(key, value []byte, visit visitor) bool {
	if !m.until(key, visit) {
		return false
	}
	if r := m.appended.row(); r != nil && bytes.Equal(r.key(), key) { // Its flush has reached the files.
		return true
	}
	r := m.upTo(key)
	return r != nil && bytes.Equal(r.key(), key) || visit(key, value)
}

func earlier(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

func later(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}
