package store

import "bytes"

// layer holds one table's writes between two flushes.
//
// Keeping rows in order costs several times as much as finding them by hash, and most tables are
// seldom scanned, or never. So a layer has an order only from its first scan on.
type layer struct {
	hashed
	order *sorted // has no deleted rows, so that a scan never steps over them
}

func (l *layer) empty() bool { return l.count == 0 }

func (l *layer) deletes(key []byte) bool {
	r := l.get(hashOf(key), key)
	return r != nil && r.kind == deleted
}

// apply makes a write, and returns the key's row before it and after it. Only the first write of a
// key can tell whether something below has it.
func (l *layer) apply(k kind, key, value []byte) (before, after *row) {
	hash := hashOf(key)
	i := l.reserve(hash, key)
	before = l.slots[i].row
	switch isNew := before != nil && before.kind == inserted; {
	case k == deleted && isNew:
	case k == deleted || before == nil:
		after = newRow(k, key, value)
	case isNew:
		after = newRow(inserted, key, value)
	default:
		after = newRow(replaced, key, value)
	}
	l.fill(i, hash, key, after)
	return before, after
}

// restore makes r the key's row, whatever it had before.
func (l *layer) restore(key []byte, r *row) {
	hash := hashOf(key)
	l.fill(l.reserve(hash, key), hash, key, r)
}

func (l *layer) fill(i int, hash uint64, key []byte, r *row) {
	switch {
	case l.order == nil:
	case r.exists():
		l.order.put(r)
	case l.slots[i].row.exists():
		l.order.remove(key)
	}
	l.set(i, hash, r)
}

// A visitor is shown rows in order, and returns false to stop. So does a function that takes one,
// if it was stopped.
type visitor = func(key, value []byte) bool

// from returns a cursor at the layer's first row from key on.
func (l *layer) from(key []byte) cursor {
	if l.order == nil {
		l.order = new(sorted)
		for _, r := range l.rows() {
			if r.exists() {
				l.order.put(r)
			}
		}
	}
	at, _ := l.order.find(key)
	return at
}

// until visits the cursor's rows before key.
func (at *cursor) until(key []byte, visit visitor) bool {
	for r := at.row(); r != nil && bytes.Compare(r.key(), key) < 0; r = at.row() {
		if at.index++; !visit(r.key(), r.value()) {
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
