package store

import (
	"context"

	"github.com/cespare/xxhash/v2"
)

// TableSum stands for all rows of a table. Unlike the digest, it is made by reading them.
type TableSum struct {
	Table     byte
	Rows, Sum uint64
}

// Sums are those of the tables that have rows, in order. They leave out table 0, as the digest does.
type Sums []TableSum

func (all *Sums) add(key, value []byte) {
	if n := len(*all); n == 0 || (*all)[n-1].Table != key[0] {
		*all = append(*all, TableSum{Table: key[0]})
	}
	t := &(*all)[len(*all)-1]
	t.Rows, t.Sum = t.Rows+1, fold(t.Sum, len(key), key)^xxhash.Sum64(value)
}

// Sums reads every row on the loop, which suits only a small store.
func (s *Store) Sums() (all Sums) {
	for key, value := range s.Scan(tableStart(localTable+1), tableStart(ownTable)) {
		all.add(key, value)
	}
	return all
}

// Sums reads every row, unless ctx ends first.
func (s *Survey) Sums(ctx context.Context) (all Sums, _ error) {
	for row, err := range s.Rows(tableStart(localTable+1), tableStart(ownTable)) {
		if err != nil {
			return nil, err
		}
		if all.add(row.Key, row.Value); all[len(all)-1].Rows%tourRows == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return all, nil
}
