package store

import (
	"fmt"
	"math"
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
	archived bool // see Store.Archive
}

type kind uint8

const (
	inserted kind = iota // and nothing below this layer has the key
	replaced
	deleted
	appended // see Store.Append
)

const (
	rowHeader = int(unsafe.Sizeof(row{}))
	// rowOverhead is about what a row in a layer takes besides its key and value.
	rowOverhead = 64
)

func (s *spares) newRow(k kind, key, value []byte) *row {
	r := s.take(len(key) + len(value))
	r.fill(k, key, value)
	return r
}

// fill needs a row whose memory has room for the body.
func (r *row) fill(k kind, key, value []byte) {
	if len(key) > math.MaxUint16 {
		panic(fmt.Sprintf("store: a key has %d bytes, and the limit is %d", len(key), math.MaxUint16))
	}
	*r = row{kind: k, keyLen: uint16(len(key)), valueLen: uint32(len(value))}
	body := r.body()
	copy(body, key)
	copy(body[len(key):], value)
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

func (r *row) isHistory() bool { return r.archived || r.kind == appended }

func (r *row) size() int {
	if r == nil {
		return 0
	}
	return int(r.keyLen) + int(r.valueLen) + rowOverhead
}
