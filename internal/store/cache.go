package store

import (
	"bytes"
	"encoding/binary"
)

const (
	maxCachedRow = 256      // bytes of key and value; larger rows would push out many small, busy ones
	chunkBytes   = 16 << 10 // the most that holding on to one cached value can pin
	bytesPerSlot = 64       // of the cache's budget
	slotsPerSet  = 4

	recordHeader = 4      // the lengths of the key and the value
	absent       = 0xFFFF // in place of a value's length

	positionBits = 48
	positionMask = 1<<positionBits - 1
)

// rowCache remembers the present values of small rows that were read from disk, and which keys were
// absent. Writes keep it up to date, so a busy row is read from disk once, not once after each flush.
//
// It is a log of records in chunks, which hold no pointers for the collector to follow. The oldest
// chunk is dropped, never reused, so values stay valid. A slot holds the top of a key's hash and its
// latest record's position in the log. No two slots of a set have the same top.
type rowCache struct {
	chunks [][]byte // a ring
	slots  []uint64
	end    uint64 // the next record's position
}

func newRowCache(budget int) rowCache {
	return rowCache{chunks: make([][]byte, max(budget/chunkBytes, 2))}
}

func cacheable(key, value []byte) bool { return len(key)+len(value) <= maxCachedRow }

func (c *rowCache) capacity() uint64 { return uint64(len(c.chunks)) * chunkBytes }

func (c *rowCache) set(hash uint64) []uint64 {
	first := hash & positionMask % uint64(len(c.slots)/slotsPerSet) * slotsPerSet
	return c.slots[first : first+slotsPerSet]
}

// find returns the slot that may be the key's, or nil.
func (c *rowCache) find(hash uint64) *uint64 {
	if c.slots == nil {
		return nil
	}
	set := c.set(hash)
	for i, slot := range set {
		if slot != 0 && slot&^positionMask == hash&^positionMask {
			return &set[i]
		}
	}
	return nil
}

func (c *rowCache) get(hash uint64, key []byte) (value []byte, ok, known bool) {
	slot := c.find(hash)
	if slot == nil {
		return nil, false, false
	}
	position := *slot & positionMask
	age := c.end - position
	if age > c.capacity()-chunkBytes {
		return nil, false, false
	}
	record := c.at(position)
	keyEnd, valueLen := recordHeader+int(binary.LittleEndian.Uint16(record)), int(binary.LittleEndian.Uint16(record[2:]))
	if !bytes.Equal(record[recordHeader:keyEnd], key) {
		return nil, false, false
	}
	if ok = valueLen != absent; ok {
		value = record[keyEnd : keyEnd+valueLen : keyEnd+valueLen]
	}
	if age > c.capacity()/2 {
		c.fill(slot, hash, key, value, ok)
	}
	return value, ok, true
}

// add caches a row, in place of the oldest of its set.
func (c *rowCache) add(hash uint64, key, value []byte, ok bool) {
	if !cacheable(key, value) {
		return
	}
	if c.slots == nil {
		c.slots = make([]uint64, c.capacity()/bytesPerSlot)
		c.end = 1 // an empty slot is zero
	}
	slot := c.find(hash)
	if slot == nil {
		set := c.set(hash)
		slot = &set[0]
		for i := range set {
			if set[i]&positionMask < *slot&positionMask {
				slot = &set[i]
			}
		}
	}
	c.fill(slot, hash, key, value, ok)
}

// update follows a write, if the row may be cached.
func (c *rowCache) update(hash uint64, key, value []byte, ok bool) {
	if slot := c.find(hash); slot != nil {
		c.fill(slot, hash, key, value, ok)
	}
}

func (c *rowCache) drop(hash uint64) {
	if slot := c.find(hash); slot != nil {
		*slot = 0
	}
}

func (c *rowCache) fill(slot *uint64, hash uint64, key, value []byte, ok bool) {
	if !cacheable(key, value) {
		*slot = 0
		return
	}
	size := uint64(recordHeader + len(key) + len(value))
	if room := chunkBytes - c.end%chunkBytes; size > room {
		c.end += room
	}
	if chunk := c.chunk(c.end); *chunk == nil || c.end%chunkBytes == 0 {
		*chunk = make([]byte, chunkBytes)
	}
	valueLen := uint16(absent)
	if ok {
		valueLen = uint16(len(value))
	}
	record := c.at(c.end)
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], valueLen)
	copy(record[recordHeader:], key)
	copy(record[recordHeader+len(key):], value)
	*slot = hash&^positionMask | c.end
	c.end += size
}

func (c *rowCache) chunk(position uint64) *[]byte {
	return &c.chunks[position/chunkBytes%uint64(len(c.chunks))]
}

func (c *rowCache) at(position uint64) []byte { return (*c.chunk(position))[position%chunkBytes:] }
