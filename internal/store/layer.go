package store

import (
	"bytes"

	"github.com/tidwall/btree"
)

// rowOverhead is about what a row in a layer takes besides its bytes.
const rowOverhead = 80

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

func (c change) size(key string) int {
	if c.kind == untouched {
		return 0
	}
	return len(key) + len(c.value) + rowOverhead
}

// layer holds one table's writes between two flushes. A key is in at most one of rows and dead.
// Deleted keys are kept out of the tree so that a scan never steps over them there.
type layer struct {
	table byte
	rows  btree.Map[string, change]
	dead  map[string]struct{}
}

func newLayer(table byte) *layer { return &layer{table: table, dead: map[string]struct{}{}} }

func (l *layer) empty() bool { return l.rows.Len() == 0 && len(l.dead) == 0 }

func (l *layer) deletes(key []byte) bool {
	_, ok := l.dead[string(key)]
	return ok
}

func (l *layer) get(key []byte) change {
	if l.deletes(key) {
		return change{kind: deleted}
	}
	c, _ := l.rows.Get(string(key))
	return c
}

// apply makes a write, and returns what the layer said about the key before it and after it.
func (l *layer) apply(key string, c change) (before, after change) {
	if _, dead := l.dead[key]; dead {
		if c.exists() {
			c.kind = replaced
			l.set(key, c)
		}
		return change{kind: deleted}, c
	}
	if c.kind == deleted {
		if before, _ = l.rows.Delete(key); before.kind == inserted {
			return before, change{}
		}
		l.dead[key] = struct{}{}
		return before, c
	}
	// Only the first write of a key can tell whether something below has it.
	if before, _ = l.rows.Set(key, c); before.exists() && before.kind != c.kind {
		c.kind = before.kind
		l.rows.Set(key, c)
	}
	return before, c
}

// set makes c what the layer says about key, whatever it said before.
func (l *layer) set(key string, c change) {
	if c.exists() {
		l.rows.Set(key, c)
	} else {
		l.rows.Delete(key)
	}
	if c.kind == deleted {
		l.dead[key] = struct{}{}
	} else {
		delete(l.dead, key)
	}
}

// A visitor is shown rows in order, and returns false to stop. So does a function that takes one,
// if it was stopped.
type visitor = func(key, value []byte) bool

// merger lays a layer's rows over the rows that are found below it. It can be used again and again.
type merger struct {
	rows  btree.MapIter[string, change]
	valid bool
	key   []byte
}

func (m *merger) use(l *layer) { m.rows = l.rows.Iter() }

func (m *merger) seek(from []byte) { m.valid = m.rows.Seek(string(from)) }

// until visits the layer's rows before key.
func (m *merger) until(key []byte, visit visitor) bool {
	for ; m.valid && m.rows.Key() < string(key); m.valid = m.rows.Next() {
		m.key = append(m.key[:0], m.rows.Key()...)
		if !visit(m.key, m.rows.Value().value) {
			return false
		}
	}
	return true
}

// through visits the layer's rows before a row from below, then that row unless the layer replaces it.
func (m *merger) through(key, value []byte, visit visitor) bool {
	return m.until(key, visit) && (m.valid && m.rows.Key() == string(key) || visit(key, value))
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
