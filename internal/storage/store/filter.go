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
	// A filter has room for this many times the keys that it begins with, in at most the store's share divided by filterShare.
	filterGrowth  = 4
	minFilterKeys = 64
	filterShare   = 3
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

func (f *filter) add(hash uint64) {
	if word, mask := f.place(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.added++
	}
}

// follow takes a row of a flush. A nil filter has nothing to do.
func (f *filter) follow(hash uint64, r *row) {
	switch {
	case f == nil:
	case r.exists():
		f.add(hash)
	default:
		f.deleted++
	}
}

// clone may be called while a flush adds to f.
func (f *filter) clone() *filter {
	const bitsPerKey = 4
	c, set := &filter{words: make([]atomic.Uint64, len(f.words))}, 0
	for i := range f.words {
		word := f.words[i].Load()
		c.words[i].Store(word)
		set += bits.OnesCount64(word)
	}
	c.added = set / bitsPerKey
	return c
}

func (f *filter) full() bool { return f.added > keysPerWord*len(f.words) }

// filterBuilder keeps a table supplied with a filter, and belongs to its flushes.
//
// A filter forgets no key, so it fills up. Then each flush reads some more of the files into a new
// one, and adds its own rows to both, until the new one can take over.
type filterBuilder struct {
	ready, next *filter
	resume      []byte // next has the keys before this
	tooMany     bool   // the table has outgrown any filter, and does without
}

// warm comes a little before follow. A nil builder has nothing to do in either.
func (b *filterBuilder) warm(hash uint64) {
	if b != nil {
		b.ready.warm(hash)
		b.next.warm(hash)
	}
}

func (b *filterBuilder) follow(hash uint64, r *row) {
	if b != nil {
		b.ready.follow(hash, r)
		b.next.follow(hash, r)
	}
}

// renew comes once all rows of a flush have been followed.
func (b *filterBuilder) renew(db *pebble.DB, p *part) error {
	switch {
	case b.tooMany:
	case b.next != nil:
		if b.next.full() {
			b.begin(p, b.next.added)
		}
	case b.ready == nil:
		b.begin(p, len(p.rows))
	case b.ready.full():
		b.begin(p, b.ready.added-b.ready.deleted)
	}
	if b.next == nil {
		return nil
	}
	return b.readOn(db, p)
}

func (b *filterBuilder) begin(p *part, keys int) {
	most := max(p.filterBytes/8*keysPerWord, filterGrowth*minFilterKeys)
	if keys > most/2 {
		*b = filterBuilder{tooMany: true}
		return
	}
	room := min(filterGrowth*max(keys, minFilterKeys), most)
	b.next = &filter{words: make([]atomic.Uint64, room/keysPerWord)}
	b.resume = tableStart(int(p.table))
}

// readOn reads several keys for each that the flush wrote, so that it outruns them.
func (b *filterBuilder) readOn(db *pebble.DB, p *part) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: b.resume, UpperBound: tableStart(int(p.table) + 1)})
	if err != nil {
		return err
	}
	var hashes []uint64
	more := it.First()
	for left := filterGrowth * max(len(p.rows), minFilterKeys); more && left > 0; left-- {
		hashes = append(hashes, xxhash.Sum64(it.Key()))
		more = it.Next()
	}
	for i, hash := range hashes {
		b.next.warm(hashes[min(i+rowsAhead, len(hashes)-1)])
		b.next.add(hash)
	}
	if more {
		b.resume = bytes.Clone(it.Key())
	}
	if err := it.Close(); err != nil || more {
		return err
	}
	b.ready, b.next = b.next, nil
	return nil
}
