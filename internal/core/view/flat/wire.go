package flat

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// The decoders read strings, which take a register less than slices. Each function here that reads from an index also gives
// the index behind what it has read. That is 0 if the bytes are malformed or too few.

// longHeader goes on from a field's first two bytes, if its tag and the number or length behind that take more.
// So it always passes over the first byte of a value of fixed size. If it fails, the tag is 0, which no field has.
func longHeader(s string, i uint, first, second uint64) (tag, value uint64, next uint) {
	if i >= uint(len(s)) || first&second >= 0x80 {
		return 0, 0, 0
	}
	tag, value = first, second
	if first >= 0x80 {
		tag, value, i = first-0x80+second<<7, uint64(s[i]), i+1
	}
	if value < 0x80 || tag&1 != 0 {
		return tag, value, i
	}
	for shift := uint(7); i < uint(len(s)) && shift < 63; shift += 7 {
		c := uint64(s[i])
		value, i = value+(c-1)<<(shift&63), i+1 // The 1 takes out the high bit of the byte before.
		if c < 0x80 {
			return tag, value, i
		}
	}
	if i < uint(len(s)) && s[i] == 1 {
		return tag, value, i + 1
	}
	return 0, 0, 0
}

func varint(s string, i uint) (value uint64, next uint) {
	value, n := binary.Uvarint(raw(s[i:]))
	if n <= 0 {
		return 0, 0
	}
	return value, i + uint(n)
}

func fixed32(s string, i uint) (value uint64, next uint) {
	if i+4 > uint(len(s)) {
		return 0, 0
	}
	return uint64(binary.LittleEndian.Uint32(raw(s[i:]))), i + 4
}

func fixed64(s string, i uint) (value uint64, next uint) {
	if i+8 > uint(len(s)) {
		return 0, 0
	}
	return binary.LittleEndian.Uint64(raw(s[i:])), i + 8
}

func double(bits uint64) float64 { return math.Float64frombits(bits) }

func byteAt(s string, i uint) uint64 { return uint64(s[i]) }

func text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// raw undoes text. The result has no room to spare, so an append cannot write into the encoding.
func raw(s string) []byte {
	if s == "" {
		return []byte{}
	}
	return unsafe.Slice(unsafe.StringData(s), len(s))
}
