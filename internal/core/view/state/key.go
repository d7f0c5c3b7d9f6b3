package state

import (
	"bytes"
	"encoding/binary"
	"unsafe"
)

// Table is the first byte of every key. The values are on disk: never change or reuse one.
type Table byte

// Table 0 is the replica's.
const (
	Meta Table = 1 + iota
	Deadlines
	Chores
	Sessions
	Replies
	IdempotencyKeys
	Outbox
	Inbox
	Census
	LeaseEnds
	Backlogs
	LocalChores
)

// Each view numbers its own tables, from its base.
const (
	KVTables       Table = 0x10
	StreamTables   Table = 0x20
	QueueTables    Table = 0x30
	WorkflowTables Table = 0x40
	LimitTables    Table = 0x50
	// MoreWorkflowTables are for those that do not fit in the first sixteen.
	MoreWorkflowTables Table = 0x60
	SearchTables       Table = 0x70
	RoomTables         Table = 0x7c
)

// WholePartition stands in for the slot in rows that belong to no one slot, such as counts.
const WholePartition = 0xFFFF

// Key is a table, a namespace, some parts, and last a slot. Keys sort by their parts.
//
// The slot comes last so that a scan runs in name or time order across slots, and so that keys
// which are written in order stay in order on disk.
//
// Its methods append, so a key that is extended twice must be cloned first.
type Key []byte

// Name adds a string without zero bytes.
func (k Key) Name(name string) Key { return append(append(k, name...), 0) }

// Prefix adds the beginning of a name, to bound a scan.
func (k Key) Prefix(prefix string) Key { return append(k, prefix...) }

// Uint adds a number.
func (k Key) Uint(n uint64) Key { return binary.BigEndian.AppendUint64(k, n) }

// Bytes adds bytes whose length is fixed, or that are the last part.
func (k Key) Bytes(b ...byte) Key { return append(k, b...) }

// In ends a key with its slot.
func (k Key) In(slot uint32) Key { return binary.BigEndian.AppendUint16(k, uint16(slot)) }

// End is the least key above all that begin with k. It does not share k's bytes.
func (k Key) End() Key {
	n := len(k)
	for k[n-1] == 0xFF {
		n--
	}
	end := bytes.Clone(k[:n])
	end[n-1]++
	return end
}

// Table is the table of a key.
func (k Key) Table() Table { return Table(k[0]) }

// Slot is the slot of a whole key.
func (k Key) Slot() uint32 { return uint32(binary.BigEndian.Uint16(k[len(k)-2:])) }

// Namespace is the namespace of a key that Tx.Key began.
func (k Key) Namespace() string { return string(k[1:bytes.IndexByte(k, 0)]) }

// Parts reads back what was added to a whole key between Tx.Key and In.
func (k Key) Parts() Parts { return Parts(k[bytes.IndexByte(k, 0)+1 : len(k)-2]) }

// Text is a string that shares some bytes, and so is valid only as long as they are.
func Text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Parts is the unread rest of a key.
type Parts []byte

// Name takes what Key.Name added.
func (p *Parts) Name() string {
	name, rest, _ := bytes.Cut(*p, []byte{0})
	*p = rest
	return string(name)
}

// Uint takes what Key.Uint added.
func (p *Parts) Uint() uint64 {
	n := binary.BigEndian.Uint64(*p)
	*p = (*p)[8:]
	return n
}
