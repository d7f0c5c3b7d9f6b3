package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"unsafe"
)

// row is one write. Its key and value follow it in the same allocation, which holds no pointers, so
// reading all of it is one wait for memory. They never change while anybody has the row: see spares.
type row struct {
	valueLen uint32
	keyLen   uint16
	kind     kind
	keep     bool // see Store.Keep
	given    bool // Get has returned its value
}

type kind uint8

const (
	inserted kind = iota // and nothing below this layer has the key
	replaced
	deleted
)

const (
	rowHeader = int(unsafe.Sizeof(row{}))
	// rowOverhead is about what a row in a layer takes besides its key and value.
	rowOverhead = 64
)

func (s *spares) newRow(k kind, key, value []byte) *row {
	if len(key) > math.MaxUint16 {
		panic(fmt.Sprintf("store: a key has %d bytes, and the limit is %d", len(key), math.MaxUint16))
	}
	r := s.take(len(key) + len(value))
	*r = row{kind: k, keyLen: uint16(len(key)), valueLen: uint32(len(value))}
	body := r.body()
	copy(body, key)
	copy(body[len(key):], value)
	return r
}

// allocateRow needs a size that is a multiple of eight, which gets memory that is aligned for the header.
func allocateRow(size int) *row { return (*row)(unsafe.Pointer(&make([]byte, size)[0])) }

// body is the key and then the value.
func (r *row) body() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), rowHeader+int(r.keyLen)+int(r.valueLen))[rowHeader:]
}

func (r *row) key() []byte { return r.body()[:r.keyLen:r.keyLen] }

func (r *row) value() []byte {
	if r.valueLen == 0 {
		return nil
	}
	return r.body()[r.keyLen:]
}

func (r *row) exists() bool { return r != nil && r.kind != deleted }

func (r *row) size() int {
	if r == nil {
		return 0
	}
	return int(r.keyLen) + int(r.valueLen) + rowOverhead
}

// sortRows sorts by key. It compares marks, and fetches only the keys that they cannot tell apart.
func sortRows(rows []*row) {
	if len(rows) == 0 {
		return
	}
	prefix := rows[0].key()
	for _, r := range rows {
		if !bytes.HasPrefix(r.key(), prefix) {
			prefix = prefix[:sharedBytes(prefix, r.key())]
		}
	}
	type markedRow struct {
		mark uint64
		*row
	}
	marked := make([]markedRow, len(rows))
	for i, r := range rows {
		marked[i] = markedRow{markOf(r.key()[len(prefix):]), r}
	}
	slices.SortFunc(marked, func(a, b markedRow) int {
		if a.mark != b.mark {
			return cmp.Compare(a.mark, b.mark)
		}
		return bytes.Compare(a.key(), b.key())
	})
	for i, m := range marked {
		rows[i] = m.row
	}
}
