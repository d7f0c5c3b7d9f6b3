package migrate

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// The tables that a migration reads or writes.
const (
	meta            = 0x01
	deadlines       = 0x02
	chores          = 0x03
	sessions        = 0x04
	idempotencyKeys = 0x06
	outbox          = 0x07
	localChores     = 0x0C
	streams         = 0x20
	jobs            = 0x30
	queues          = 0x32
	jobLines        = 0x35
	runs            = 0x40
	children        = 0x43
	schedules       = 0x48
	visits          = 0x49
	runLines        = 0x4C
	gates           = 0x52
	asks            = 0x53
	gateLines       = 0x56
	pastRuns        = 0x62
)

// Each kind of line has three tables in a row.
const (
	heads = iota
	items
	shares
)

const (
	numberBytes = 8
	slotBytes   = 2
)

var (
	// noSlot ends the key of a row that belongs to the whole partition.
	noSlot    = []byte{0xFF, 0xFF}
	headKey   = join(meta, name("head"), noSlot)
	configKey = join(meta, name("config"), noSlot)
)

// key is a table, a namespace, some parts, and a slot.
type key []byte

func join(table byte, parts ...[]byte) key { return append(key{table}, slices.Concat(parts...)...) }

func name(s string) []byte   { return []byte(s + "\x00") }
func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func (k key) table() byte  { return k[0] }
func (k key) slot() []byte { return k[len(k)-slotBytes:] }

func (k key) namespace() string {
	namespace, _ := cutName(k[1:])
	return namespace
}

// split gives the key's first n names, of which the namespace is one, and all that follows them.
func (k key) split(n int) (names, rest []byte) {
	rest = k[1:]
	for range n {
		_, rest = cutName(rest)
	}
	return k[1 : len(k)-len(rest)], rest
}

func cutName(data []byte) (first string, rest []byte) {
	before, rest, _ := bytes.Cut(data, []byte{0})
	return string(before), rest
}
