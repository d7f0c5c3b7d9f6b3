package store

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

const (
	minSlots = 16
	// A table that outgrows busySlots goes straight to the size that is expected of it.
	busySlots = 1024
)

// seed is secret, so that nobody can choose keys that collide. No result depends on it.
var seed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(seed, key) }

// hashedRows finds rows by key, with linear probing. Unlike a Go map it waits for memory only once before
// it has the row, and one search serves both to read a slot and to write it.
type hashedRows struct {
	slots []slot // at most half are in use
	shift uint8  // leaves of a hash the number of its first slot
	count int
	// expected is the count that the layer before it came to.
	expected int
}

type slot struct {
	hash uint64
	row  *row
}

func (h *hashedRows) get(hash uint64, key []byte) *row {
	if h.count == 0 {
		return nil
	}
	return h.slots[h.find(hash, key)].row
}

// find returns the key's slot, or the free one that it would take.
func (h *hashedRows) find(hash uint64, key []byte) int {
	for i := int(hash >> h.shift); ; i = (i + 1) & (len(h.slots) - 1) {
		if s := h.slots[i]; s.row == nil || s.hash == hash && bytes.Equal(s.row.key(), key) {
			return i
		}
	}
}

// reserve is find before a set.
func (h *hashedRows) reserve(hash uint64, key []byte) int {
	if 2*h.count >= len(h.slots) {
		h.grow()
	}
	return h.find(hash, key)
}

func (h *hashedRows) grow() {
	old := h.slots
	size := max(2*len(old), minSlots)
	if size > busySlots {
		size = max(size, 2<<bits.Len(uint(h.expected)))
	}
	h.slots = make([]slot, size)
	h.shift = uint8(bits.LeadingZeros64(uint64(len(h.slots) - 1)))
	for _, s := range old {
		if s.row == nil {
			continue
		}
		i := int(s.hash >> h.shift)
		for h.slots[i].row != nil {
			i = (i + 1) & (len(h.slots) - 1)
		}
		h.slots[i] = s
	}
}

// set fills a slot, or with nil frees it.
func (h *hashedRows) set(i int, hash uint64, r *row) {
	switch was := h.slots[i].row; {
	case r != nil:
		h.slots[i] = slot{hash, r}
		if was == nil {
			h.count++
		}
	case was != nil:
		h.free(i)
	}
}

// free moves later rows back into the hole, so that no search stops short of them.
func (h *hashedRows) free(hole int) {
	mask := len(h.slots) - 1
	for i := (hole + 1) & mask; h.slots[i].row != nil; i = (i + 1) & mask {
		if first := int(h.slots[i].hash >> h.shift); (i-first)&mask >= (i-hole)&mask {
			h.slots[hole], hole = h.slots[i], i
		}
	}
	h.slots[hole] = slot{}
	h.count--
}

func (h *hashedRows) unordered() []*row {
	rows := make([]*row, 0, h.count)
	for _, s := range h.slots {
		if s.row != nil {
			rows = append(rows, s.row)
		}
	}
	return rows
}
