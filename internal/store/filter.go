package store

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// vainReadsForFilter is how often a table's files must have lacked a key before it gets a filter.
	vainReadsForFilter = 64
	// A full filter takes about two in a hundred absent keys for present.
	keysPerWord = 5
	// A filter has room for this many times the keys that it begins with, in at most 64 MiB.
	filterGrowth  = 4
	minFilterKeys = 64
	maxFilterKeys = keysPerWord << 23
)

// filter is a Bloom filter of all the keys in a table's files. Each new run and each idempotency key is
// first looked for in vain, and without it that means asking the filters of a dozen files.
//
// A key's bits lie in one word. The loop reads while a flush adds.
type filter struct {
	words []atomic.Uint64
	// These are estimates, and only a flush uses them.
	added, deleted int
}

func (f *filter) place(hash uint64) (word *atomic.Uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[i], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// lacks is true only if the key is surely absent, which no nil filter can tell.
func (f *filter) lacks(hash uint64) bool {
	if f == nil {
		return false
	}
	word, mask := f.place(hash)
	return word.Load()&mask != mask
}

func (f *filter) add(key []byte) {
	if word, mask := f.place(xxhash.Sum64(key)); word.Load()&mask != mask {
		word.Or(mask)
		f.added++
	}
}

func (f *filter) follow(rows []*row) {
	for i := 0; f != nil && i < len(rows); i++ {
		if rows[i].exists() {
			f.add(rows[i].key())
		} else {
			f.deleted++
		}
	}
}

func (f *filter) full() bool { return f.added > keysPerWord*len(f.words) }

// sieve keeps a table supplied with a filter, and belongs to its flushes.
//
// A filter forgets no key, so it fills up. Then each flush reads some more of the files into a new
// one, and adds its own rows to both, until the new one can take over.
type sieve struct {
	ready, next *filter
	resume      []byte // next has the keys before this
	tooMany     bool   // the table has outgrown any filter, and does without
}

func (s *sieve) follow(db *pebble.DB, p *part) error {
	s.ready.follow(p.rows)
	s.next.follow(p.rows)
	switch {
	case s.tooMany:
	case s.next != nil:
		if s.next.full() {
			s.begin(p.table, s.next.added)
		}
	case s.ready == nil:
		s.begin(p.table, len(p.rows))
	case s.ready.full():
		s.begin(p.table, s.ready.added-s.ready.deleted)
	}
	if s.next == nil {
		return nil
	}
	return s.readOn(db, p)
}

func (s *sieve) begin(table byte, keys int) {
	if keys > maxFilterKeys/2 {
		*s = sieve{tooMany: true}
		return
	}
	room := min(filterGrowth*max(keys, minFilterKeys), maxFilterKeys)
	s.next, s.resume = &filter{words: make([]atomic.Uint64, room/keysPerWord)}, tableStart(int(table))
}

// readOn reads several keys for each that the flush wrote, so that it outruns them.
func (s *sieve) readOn(db *pebble.DB, p *part) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: s.resume, UpperBound: tableStart(int(p.table) + 1)})
	if err != nil {
		return err
	}
	more := it.First()
	for left := filterGrowth * max(len(p.rows), minFilterKeys); more && left > 0; left-- {
		s.next.add(it.Key())
		more = it.Next()
	}
	if more {
		s.resume = bytes.Clone(it.Key())
	}
	if err := it.Close(); err != nil || more {
		return err
	}
	s.ready, s.next = s.next, nil
	return nil
}
