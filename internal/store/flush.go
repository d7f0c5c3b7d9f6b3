package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Flush carries frozen writes to disk while the loop goes on. The order is Freeze, Write,
// Checkpoint if one is wanted, then Finish. Only then may the next one start.
type Flush struct {
	disk    *disk
	layers  []*layer // in table order; nobody changes them
	sought  [][]byte // a key from each of the layers whose table is read by key
	size    int      // bytes, rounded up
	digest  uint64
	written bool
}

// Freeze ends all savepoints and starts a flush of everything written so far, which must
// be under 4 GiB.
func (s *Store) Freeze() *Flush {
	if s.flush != nil {
		panic("store: Freeze before the last flush has finished")
	}
	s.Forget()
	clear(s.handy[:])
	s.flush, s.dirty = &Flush{disk: s.disk, size: s.dirty, digest: s.digest}, 0
	for _, t := range s.tables {
		if t != nil && !t.active.empty() {
			t.freeze()
			s.flush.layers = append(s.flush.layers, t.frozen)
			if first := (&cursor{in: &t.frozen.rows}).row(); first != nil && t.cached {
				s.flush.sought = append(s.flush.sought, first.key)
			}
		}
	}
	return s.flush
}

// Write is atomic, and durable when it returns. Any goroutine may call it. If it fails, the disk
// holds all of the flush or none of it.
func (f *Flush) Write() error {
	if err := f.disk.write(f); err != nil {
		return fmt.Errorf("flush store %s: %w", f.disk.dir, err)
	}
	f.written = true
	return nil
}

// Checkpoint creates dir as a synced store that holds exactly the frozen state, and shares files
// with this one. Any goroutine may call it, after Write and before Finish.
func (f *Flush) Checkpoint(dir string) error {
	if !f.written {
		panic("store: Checkpoint of a flush that is not written")
	}
	if err := f.disk.checkpoint(dir); err != nil {
		return fmt.Errorf("checkpoint store %s: %w", f.disk.dir, err)
	}
	return nil
}

// Finish frees the memory of a flush whose Write succeeded.
func (s *Store) Finish(f *Flush) {
	if f != s.flush || !f.written {
		panic("store: Finish of a flush that is not written, or has finished")
	}
	s.closeIterators()
	for _, t := range s.tables {
		if t != nil && !t.frozen.empty() {
			t.frozen = newLayer(t.active.table)
		}
	}
	s.flush, f.layers, f.sought = nil, nil, nil
}

// writeTo adds all of the layer's changes to b in order, which spares Pebble from sorting them.
func (l *layer) writeTo(b *pebble.Batch) (err error) {
	set := func(key, value []byte) bool {
		err = b.Set(key, value, nil)
		return err == nil
	}
	rows, dead := cursor{in: &l.rows}, cursor{in: &l.dead}
	dead.until(tableStart(ownTable), func(key, _ []byte) bool {
		if rows.until(key, set) {
			err = b.Delete(key, nil)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	rows.until(tableStart(ownTable), set)
	return err
}
