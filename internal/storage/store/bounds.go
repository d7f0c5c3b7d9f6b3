package store

import (
	"bytes"
	"slices"
)

// bounds are the keys between the leaves of a sortedRows. Leaf i holds those from bound i-1 up to bound i.
type bounds struct {
	keys   [][]byte
	prefix []byte   // of all the keys
	marks  []uint64 // of what follows the prefix
}

func (b *bounds) leafOf(key []byte) int {
	if len(b.keys) == 0 {
		return 0
	}
	switch bytes.Compare(key[:min(len(key), len(b.prefix))], b.prefix) {
	case -1:
		return 0
	case +1:
		return len(b.keys)
	}
	mark, end := markOf(key[len(b.prefix):]), len(b.marks)
	if b.marks[end-1] > mark { // else the key is in the last leaf, like most, or ties with its bound
		end, _ = slices.BinarySearch(b.marks, mark|slotMask)
	}
	at, found := breakTie(b.marks[:end], mark, key, func(i int) []byte { return b.keys[i] })
	if found {
		return at + 1
	}
	return at
}

// insert adds a copy of a key. The prefix only shrinks, so the marks are seldom made anew.
func (b *bounds) insert(at int, key []byte) {
	key = bytes.Clone(key)
	if len(b.keys) == 0 {
		b.prefix = key
	}
	if shared := sharedBytes(b.prefix, key); shared < len(b.prefix) {
		b.prefix = b.prefix[:shared]
		for i, other := range b.keys {
			b.marks[i] = markOf(other[shared:])
		}
	}
	b.keys = slices.Insert(b.keys, at, key)
	b.marks = slices.Insert(b.marks, at, markOf(key[len(b.prefix):]))
}

func (b *bounds) remove(at int) {
	b.keys = slices.Delete(b.keys, at, at+1)
	b.marks = slices.Delete(b.marks, at, at+1)
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
