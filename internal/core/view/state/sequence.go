package state

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
)

// A sequence stands in for the rows whose keys have one prefix, such as the items of a line. Most such rows are deleted within
// milliseconds, and then never reach the store. This file is what a view uses, sequence_order.go keeps the rows of one sequence,
// and sequence_table.go bounds, undoes and writes back those of a table. journal/design/sequences.md has the reasons.
//
// Each call counts the work that it would on rows, and no result shows what is in memory. Tx.Scan, Tx.Get and queries
// still see all of the rows, but have the table written back first. Within Atomically, only its sequences may write to such a table.

// Place is what follows the prefix in a row's key: as many of the two numbers as its table has, and then the rest.
type Place struct {
	Major, Minor uint64
	// Rest ends with the row's slot. It may be empty in a bound.
	Rest Key
}

var (
	// NoSlot is the Rest of a key that ends with its numbers and WholePartition.
	NoSlot = Key{0xFF, 0xFF}
	// LastPlace lies beyond every row.
	LastPlace = Place{Major: math.MaxUint64, Minor: math.MaxUint64}
)

func (p *Place) before(q *Place) bool {
	if p.Major != q.Major {
		return p.Major < q.Major
	}
	if p.Minor != q.Minor {
		return p.Minor < q.Minor
	}
	return string(p.Rest) < string(q.Rest)
}

func (p *Place) is(q *Place) bool {
	return p.Major == q.Major && p.Minor == q.Minor && bytes.Equal(p.Rest, q.Rest)
}

func (p *Place) clone() Place { return Place{p.Major, p.Minor, bytes.Clone(p.Rest)} }

// set copies q into p's own memory.
func (p *Place) set(q *Place) {
	p.Major, p.Minor, p.Rest = q.Major, q.Minor, append(p.Rest[:0], q.Rest...)
}

// sequenceKinds changes only while packages are initialized.
var sequenceKinds []sequenceKind

type sequenceKind struct {
	table   Table
	numbers int
	keep    bool
}

// Sequenced declares a table of sequences whose places have 0, 1 or 2 numbers. It must initialize a package's variable.
func Sequenced(table Table, numbers int) Table {
	sequenceKinds = append(sequenceKinds, sequenceKind{table: table, numbers: numbers})
	return table
}

// SequencedToKeep is Sequenced for rows that are read one by one, perhaps minutes after they were written: see Tx.Keep.
func SequencedToKeep(table Table, numbers int) Table {
	sequenceKinds = append(sequenceKinds, sequenceKind{table: table, numbers: numbers, keep: true})
	return table
}

// Sequence gives the rows whose keys begin with a prefix, in a table that is Sequenced. No prefix may begin with another.
// It is valid until the next Enter, and so are the places and values that it gives, which must not be changed.
func (tx *Tx) Sequence(prefix Key) *Sequence {
	t := tx.sequences.byTable[prefix[0]]
	if s := t.lastHit; s != nil && bytes.Equal(s.prefix, prefix) {
		return s
	}
	return t.find(prefix)
}

// Insert adds a row that is known not to exist. It copies the place and the value.
func (s *Sequence) Insert(at Place, value []byte) {
	tx := s.table.tx
	s.abbreviate(&at)
	if tx.store.Strict() {
		_, exists := s.get(&at)
		invariant.Assert(!exists, "a row that is inserted does not exist")
	}
	s.noteWrite(&at, value)
	tx.inserted++
	i := s.search(&at)
	if s.hasAt(i, &at) { // That is the caller's bug, which must not fail on only those replicas that have the row in memory.
		i = s.remove(&at)
	}
	s.insert(i, &at, value)
}

// Put is Insert for a row that may exist.
func (s *Sequence) Put(at Place, value []byte) {
	s.abbreviate(&at)
	s.noteWrite(&at, value)
	s.insert(s.remove(&at), &at, value)
}

func (s *Sequence) noteWrite(at *Place, value []byte) {
	checkRowSize(len(value))
	invariant.Assert(s.keyLen+len(at.Rest) <= math.MaxUint16, "the store will take the key") // A write-back could not be undone.
	s.table.tx.meter.countWrite(s.keyLen + len(at.Rest) + len(value))
	s.table.tx.store.NoteSum(s.sumOf(at) + xxhash.Sum64(value))
}

// Delete removes a row, if it exists. It reads nothing.
func (s *Sequence) Delete(at Place) {
	tx := s.table.tx
	s.abbreviate(&at)
	tx.meter.countRow(s.keyLen + len(at.Rest))
	tx.store.NoteSum(s.sumOf(&at))
	s.remove(&at)
}

func (s *Sequence) sumOf(at *Place) uint64 {
	const odd = 0x9E3779B97F4A7C15
	sum := ((s.sum+at.Major)*odd + at.Minor) * odd
	if len(at.Rest) == len(NoSlot) {
		return (sum ^ sum>>32 + uint64(at.Rest.Slot())) * odd
	}
	return (sum ^ sum>>32 + xxhash.Sum64(at.Rest)) * odd
}

// Get reads a row. An empty value is nil.
func (s *Sequence) Get(at Place) (value []byte, ok bool) {
	s.abbreviate(&at)
	value, ok = s.get(&at)
	s.table.tx.meter.countRow(s.keyLen + len(at.Rest) + len(value))
	return value, ok
}

// Load is Get for a row that is decoded into an empty message, as by Tx.Load. What a query loads may be kept.
func (s *Sequence) Load(at Place, row Row) bool {
	value, ok := s.Get(at)
	if !s.table.tx.applying {
		value = bytes.Clone(value)
	}
	if ok {
		Decode(value, row)
	}
	return ok
}

// Save is Put for a message.
func (s *Sequence) Save(at Place, row Message) { s.Put(at, s.table.tx.encodeForCopy(row)) }

// Create is Insert for a message.
func (s *Sequence) Create(at Place, row Message) { s.Insert(at, s.table.tx.encodeForCopy(row)) }

// Scan visits the rows of [from, to) in order. What is not in memory is loaded in batches, and stays for the next scan.
// visit may read and write, also this sequence. Like ScanAcross, it passes over foreign rows, and may give up at one.
func (s *Sequence) Scan(from, to Place, visit func(at Place, value []byte) (more bool)) (gaveUpAt Place, gaveUp bool) {
	tx := s.table.tx
	s.abbreviate(&from)
	s.abbreviate(&to)
	for c := s.seek(&from, &to); c.row != nil; c.next(&to) {
		at, value := c.row.Place, c.row.value()
		size := s.keyLen + len(at.Rest) + len(value)
		tx.meter.countRow(size)
		if !tx.foreign(at.Rest) {
			if !visit(at, value) {
				break
			}
			continue
		}
		tx.meter.passed += api.RowWorkBytes + size
		if tx.GaveUp() {
			return at, true
		}
	}
	return Place{}, false
}

// NoneFrom says that no row lies at a place or beyond it. It only spares reads of the store.
func (s *Sequence) NoneFrom(at Place) {
	s.abbreviate(&at)
	if s.table.tx.store.Strict() {
		s.assertNoneFrom(&at)
	}
	if s.knownTo.is(&LastPlace) && !at.before(&s.knownFrom) {
		return
	}
	if at.before(&s.knownFrom) || s.knownTo.before(&at) {
		s.forgetFrom(&s.knownFrom)
		s.knownFrom.set(&at)
	}
	s.knownTo.set(&LastPlace)
}
