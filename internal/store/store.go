// Package store holds one replica's state: ordered bytes, written back to Pebble in the background.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"
)

// digestKey is in table 0xFF, which is the store's own.
var digestKey = []byte("\xffdigest\xff\xff")

// Options tune a Store. The zero value works.
type Options struct {
	BlockCache *pebble.Cache // shared by a node's stores
	Logger     *slog.Logger
}

// Failure is what a read panics with when the disk fails or is damaged.
type Failure struct{ Err error }

func (f Failure) Error() string { return "store: " + f.Err.Error() }
func (f Failure) Unwrap() error { return f.Err }

// IsDamage tells corruption and missing files from a full or failing disk.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) }

type row struct {
	value   []byte
	deleted bool
	fresh   bool // no lower layer has the key
}

type undo struct {
	key string
	row row
	had bool
}

// Savepoint is a state that RollBack can return to.
type Savepoint struct {
	undos, dirty int
	digest       uint64
}

// Store is used from one goroutine.
type Store struct {
	db             *pebble.DB
	active, frozen *btree.Map[string, row]
	undos          []undo
	saving, strict bool
	dirty          int
	digest         uint64
}

// Open opens the store in dir, or creates it.
func Open(fs vfs.FS, dir string, opts Options) (*Store, error) {
	db, err := pebble.Open(dir, &pebble.Options{
		FS: fs, DisableWAL: true, Cache: opts.BlockCache, Logger: quiet{}, FormatMajorVersion: pebble.FormatNewest,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, err
	}
	s := &Store{db: db, active: new(btree.Map[string, row]), frozen: new(btree.Map[string, row])}
	v, closer, err := db.Get(digestKey)
	if err == nil {
		s.digest = binary.BigEndian.Uint64(v)
		closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

type quiet struct{}

func (quiet) Infof(string, ...any)         {}
func (quiet) Errorf(string, ...any)        {}
func (quiet) Fatalf(f string, args ...any) { panic(Failure{fmt.Errorf(f, args...)}) }

// NewMemory returns an empty store in memory, which panics if Insert is misused.
func NewMemory() *Store {
	s, err := Open(vfs.NewMem(), "", Options{})
	if err != nil {
		panic(Failure{err})
	}
	s.strict = true
	return s
}

// Get returns the key's value, which is immutable and stays valid for ever.
func (s *Store) Get(key []byte) ([]byte, bool) {
	if r, ok := s.active.Get(string(key)); ok {
		return r.value, !r.deleted
	}
	if r, ok := s.frozen.Get(string(key)); ok {
		return r.value, !r.deleted
	}
	v, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	} else if err != nil {
		panic(Failure{err})
	}
	defer closer.Close()
	return bytes.Clone(v), true
}

// Put copies key and takes ownership of value.
func (s *Store) Put(key, value []byte) { s.write(key, row{value: value}) }

// Insert is Put for a key that does not exist.
func (s *Store) Insert(key, value []byte) {
	if s.strict {
		if _, ok := s.Get(key); ok {
			panic(fmt.Sprintf("store: Insert of %q, which exists", key))
		}
	}
	s.write(key, row{value: value, fresh: true})
}

// Delete removes key, if it exists.
func (s *Store) Delete(key []byte) { s.write(key, row{deleted: true}) }

func (s *Store) write(key []byte, r row) {
	k := string(key)
	old, had := s.active.Get(k)
	if had {
		r.fresh = old.fresh
		s.dirty -= len(k) + len(old.value)
	}
	if s.saving {
		s.undos = append(s.undos, undo{k, old, had})
	}
	s.digest = (s.digest^xxhash.Sum64(key))*0x9E3779B97F4A7C15 + 1
	if !r.deleted {
		s.digest += xxhash.Sum64(r.value)
	}
	if r.deleted && r.fresh {
		s.active.Delete(k)
		return
	}
	s.dirty += len(k) + len(r.value)
	s.active.Set(k, r)
}

// Scan yields [from, to) in order. The body may Get, but must not write or Scan.
func (s *Store) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		if bytes.Compare(from, to) >= 0 {
			return
		}
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			panic(Failure{err})
		}
		defer it.Close()
		a, f := s.active.Iter(), s.frozen.Iter()
		aok, fok, dok := a.Seek(string(from)), f.Seek(string(from)), it.First()
		for {
			if err := it.Error(); err != nil {
				panic(Failure{err})
			}
			key, r := string(to), row{}
			if dok {
				key, r = string(it.Key()), row{value: it.Value()}
			}
			if fok && f.Key() <= key {
				key, r = f.Key(), f.Value()
			}
			if aok && a.Key() <= key {
				key, r = a.Key(), a.Value()
			}
			if key == string(to) || !r.deleted && !yield([]byte(key), r.value) {
				return
			}
			if aok && a.Key() == key {
				aok = a.Next()
			}
			if fok && f.Key() == key {
				fok = f.Next()
			}
			if dok && string(it.Key()) == key {
				dok = it.Next()
			}
		}
	}
}

// Savepoint marks the present state. Savepoints nest.
func (s *Store) Savepoint() Savepoint {
	s.saving = true
	return Savepoint{len(s.undos), s.dirty, s.digest}
}

// RollBack undoes every write since p.
func (s *Store) RollBack(p Savepoint) {
	for i := len(s.undos) - 1; i >= p.undos; i-- {
		if u := s.undos[i]; u.had {
			s.active.Set(u.key, u.row)
		} else {
			s.active.Delete(u.key)
		}
	}
	s.undos, s.dirty, s.digest = s.undos[:p.undos], p.dirty, p.digest
}

// Forget drops all savepoints.
func (s *Store) Forget() { s.undos, s.saving = s.undos[:0], false }

// Dirty returns the bytes not yet frozen.
func (s *Store) Dirty() int { return s.dirty }

// Digest is a hash of every write that was not rolled back.
func (s *Store) Digest() uint64 { return s.digest }

// Close does not flush.
func (s *Store) Close() error { return s.db.Close() }

// Flush carries frozen writes to disk.
type Flush struct {
	db     *pebble.DB
	rows   *btree.Map[string, row]
	digest uint64
}

// Freeze starts a flush of everything written so far.
func (s *Store) Freeze() *Flush {
	s.Forget()
	s.frozen, s.active, s.dirty = s.active, new(btree.Map[string, row]), 0
	return &Flush{s.db, s.frozen, s.digest}
}

// Write is atomic, and durable when it returns. Any goroutine may call it.
func (f *Flush) Write() error {
	b := f.db.NewBatch()
	defer b.Close()
	err := b.Set(digestKey, binary.BigEndian.AppendUint64(nil, f.digest), nil)
	f.rows.Scan(func(k string, r row) bool {
		if r.deleted {
			err = errors.Join(err, b.Delete([]byte(k), nil))
		} else {
			err = errors.Join(err, b.Set([]byte(k), r.value, nil))
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	return f.db.Flush()
}

// Checkpoint makes dir a store that holds exactly the frozen state. Call it between Write and Finish.
func (f *Flush) Checkpoint(dir string) error { return f.db.Checkpoint(dir) }

// Finish ends a flush whose Write succeeded.
func (s *Store) Finish(*Flush) { s.frozen = new(btree.Map[string, row]) }
