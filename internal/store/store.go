// Package store holds one replica's state: ordered bytes, kept in memory and written back to Pebble.
//
// The Raft log is the write-ahead log, so a write need not reach the disk until the next flush,
// seconds later. By then most rows have been deleted or rewritten, and Pebble never sees them.
//
// A key's first byte names its table. Table 0 is for what differs between replicas, and is left out
// of digests. Table 0xFF is the store's own.
package store

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	localTable = 0x00
	ownTable   = 0xFF

	defaultRowCacheBytes   = 16 << 20
	defaultBlockCacheBytes = 64 << 20
)

// Options tune a Store. The zero value works. Caches take memory only as they fill.
type Options struct {
	// BlockCache holds blocks of Pebble's files. A node's stores should share one.
	BlockCache *pebble.Cache
	// RowCacheBytes bounds the cache of small rows.
	RowCacheBytes int
	// CheckInserts makes Insert panic if its key exists, at the cost of a read.
	CheckInserts bool
	// Repeatable lets Pebble do nothing in the background, not even compact, so that a simulation can be replayed.
	Repeatable bool
	Logger     *slog.Logger
}

// Store is used from one goroutine, the replica's loop. Only a Flush leaves it.
//
// A row is looked for in the active layer, which takes all writes; then in the frozen layer, which
// a Flush is writing; then on disk. Three shortcuts never change an answer: the handy rows of the
// active layer; the row cache, which always agrees with the topmost layer; and each table's gaps,
// in which nothing below the active layer needs reading.
//
// A read that fails panics with a Failure. After that, or a failed Flush, only Close may be called.
type Store struct {
	disk   *disk
	tables [ownTable]*table
	handy  *handy
	cache  rowCache
	flush  *Flush // between Freeze and Finish

	closing sync.WaitGroup // of old iterators

	dirty  int
	digest uint64

	undos    []undo
	undoKeys []byte
	saving   bool // there is a savepoint

	checkInserts bool
	scanning     bool
}

// Open opens the store in dir, which may be a checkpoint, or creates an empty one.
func Open(fs vfs.FS, dir string, opts Options) (*Store, error) {
	d, digest, err := openDisk(fs, dir, opts)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", dir, err)
	}
	return &Store{
		disk:         d,
		digest:       digest,
		handy:        new(handy),
		cache:        newRowCache(cmp.Or(opts.RowCacheBytes, defaultRowCacheBytes)),
		checkInserts: opts.CheckInserts,
	}, nil
}

// NewMemory returns an empty store on an in-memory file system, which checks its inserts.
func NewMemory() *Store {
	s, err := Open(vfs.NewMem(), "store", Options{RowCacheBytes: 256 << 10, CheckInserts: true})
	must(err)
	return s
}

// Close drops whatever has not been flushed. No method of a Flush may be running.
func (s *Store) Close() error {
	s.closeIterators()
	s.closing.Wait()
	return s.disk.close()
}

// Get returns the key's value, which must not be changed and stays valid for ever.
func (s *Store) Get(key []byte) (value []byte, ok bool) {
	t, hash := s.table(key), xxhash.Sum64(key)
	t.sought = true
	if r := s.handy.find(hash, key); r != nil {
		return slices.Clip(r.value), true
	}
	if value, ok, known := s.cache.get(hash, key); known {
		return value, ok
	}
	if _, r := t.active.rows.find(key); r != nil {
		s.handy.keep(hash, r)
		return slices.Clip(r.value), true
	}
	if t.gaps.cover(key) || t.active.deletes(key) {
		return nil, false
	}
	if c := t.frozen.get(key); c.kind != untouched {
		return slices.Clip(c.value), c.exists()
	}
	value, ok = t.files.get(key)
	s.cache.add(hash, key, value, ok)
	t.cached = true
	return value, ok
}

// Put copies key and takes ownership of value, which it holds until the next flush has finished.
func (s *Store) Put(key, value []byte) { s.write(key, change{kind: replaced, value: value}) }

// Insert is Put for a key that does not exist, so that a Delete before the next flush leaves no trace.
func (s *Store) Insert(key, value []byte) {
	if s.checkInserts {
		if _, ok := s.Get(key); ok {
			panic(fmt.Sprintf("store: Insert of key %q, which exists: use Put", key))
		}
	}
	s.write(key, change{kind: inserted, value: value})
}

// Delete removes the key, if it exists.
func (s *Store) Delete(key []byte) { s.write(key, change{kind: deleted}) }

func (s *Store) write(key []byte, c change) {
	if s.scanning {
		panic(fmt.Sprintf("store: write of key %q during a Scan: collect the keys first", key))
	}
	t, hash := s.table(key), xxhash.Sum64(key)
	before, after := s.apply(t, hash, key, c)
	s.dirty += after.size(key) - before.size(key)
	if t.cached && cacheable(key, before.value) {
		s.cache.update(hash, key, c.value, c.exists())
	}
	if key[0] != localTable {
		s.digest = fold(s.digest, hash, c.value, c.exists())
	}
	if s.saving {
		s.undos, s.undoKeys = append(s.undos, undo{len(s.undoKeys), before}), append(s.undoKeys, key...)
	}
}

// apply is layer.apply by way of the handy rows. Those of a table that is only scanned are not worth keeping.
func (s *Store) apply(t *table, hash uint64, key []byte, c change) (before, after change) {
	if c.kind == replaced {
		if r := s.handy.find(hash, key); r != nil {
			return r.replace(c.value)
		}
	}
	before, after, r := t.active.apply(key, c)
	if r != nil && t.sought {
		s.handy.keep(hash, r)
	}
	return before, after
}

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
		if !s.table(tableStart(id)).scan(later(from, tableStart(id)), earlier(to, tableStart(id+1)), horizon, yield) {
			return
		}
	}
}

func (s *Store) table(key []byte) *table {
	if len(key) == 0 || key[0] == ownTable {
		panic(fmt.Sprintf("store: key %q must start with a table byte below %#x", key, ownTable))
	}
	if s.tables[key[0]] == nil {
		s.tables[key[0]] = newTable(s.disk.db, int(key[0]))
	}
	return s.tables[key[0]]
}

// closeIterators does so off the loop: the last reader of compacted files pays for evicting their blocks.
func (s *Store) closeIterators() {
	var open []*pebble.Iterator
	for _, t := range s.tables {
		if t != nil {
			open = t.files.surrender(open)
		}
	}
	s.closing.Go(func() {
		for _, it := range open {
			_ = it.Close() // only repeats the error of a read
		}
	})
}

// Dirty returns about how much memory is held by writes that are not yet frozen.
func (s *Store) Dirty() int { return s.dirty }
