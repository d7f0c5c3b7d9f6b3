package store

import "bytes"

// handySlots is about how many rows a busy partition uses between two steps of one run.
const handySlots = 2048

// handy remembers where some rows of the active layers were last seen, by the hashes of their keys.
// A row is usually written right after it is read, and read again soon, and then needs no search.
//
// Nothing tells it when a row moves or goes, so find checks what is there now. It is cleared when the layers freeze.
type handy [handySlots]struct {
	hash uint64
	row  *row
}

func (h *handy) find(hash uint64, key []byte) *row {
	if slot := &h[hash%handySlots]; slot.hash == hash && slot.row != nil && slot.row.exists() && bytes.Equal(slot.row.key, key) {
		return slot.row
	}
	return nil
}

func (h *handy) keep(hash uint64, r *row) {
	slot := &h[hash%handySlots]
	slot.hash, slot.row = hash, r
}
