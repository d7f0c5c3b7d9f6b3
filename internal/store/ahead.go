package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// One flush reads ahead for at most so many rows of the index, and so long, since a snapshot or a split may be waiting for it.
const (
	maxAheadRows = 32 << 10
	maxAheadTime = time.Second
	// aheadShare is the part of the row cache that it may fill: one in so many.
	aheadShare = 4
)

// Upcoming names rows that will soon be read, by a range of an index. Each key in [From, To) is a prefix
// of a fixed length, followed by the key of such a row. Those that come first are needed first.
type Upcoming struct {
	From, To []byte
	Prefix   int
}

// ReadAhead has each flush bring the upcoming rows from the files into the row cache, so that the loop need not
// stop to read them. Freeze calls upcoming, whose result must stay unchanged. No answer depends on any of this.
//
// It is the flush that does so because nothing else changes the files. A reader of its own could put a row into
// the cache just after a flush had replaced it.
func (s *Store) ReadAhead(upcoming func() Upcoming) { s.upcoming = upcoming }

// readAhead runs when the files and the cache have all of the flush. It is left out if flushes have no time to spare.
func (f *Flush) readAhead() error {
	d := f.disk
	if f.upcoming.From == nil || !d.paces.flush.hasTimeToSpare() && !d.repeatable {
		return nil
	}
	keys, err := f.uncachedKeys()
	if err != nil || len(keys) == 0 {
		return err
	}
	it, err := d.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	began, room := time.Now(), f.cache.capacity()/aheadShare
	// Keys cost less in order, but if there is no time for all then the first must not be left out.
	for some := range slices.Chunk(keys, maxAheadRows/16) {
		slices.SortFunc(some, bytes.Compare)
		for _, key := range some {
			if room < 0 || !d.repeatable && time.Since(began) > maxAheadTime {
				return it.Close()
			}
			r := record{store: f.cache.store, key: key, exists: it.SeekPrefixGE(key)}
			if err = it.Error(); err == nil && r.exists {
				r.value, err = it.ValueAndErr()
			}
			if err != nil {
				return errors.Join(err, it.Close())
			}
			f.cache.keep(xxhash.Sum64(key), r)
			f.readFrom[key[0]] = true
			room -= r.size()
			d.paces.flush.rest()
		}
	}
	return it.Close()
}

// uncachedKeys lists the upcoming rows that the cache lacks, or is about to lose.
func (f *Flush) uncachedKeys() (keys [][]byte, err error) {
	u := f.upcoming
	it, err := f.disk.db.NewIter(&pebble.IterOptions{LowerBound: u.From, UpperBound: u.To})
	if err != nil {
		return nil, err
	}
	for more, left := it.First(), maxAheadRows; more && left > 0; more, left = it.Next(), left-1 {
		if key := it.Key()[min(u.Prefix, len(it.Key())):]; len(key) > 0 && key[0] != ownTable && !f.cache.lasts(xxhash.Sum64(key)) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys, it.Close()
}
