package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	leafRows = 64
	// A mark abbreviates a key to seven bytes, so that most comparisons are of two numbers. In a leaf, its
	// last byte is the slot of the key's row.
	slotMask = 0xFF
)

// sortedRows is rows in the order of their keys: a list of leaves, found by binary search. Two
// levels are enough, because a layer's size is bounded.
//
// It stands in for a general B-tree, which spent most of its time waiting for keys that it had to
// fetch from memory only to compare them. Here a search reads marks, and then only keys
// that the marks cannot tell apart.
//
// Any two neighbours were over half a leaf together when one of them last shrank.
type sortedRows struct {
	bounds bounds
	leaves []*leaf
}

type leaf struct {
	count int
	// shared is how many leading bytes the leaf's bounds have in common, and so all of its keys.
	shared int
	// marks are in the order of their keys. Those from count on name the free slots.
	marks [leafRows]uint64
	slots [leafRows]*row
}

// cursor is a place in a sortedRows, until that changes.
type cursor struct {
	in          *sortedRows
	leaf, index int
}

func (l *leaf) slot(i int) **row { return &l.slots[l.marks[i]&slotMask%leafRows] }

func (l *leaf) row(i int) *row { return *l.slot(i) }

// markOf abbreviates a key, from which the bytes that it shares with all the others have been cut.
func markOf(rest []byte) uint64 {
	if len(rest) >= 8 {
		return binary.BigEndian.Uint64(rest) &^ slotMask
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint64(padded[:])
}

func (l *leaf) mark(key []byte) uint64 { return markOf(key[l.shared:]) }

// find returns the key's row, or else nil and the place where it would go.
func (s *sortedRows) find(key []byte) (cursor, *row) {
	if len(s.leaves) == 0 {
		return cursor{in: s}, nil
	}
	at := s.bounds.leafOf(key)
	l := s.leaves[at]
	// A walk beats a binary search here, since the processor fetches all of the marks at once.
	mark, end := l.mark(key), l.count
	for end > 0 && l.marks[end-1] > mark|slotMask {
		end--
	}
	i, found := breakTie(l.marks[:end], mark, key, func(i int) []byte { return l.row(i).key() })
	if !found {
		return cursor{s, at, i}, nil
	}
	return cursor{s, at, i}, l.row(i)
}

// breakTie finds a key's place among marks, of which none is above its own. It tries the last one
// first, since keys that are much alike tend to arrive in order.
func breakTie(marks []uint64, mark uint64, key []byte, keyAt func(int) []byte) (at int, found bool) {
	low, high := 0, len(marks)
	if high == 0 || marks[high-1] < mark {
		return high, false
	}
	for i := high - 1; low < high; i = (low + high) / 2 {
		order := 1
		if marks[i] >= mark {
			order = bytes.Compare(key, keyAt(i))
		}
		switch {
		case order == 0:
			return i, true
		case order < 0:
			high = i
		default:
			low = i + 1
		}
	}
	return low, false
}

// put adds a row, in place of any with its key.
func (s *sortedRows) put(r *row) {
	if len(s.leaves) == 0 {
		s.leaves = []*leaf{newLeaf()}
	}
	at, old := s.find(r.key())
	if old == nil {
		if s.leaves[at.leaf].count == leafRows {
			s.split(at)
			at, _ = s.find(r.key())
		}
		s.leaves[at.leaf].open(at.index, r.key())
	}
	*s.leaves[at.leaf].slot(at.index) = r
}

// remove takes out a key's row, if it is there.
func (s *sortedRows) remove(key []byte) {
	at, r := s.find(key)
	if r == nil {
		return
	}
	l := s.leaves[at.leaf]
	*l.slot(at.index) = nil
	freed := l.marks[at.index]
	copy(l.marks[at.index:], l.marks[at.index+1:l.count])
	l.count--
	l.marks[l.count] = freed
	for _, left := range [...]int{at.leaf, at.leaf - 1} {
		if left >= 0 && left+1 < len(s.leaves) && s.leaves[left].count+s.leaves[left+1].count <= leafRows/2 {
			s.join(left)
		}
	}
}

func newLeaf() *leaf {
	l := new(leaf)
	for slot := range l.marks {
		l.marks[slot] = uint64(slot)
	}
	return l
}

// open makes room for a key at index i.
func (l *leaf) open(i int, key []byte) {
	slot := l.marks[l.count] & slotMask
	copy(l.marks[i+1:], l.marks[i:l.count])
	l.marks[i] = l.mark(key) | slot
	l.count++
}

// split halves a full leaf, unless rows are arriving in order, and would leave every leaf half empty.
func (s *sortedRows) split(at cursor) {
	left, right, kept := s.leaves[at.leaf], newLeaf(), leafRows/2
	if at.index == leafRows && at.leaf == len(s.leaves)-1 {
		kept = leafRows - 1
	}
	s.bounds.insert(at.leaf, left.row(kept).key())
	s.leaves = slices.Insert(s.leaves, at.leaf+1, right)
	left.moveTo(right, kept)
	s.remakeMarks(at.leaf)
	s.remakeMarks(at.leaf + 1)
}

// join moves the next leaf's rows into this one.
func (s *sortedRows) join(left int) {
	s.leaves[left+1].moveTo(s.leaves[left], 0)
	s.bounds.remove(left)
	s.leaves = slices.Delete(s.leaves, left+1, left+2)
	s.remakeMarks(left)
}

// moveTo appends the rows from an index on to another leaf, whose marks must then be made anew.
func (l *leaf) moveTo(other *leaf, from int) {
	for i := from; i < l.count; i++ {
		*other.slot(other.count), *l.slot(i) = l.row(i), nil
		other.count++
	}
	l.count = from
}

// remakeMarks makes a leaf's marks for its present bounds.
func (s *sortedRows) remakeMarks(at int) {
	l := s.leaves[at]
	l.shared = 0
	if at > 0 && at < len(s.bounds.keys) {
		l.shared = sharedBytes(s.bounds.keys[at-1], s.bounds.keys[at])
	}
	for i := range l.count {
		l.marks[i] = l.mark(l.row(i).key()) | l.marks[i]&slotMask
	}
}

// row moves on to the first row at or after the cursor, and returns it, or nil at the end.
func (at *cursor) row() *row {
	for ; at.leaf < len(at.in.leaves); at.leaf, at.index = at.leaf+1, 0 {
		if l := at.in.leaves[at.leaf]; at.index < l.count {
			return l.row(at.index)
		}
	}
	return nil
}

// previous returns the last row before the cursor. There must be one.
func (at cursor) previous() *row {
	for at.index == 0 {
		at.leaf--
		at.index = at.in.leaves[at.leaf].count
	}
	return at.in.leaves[at.leaf].row(at.index - 1)
}
