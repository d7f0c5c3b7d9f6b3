package store

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// rows is what a store should hold.
type rows map[string]string

func contents(s *Store) rows {
	all := rows{}
	for key, value := range s.Scan(nil, []byte{ownTable}) {
		all[string(key)] = string(value)
	}
	return all
}

// state is a copy of the model, to go back to.
type state struct {
	rows   rows
	digest uint64
}

// model drives a store and a map together. Its exported methods are the random actions.
type model struct {
	fs    vfs.FS
	dir   string
	store *Store
	rows  rows
	keys  *rapid.Generator[[]byte]

	savepoints []Savepoint
	saved      []state

	flush           *Flush
	written         chan error // while Write may be running
	frozen, durable state

	aliases [][]byte // values that Get returned
	copies  []string
	peeked  [][2][]byte // those of Peek, each with its copy
}

func TestAgainstMap(t *testing.T) { checkAgainstMap(t, func(*model, map[string]func(*rapid.T)) {}) }

// checkAgainstMap lets extend add to the actions.
func checkAgainstMap(t *testing.T, extend func(*model, map[string]func(*rapid.T))) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: vfs.NewMem(), dir: "store", keys: anyKey, durable: state{rows: rows{}}}
		m.open(t)
		defer func() { m.close(t) }()
		actions := rapid.StateMachineActions(m)
		extend(m, actions)
		for range 10 {
			t.Repeat(actions)
		}
		if got := contents(m.store); !maps.Equal(got, m.rows) {
			t.Fatalf("the store holds %q, want %q", got, m.rows)
		}
		for i, value := range m.aliases {
			if string(value) != m.copies[i] {
				t.Fatalf("a value changed from %q to %q after Get", m.copies[i], value)
			}
		}
	})
}

// Few tables and short keys make for many collisions, and for keys that are each other's successors.
var (
	anyKey = rapid.Custom(func(t *rapid.T) []byte {
		table := rapid.SampledFrom([]byte{1, 1, 1, 2, 0, 0xFE}).Draw(t, "table")
		return append([]byte{table}, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xFF}), 0, 2).Draw(t, "name")...)
	})
	anyValue = rapid.Custom(func(t *rapid.T) []byte {
		size := rapid.SampledFrom([]int{0, 1, 200, 240, maxReadRow, 5000}).Draw(t, "size")
		return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, size)
	})
)

func (m *model) open(t *rapid.T) {
	catalogs := NewCatalogBudget(rapid.SampledFrom([]int{1 << 20, 400, 100, 0}).Draw(t, "catalog's bytes"))
	s, err := Open(m.fs, m.dir, Options{
		Filters: NewFilterBudget(rapid.SampledFrom([]int{1, 200, 1 << 20}).Draw(t, "filter bytes")), FilterPieceKeys: rapid.IntRange(2, 9).Draw(t, "piece"),
		RowCache: NewRowCache(1), Catalogs: catalogs, Strict: true, MinSegmentBytes: 100,
	})
	if err != nil {
		t.Fatal(err)
	}
	m.store, m.rows, m.flush, m.savepoints, m.saved = s, maps.Clone(m.durable.rows), nil, nil, nil
	if s.Digest() != m.durable.digest {
		t.Fatalf("digest %x after opening, want %x", s.Digest(), m.durable.digest)
	}
}

func (m *model) close(t *rapid.T) {
	m.awaitWrite(t)
	if err := m.store.Close(); err != nil {
		t.Fatal(err)
	}
}

func (m *model) awaitWrite(t *rapid.T) {
	if m.written != nil {
		if err := <-m.written; err != nil {
			t.Fatal(err)
		}
		m.written, m.durable = nil, m.frozen
	}
}

func (m *model) state() state { return state{maps.Clone(m.rows), m.store.Digest()} }

func (m *model) put(t *rapid.T, key, value []byte) {
	_, exists := m.rows[string(key)]
	m.rows[string(key)] = string(value)
	if !exists && rapid.Bool().Draw(t, "insert") {
		m.store.Insert(key, value)
	} else {
		m.store.Put(key, value)
	}
	if rapid.Bool().Draw(t, "keep") {
		m.store.Keep(key)
	}
	clear(key)
	clear(value)
}

func (m *model) Check(*rapid.T) {}

func (m *model) Put(t *rapid.T) {
	for _, key := range rapid.SliceOfN(m.keys, 1, 6).Draw(t, "keys") {
		m.put(t, bytes.Clone(key), anyValue.Draw(t, "value"))
	}
}

func (m *model) Delete(t *rapid.T) {
	key := m.keys.Draw(t, "key")
	m.store.Delete(key)
	delete(m.rows, string(key))
}

// Push and Drain make runs of rows, and so of deleted rows, long enough to become gaps.
func (m *model) Push(t *rapid.T) {
	prefix := m.keys.Draw(t, "prefix")
	for i := range byte(2 * longWalk) {
		m.put(t, append(bytes.Clone(prefix), i), bytes.Repeat([]byte{i}, 200))
	}
}

func (m *model) Drain(t *rapid.T) {
	prefix := m.keys.Draw(t, "prefix")
	for _, key := range slices.Sorted(maps.Keys(m.rows)) {
		if bytes.HasPrefix([]byte(key), prefix) {
			m.store.Delete([]byte(key))
			delete(m.rows, key)
		}
	}
}

func (m *model) get(t *rapid.T, key []byte) {
	got, ok := m.store.Get(key)
	if want, exists := m.rows[string(key)]; ok != exists || string(got) != want {
		t.Fatalf("Get(%q) = %q, %v; want %q, %v", key, got, ok, want, exists)
	}
	m.aliases, m.copies = append(m.aliases, got), append(m.copies, string(got))
}

func (m *model) Get(t *rapid.T) {
	for _, key := range rapid.SliceOfN(m.keys, 1, 10).Draw(t, "keys") {
		m.get(t, key)
	}
}

func (m *model) Peek(t *rapid.T) {
	key := m.keys.Draw(t, "key")
	got, ok := m.store.Peek(key)
	if want, exists := m.rows[string(key)]; ok != exists || string(got) != want {
		t.Fatalf("Peek(%q) = %q, %v; want %q, %v", key, got, ok, want, exists)
	}
	m.peeked = append(m.peeked, [2][]byte{got, bytes.Clone(got)})
}

func (m *model) Recycle(t *rapid.T) {
	for _, value := range m.peeked {
		if !bytes.Equal(value[0], value[1]) {
			t.Fatalf("a value changed from %q to %q between Peek and Recycle", value[1], value[0])
		}
	}
	m.store.Recycle()
	m.peeked, m.savepoints, m.saved = nil, nil, nil
}

func (m *model) Scan(t *rapid.T) {
	for range 4 {
		a, b := m.keys.Draw(t, "a"), m.keys.Draw(t, "b")
		m.scan(t, earlier(a, b), later(a, b), rapid.SampledFrom([]int{1, 2, 1000}).Draw(t, "limit"))
	}
}

func (m *model) scan(t *rapid.T, from, to []byte, limit int) {
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(m.rows)), func(key string) bool {
		return key < string(from) || key >= string(to)
	})
	var got []string
	scan := m.store.Scan
	if rapid.Bool().Draw(t, "no further") {
		scan = m.store.ScanNoFurther
	} else if rows := rapid.SampledFrom([]int{0, 1, 3, longWalk + 2}).Draw(t, "rows at a time"); rows > 0 && from[0] == to[0] {
		scan = func(from, to []byte) iter.Seq2[[]byte, []byte] {
			return func(yield func(key, value []byte) bool) {
				for from != nil {
					from = m.store.ScanSome(from, to, rows, yield)
				}
			}
		}
	}
	for key, value := range scan(from, to) {
		m.get(t, key)
		if string(value) != m.rows[string(key)] {
			t.Fatalf("Scan gave %q = %q, want %q", key, value, m.rows[string(key)])
		}
		got = append(got, string(key))
		if len(got) == limit {
			break
		}
	}
	want = want[:min(limit, len(want))]
	if !slices.Equal(got, want) {
		t.Fatalf("Scan(%q, %q) gave %q, want %q", from, to, got, want)
	}
}

// Miss looks for so many absent keys that their table gets a filter.
func (m *model) Miss(t *rapid.T) {
	prefix := m.keys.Draw(t, "prefix")
	for i := range byte(vainReadsForFilter) {
		m.get(t, append(bytes.Clone(prefix), 'm', i))
	}
}

// Disorder takes the order from the active layers that have no rows yet, as if they had never been scanned.
func (m *model) Disorder(*rapid.T) {
	for _, t := range m.store.tables {
		if t != nil && t.active.empty() {
			t.active.order, t.active.unsorted = nil, nil
		}
	}
}

// DropOrder does to the active layers what many writes without a scan would.
func (m *model) DropOrder(*rapid.T) {
	for _, t := range m.store.tables {
		if t != nil && t.active.order != nil && t.active.unsorted == nil {
			t.active.dropOrder()
		}
	}
}

func (m *model) SortSome(t *rapid.T) {
	m.store.SortSome(m.keys.Draw(t, "key"), rapid.IntRange(0, 3).Draw(t, "rows"))
}

func (m *model) Savepoint(*rapid.T) {
	m.savepoints, m.saved = append(m.savepoints, m.store.Savepoint()), append(m.saved, m.state())
}

func (m *model) RollBack(t *rapid.T) {
	if len(m.saved) == 0 {
		return
	}
	i := rapid.IntRange(0, len(m.saved)-1).Draw(t, "savepoint")
	m.store.RollBack(m.savepoints[i])
	m.rows, m.savepoints, m.saved = maps.Clone(m.saved[i].rows), m.savepoints[:i+1], m.saved[:i+1]
	if m.store.Digest() != m.saved[i].digest {
		t.Fatal("RollBack did not restore the digest")
	}
}

func (m *model) Forget(*rapid.T) {
	m.store.Forget()
	m.savepoints, m.saved = nil, nil
}

// AdvanceFlush takes a flush through one phase, so that other actions happen in each.
func (m *model) AdvanceFlush(t *rapid.T) {
	switch {
	case m.flush == nil:
		m.flush, m.frozen, m.savepoints, m.saved = m.store.Freeze(), m.state(), nil, nil
	case m.written != nil:
		m.awaitWrite(t)
	case !m.flush.written:
		m.written = make(chan error, 1)
		go func(f *Flush, written chan<- error) { written <- f.Write() }(m.flush, m.written)
	default:
		m.store.Finish(m.flush)
		m.flush = nil
	}
}

func (m *model) CompleteFlush(t *rapid.T) {
	m.AdvanceFlush(t)
	for m.flush != nil {
		m.AdvanceFlush(t)
	}
}

// Reopen goes on from the directory, or from a checkpoint if one can be made.
func (m *model) Reopen(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "rarely") != 3 {
		return
	}
	m.awaitWrite(t)
	if m.flush != nil && m.flush.written {
		m.dir = fmt.Sprint(m.dir, "+")
		if err := m.flush.Checkpoint(m.dir); err != nil {
			t.Fatal(err)
		}
	}
	m.close(t)
	m.open(t)
}
