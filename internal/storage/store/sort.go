package store

import (
	"bytes"
	"math/bits"
	"slices"
)

// fewToSort items are sorted by comparing their keys.
const fewToSort = 8

func sortRows(rows []*row) {
	sorter[*row]{(*row).key, warmKeysAhead, make([]*row, len(rows))}.sort(rows, make([]uint64, len(rows)))
}

// sortByKey sorts plain numbers, each made of a key's first bytes that differ and of its item's place. It then does
// the same within each run of ties. So a key is fetched a few times, and not for every comparison. No two keys may be equal.
func sortByKey[T any](items []T, keyOf func(T) []byte) {
	sorter[T]{keyOf, func([]T, int) {}, make([]T, len(items))}.sort(items, make([]uint64, len(items)))
}

type sorter[T any] struct {
	keyOf func(T) []byte
	// warmAhead is called for each item of a loop, to fetch the key that is rowsAhead.
	warmAhead func(items []T, at int)
	unsorted  []T
}

func (s sorter[T]) sort(items []T, marks []uint64) {
	if len(items) <= fewToSort {
		s.compareKeys(items)
		return
	}
	prefix := s.keyOf(items[0])
	for i, item := range items {
		s.warmAhead(items, i)
		if key := s.keyOf(item); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:sharedBytes(prefix, key)]
		}
	}
	place := uint64(1)<<bits.Len(uint(len(items))) - 1
	for i, item := range items {
		s.warmAhead(items, i)
		marks[i] = markOf(s.keyOf(item)[len(prefix):])&^place | uint64(i)
	}
	slices.Sort(marks)
	if marks[0]|place == marks[len(marks)-1]|place { // They differ only in how many zeros follow the prefix.
		s.compareKeys(items)
		return
	}
	copy(s.unsorted, items)
	for i, mark := range marks {
		items[i] = s.unsorted[mark&place]
	}
	for from, end := 0, 1; from < len(items); from, end = end, end+1 {
		for end < len(items) && marks[end]|place == marks[from]|place {
			end++
		}
		if end-from > 1 {
			for i := max(from, end-rowsAhead); i < end; i++ { // The next items are likely to tie too.
				s.warmAhead(items, i)
			}
			s.sort(items[from:end], marks[from:end])
		}
	}
}

func (s sorter[T]) compareKeys(items []T) {
	slices.SortFunc(items, func(a, b T) int { return bytes.Compare(s.keyOf(a), s.keyOf(b)) })
}
