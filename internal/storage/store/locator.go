package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// maxLocatedRows bounds the rows of one locator, and so what is read to delete one of them.
const maxLocatedRows = 256

// locatorMark begins a locator's value. No Protocol Buffer begins with a zero, and the rest keeps other values from matching by chance.
const locatorMark = "\x00\xc5\x6e\x9b"

// A locator is a row of Pebble's that stands for all of a segment's rows from first to last. Its key is last, so that a seek for
// any of them finds it. No other row of Pebble's lies between them.
//
// Its value is locatorMark and the segment's number. For more than one row there follow their count, their sum, how many bytes
// first has in common with last, and the rest of first. For a row of the shelf there follows a zero.
type locator struct {
	segment     uint64
	first, last []byte
	keys        keySet
	shelved     bool
}

// keySet tells whether a flush deletes all of a locator's rows, without a read of the segment.
type keySet struct {
	count uint64
	sum   uint32
}

func (k *keySet) add(key []byte) {
	k.count++
	k.sum += uint32(xxhash.Sum64(key))
}

// locates tells a locator from a row's own value. A flush archives any row that could be taken for one.
func (s shape) locates(value []byte) bool {
	return s != noHistory && bytes.HasPrefix(value, []byte(locatorMark)) && (s.hasSeries() || len(value) <= len(locatorMark)+binary.MaxVarintLen64)
}

func (l *locator) covers(key []byte) bool {
	return bytes.Compare(l.first, key) <= 0 && bytes.Compare(key, l.last) <= 0
}

// extend adds the segment's next row.
func (l *locator) extend(key []byte) {
	if l.keys.count == 0 {
		l.first = append(l.first[:0], key...)
	}
	l.last = append(l.last[:0], key...)
	l.keys.add(key)
}

func (l *locator) appendValue(value []byte) []byte {
	value = binary.AppendUvarint(append(value, locatorMark...), l.segment)
	if l.shelved {
		return append(value, 0)
	}
	if l.keys.count == 1 {
		return value
	}
	shared := sharedBytes(l.first, l.last)
	value = binary.LittleEndian.AppendUint32(binary.AppendUvarint(value, l.keys.count), l.keys.sum)
	return append(binary.AppendUvarint(value, uint64(shared)), l.first[shared:]...)
}

// parse copies what it needs of a row, into the memory that the locator already has.
func (l *locator) parse(key, value []byte) error {
	rest, sound := value[len(locatorMark):], true
	number := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest, sound = rest[max(size, 0):], sound && size > 0
		return n
	}
	l.segment, l.keys = number(), keySet{}
	l.extend(key)
	if l.shelved = len(rest) == 1 && rest[0] == 0; sound && (len(rest) == 0 || l.shelved) {
		return nil
	}
	if l.keys.count = number(); len(rest) > 4 {
		l.keys.sum, rest = binary.LittleEndian.Uint32(rest), rest[4:]
		if shared := number(); sound && l.keys.count > 1 && shared <= uint64(len(key)) {
			l.first = append(l.first[:shared], rest...)
			if bytes.Compare(l.first, key) < 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: the locator of key %x is %x", ErrDamaged, key, value)
}
