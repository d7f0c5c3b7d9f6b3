package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// TableSum stands for all rows of a table. Unlike the digest, it is made by reading them.
type TableSum struct {
	Table     byte
	Rows, Sum uint64
}

// Sums are those of the tables that have rows, in order. They leave out table 0, as the digest does.
type Sums []TableSum

// add takes rows in any order, since replicas differ in which of them lie on the shelf.
func (all *Sums) add(key, value []byte) {
	at, found := slices.BinarySearchFunc(*all, key[0], func(t TableSum, table byte) int { return cmp.Compare(t.Table, table) })
	if !found {
		*all = slices.Insert(*all, at, TableSum{Table: key[0]})
	}
	var pair [16]byte
	binary.BigEndian.PutUint64(pair[:], xxhash.Sum64(key))
	binary.BigEndian.PutUint64(pair[8:], xxhash.Sum64(value))
	t := &(*all)[at]
	t.Rows, t.Sum = t.Rows+1, t.Sum+xxhash.Sum64(pair[:])
}

// Sums reads every row on the loop, which suits only a small store.
func (s *Store) Sums() (all Sums) {
	for key, value := range s.Scan(tableStart(localTable+1), tableStart(ownTable)) {
		all.add(key, value)
	}
	return all
}

// Sums reads every row, unless ctx ends first. It reads the shelf file by file, and asks only the locators which of those rows are alive.
func (s *Survey) Sums(ctx context.Context) (all Sums, _ error) {
	var shelved []uint64
	passing := &Survey{disk: s.disk, passShelved: func(l *locator) { shelved = append(shelved, placeOf(l.segment, l.last)) }}
	rows := 0
	for row, err := range passing.Rows(tableStart(localTable+1), tableStart(ownTable)) {
		if rows++; rows%tourRows == 0 {
			err = cmp.Or(err, ctx.Err())
		}
		if err != nil {
			return nil, err
		}
		all.add(row.Key, row.Value)
	}
	slices.Sort(shelved)
	return all, s.addShelved(ctx, &all, shelved)
}

func placeOf(segment uint64, key []byte) uint64 { return fold(segment, len(key), key) }

// addShelved takes the places of the rows in order.
func (s *Survey) addShelved(ctx context.Context, all *Sums, places []uint64) error {
	span, missing := shelfSpan(), len(places)
	it, err := s.disk.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for more := it.First(); more && err == nil; more = it.Next() {
		segment, key := splitShelfKey(it.Key())
		if _, alive := slices.BinarySearch(places, placeOf(segment, key)); alive {
			value, unread := it.ValueAndErr()
			all.add(key, value)
			missing, err = missing-1, cmp.Or(unread, ctx.Err())
		}
	}
	if err = errors.Join(err, it.Close()); err == nil && missing > 0 {
		return fmt.Errorf("%w: the shelf lacks %d rows", ErrDamaged, missing)
	}
	return err
}
