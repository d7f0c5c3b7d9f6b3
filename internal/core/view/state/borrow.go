package state

import (
	"unsafe"

	"keelson.dev/keelson/internal/core/view/flat"
)

const (
	// releaseWork is how much work may lie between two releases of the pools. So it bounds the rows and entries that old values keep in memory.
	releaseWork = 8 << 20
	arenaBytes  = 64 << 10
	maxScratch  = arenaBytes / 4
)

// Scratch gives an empty slice with room for size bytes, which is valid until the next Enter.
func (tx *Tx) Scratch(size int) []byte {
	if size > maxScratch {
		return make([]byte, 0, size)
	}
	n := len(tx.arena)
	if n+size > cap(tx.arena) {
		tx.arena, n = make([]byte, 0, arenaBytes), 0
	}
	tx.arena = tx.arena[:n+size]
	return tx.arena[n : n : n+size]
}

// Message is a generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode encodes into Scratch, for bytes that are only hashed, or copied into a row.
func (tx *Tx) Encode(m Message) []byte {
	size := m.SizeVT()
	data := tx.Scratch(size)[:size]
	if _, err := m.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// encodeForCopy is Encode for bytes that are copied at once, so that the next ones can take their place.
func (tx *Tx) encodeForCopy(m Message) []byte {
	data := tx.Encode(m)
	if len(data) <= maxScratch {
		tx.arena = tx.arena[:len(tx.arena)-len(data)]
	}
	return data
}

// Borrow gives a zero value that is valid until the next Enter. It is for the structs that
// every command needs for a moment: fresh memory is never in the processor's cache, and this is.
func Borrow[T any](tx *Tx) *T {
	for i := placeOfType[T](); ; i++ {
		if pool, ok := tx.lenders[i].(*flat.Pool[T]); ok {
			return pool.Take(tx.round)
		}
		if tx.lenders[i] == nil {
			tx.lenders[i] = new(flat.Pool[T])
			i--
		}
	}
}

// Lend is Borrow for a copy of a small value, such as the wrapper of a oneof.
func Lend[T any](tx *Tx, value T) *T {
	lent := Borrow[T](tx)
	*lent = value
	return lent
}

// lenders is a hash table of pools, with far more places than there are types to borrow.
type lenders [256]any

// placeOfType hashes the first word of an interface, which names its type. No result depends on it.
func placeOfType[T any]() uint8 {
	const odd = 0x9E3779B97F4A7C15
	var typed any = (*T)(nil)
	return uint8(uint64(*(*uintptr)(unsafe.Pointer(&typed))) * odd >> 56)
}

func (tx *Tx) reclaim() {
	tx.round++
	tx.Decoder.Reset()
	tx.arena = tx.arena[:0]
}

// Release comes after an entry of some size. Now and then it empties the pools, and says so.
func (tx *Tx) Release(entryBytes int) (released bool) {
	if tx.releasedAt -= entryBytes; tx.meter.total-tx.releasedAt < releaseWork {
		return false
	}
	tx.releasedAt, tx.lenders = tx.meter.total, lenders{}
	tx.Decoder.Release()
	return true
}
