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
	"fmt"
	"iter"
	"log/slog"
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
	// RowCache holds rows from those files, and should be shared too.
	RowCache *RowCache
	// CheckInserts makes Insert panic if its key exists, at the cost of a read.
	CheckInserts bool
	// Repeatable lets Pebble do nothing in the background, not even compact, so that a simulation can be replayed.
	Repeatable bool
	Logger     *slog.Logger
}

// Store is used from one goroutine, the replica's loop. Only a Flush leaves it.
//
// A row is looked for in the active layer, which takes all writes; then in the frozen layer, which
// a Flush is writing; then on disk. Three shortcuts spare most reads from disk, and never change an
// answer: a table's gaps, its filter, and the row cache.
//
// A read that fails panics with a Failure. After that, or a failed Flush, only Close may be called.
type Store struct {
	disk   *disk
	tables [ownTable]*table
	cache  cacheShare
	flush  *Flush // between Freeze and Finish

	closing sync.WaitGroup // of old iterators

	dirty  int
	digest uint64

	undos  []undo
	saving bool // there is a savepoint

	checkInserts bool
	scanning     bool
}

// Open opens the store in dir, which may be a checkpoint, or creates an empty one.
func Open(fs vfs.FS, dir string, opts Options) (*Store, error) {
	d, digest, err := openDisk(fs, dir, opts)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", dir, err)
	}
	if opts.RowCache == nil {
		opts.RowCache = NewRowCache(defaultRowCacheBytes)
	}
	return &Store{disk: d, digest: digest, cache: opts.RowCache.share(), checkInserts: opts.CheckInserts}, nil
}

// NewMemory returns an empty store on an in-memory file system, which checks its inserts.
func NewMemory() *Store {
	s, err := Open(vfs.NewMem(), "store", Options{RowCache: NewRowCache(256 << 10), CheckInserts: true})
	must(err)
	return s
}

// Close drops whatever has not been flushed. No method of a Flush may be running.
func (s *Store) Close() error {
	s.closeIterators()
	s.closing.Wait()
	return s.disk.close()
}

// Bytes is the size of what has been flushed, as of the last flush.
func (s *Store) Bytes() uint64 { return s.disk.bytes.Load() }

// Get returns the key's value, which must not be changed and stays valid for ever. An empty one
// is nil wherever it was found, or replicas could tell what each of them has flushed.
func (s *Store) Get(key []byte) (value []byte, ok bool) {
	t, hash := s.table(key), hashOf(key)
	r := t.active.get(hash, key)
	if r == nil {
		r = t.frozen.get(hash, key)
	}
	if r == nil {
		value, ok = s.read(t, key)
		if len(value) == 0 {
			value = nil
		}
		return value, ok
	}
	return r.value(), r.exists()
}

// read is Get for a key that is in neither layer.
func (s *Store) read(t *table, key []byte) (value []byte, ok bool) {
	hash := xxhash.Sum64(key)
	if t.filter.lacks(hash) || t.gaps.cover(key) {
		return nil, false
	}
	if value, ok, known := s.cache.get(hash, key); known {
		return value, ok
	}
	if value, ok = t.files.get(key); !ok {
		t.vainReads++
	}
	s.cache.offer(hash, key, value, ok)
	t.cached = true
	return value, ok
}

// Put writes a copy of the key and the value.
func (s *Store) Put(key, value []byte) { s.write(replaced, key, value) }

// Insert is Put for a key that does not exist, so that a Delete before the next flush leaves no trace.
func (s *Store) Insert(key, value []byte) {
	if s.checkInserts {
		if _, ok := s.Get(key); ok {
			panic(fmt.Sprintf("store: Insert of key %q, which exists: use Put", key))
		}
	}
	s.write(inserted, key, value)
}

// Delete removes the key, if it exists.
func (s *Store) Delete(key []byte) { s.write(deleted, key, nil) }

// Keep says that what was just written under the key will be read again, perhaps after many
// flushes. It then goes to the row cache as well as to disk.
func (s *Store) Keep(key []byte) {
	t := s.table(key)
	t.active.get(hashOf(key), key).keep, t.cached = true, true
}

func (s *Store) write(k kind, key, value []byte) {
	if s.scanning {
		panic(fmt.Sprintf("store: write of key %q during a Scan: collect the keys first", key))
	}
	before, after := s.table(key).active.apply(k, key, value)
	s.dirty += after.size() - before.size()
	switch {
	case key[0] == localTable:
	case k == deleted:
		s.digest = fold(s.digest, 0, key)
	default:
		s.digest = fold(s.digest, len(key), after.body())
	}
	if s.saving {
		s.undos = append(s.undos, undo{before, after})
	}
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

// ScanSome is ScanNoFurther within one table, but reads at most so many rows of the files, deleted ones
// included. If that is what ends it, it returns the key to go on from.
func (s *Store) ScanSome(from, to []byte, rows int, visit func(key, value []byte) bool) (next []byte) {
	leash, more := &s.table(from).files.leash, true
	leash.rows = rows
	defer func() { leash.rows, leash.reached = 0, nil }()
	s.scan(from, to, to, func(key, value []byte) bool {
		more = visit(key, value)
		return more
	})
	if !more {
		return nil
	}
	return leash.reached
}

// SortSome does for so many rows what the first scan of a key's table would do for all that are in
// memory. It reports whether none are left.
func (s *Store) SortSome(key []byte, rows int) bool {
	t := s.table(key)
	return t.active.sort(rows) && t.frozen.sort(rows)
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
