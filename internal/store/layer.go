package store

import (
	"bytes"
	"slices"
)

// rowOverhead is about what a row in a layer takes besides its bytes.
const rowOverhead = 96

// change is what a layer says about a key.
type change struct {
	value []byte
	kind  changeKind
}

type changeKind uint8

const (
	untouched changeKind = iota
	inserted             // and nothing below this layer has the key
	replaced
	deleted
)

func (c change) exists() bool { return c.kind == inserted || c.kind == replaced }

func (c change) size(key []byte) int {
	if c.kind == untouched {
		return 0
	}
	return len(key) + len(c.value) + rowOverhead
}

// layer holds one table's writes between two flushes. A key is in at most one of rows and dead.
// Deleted keys are kept apart so that a scan never steps over them.
type layer struct {
	table      byte
	rows, dead sorted
}

func newLayer(table byte) *layer { return &layer{table: table} }

func (l *layer) empty() bool { return l.rows.count+l.dead.count == 0 }

func (l *layer) deletes(key []byte) bool {
	_, r := l.dead.find(key)
	return r != nil
}

func (l *layer) get(key []byte) change {
	if _, r := l.rows.find(key); r != nil {
		return r.change
	}
	if l.deletes(key) {
		return change{kind: deleted}
	}
	return change{}
}

// apply makes a write, and returns what the layer said about the key before it and after it, and
// its row if it exists now. Only the first write of a key can tell whether something below has it.
func (l *layer) apply(key []byte, c change) (before, after change, written *row) {
	at, r := l.rows.find(key)
	if r != nil {
		if c.exists() {
			before, after = r.replace(c.value)
			return before, after, r
		}
		before = r.change
		if at.remove(); before.kind == inserted {
			return before, change{}, nil
		}
	}
	grave, dead := l.dead.find(key)
	switch {
	case dead != nil && c.exists():
		grave.remove()
		before.kind, c.kind = deleted, replaced
		written = at.insert(key, c)
	case dead != nil:
		before = c
	case c.exists():
		written = at.insert(key, c)
	default:
		grave.insert(key, c)
	}
	return before, c, written
}

func (r *row) replace(value []byte) (before, after change) {
	before, r.value = r.change, value
	return before, r.change
}

// set makes c what the layer says about key, whatever it said before.
func (l *layer) set(key []byte, c change) {
	for _, s := range [...]*sorted{&l.rows, &l.dead} {
		at, r := s.find(key)
		if r != nil {
			at.remove()
		}
	}
	if c.exists() {
		at, _ := l.rows.find(key)
		at.insert(key, c)
	} else if c.kind == deleted {
		at, _ := l.dead.find(key)
		at.insert(key, c)
	}
}

// A visitor is shown rows in order, and returns false to stop. So does a function that takes one,
// if it was stopped.
type visitor = func(key, value []byte) bool

// from returns a cursor at the layer's first row from key on.
func (l *layer) from(key []byte) cursor {
	at, _ := l.rows.find(key)
	return at
}

// until visits the cursor's rows before key.
func (at *cursor) until(key []byte, visit visitor) bool {
	for r := at.row(); r != nil && bytes.Compare(r.key, key) < 0; r = at.row() {
		if at.index++; !visit(slices.Clip(r.key), r.value) {
			return false
		}
	}
	return true
}

// through visits the cursor's rows before a row from below, then that row unless the layer replaces it.
func (at *cursor) through(key, value []byte, visit visitor) bool {
	if !at.until(key, visit) {
		return false
	}
	r := at.row()
	return r != nil && bytes.Equal(r.key, key) || visit(key, value)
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
