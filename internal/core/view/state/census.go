package state

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"keelson.dev/keelson/api"
)

// Tally is what has happened to runs in one entry. It is for operators, and is not stored.
type Tally struct {
	Steps, Started uint32
	Ended          [api.RunStatus_RUN_STATUS_TERMINATED + 1]uint32
	// Undelivered counts, by their reasons, the messages that have become dead letters.
	Undelivered [api.Undelivered_REASON_COMPENSATION_FAILED + 1]uint32
}

// Subject is a workflow or a queue, as the census knows it.
type Subject struct {
	// Table has the rows that are counted.
	Table           Table
	Namespace, Name string
}

// Columns is a set of a census row's columns, with a bit for each. Their meaning is up to the view.
type Columns uint8

// Counts are the columns of a census row.
type Counts [8]int64

// census has a row for each subject with anything to count, so that an operator can be told what a
// partition holds without a look at the rows themselves. Every step moves a run from one column
// to another, and most move it back. So moves are only noted, and an entry ends by writing their sums.
type census struct {
	moves []move
	// sums are in the order of their subjects' first moves, and index finds those beyond the first fewSums.
	sums  []sum
	index map[Subject]int
}

// fewSums are quicker to search one by one, and most entries have no more.
const fewSums = 4

type move struct {
	Subject
	from, to Columns
}

type sum struct {
	Subject
	Counts
}

// Count notes that a row of a table has left some columns and entered others. The name must stay as it is until the entry ends.
func (tx *Tx) Count(table Table, name string, from, to Columns) {
	if from != to {
		tx.census.moves = append(tx.census.moves, move{Subject{table, tx.Namespace, name}, from, to})
	}
}

func (tx *Tx) writeCensus() {
	c := &tx.census
	for i := range c.moves {
		m := &c.moves[i]
		s := c.sumOf(&m.Subject)
		s.add(m.from, -1)
		s.add(m.to, +1)
	}
	for i := range c.sums {
		if s := &c.sums[i]; s.Counts != (Counts{}) {
			tx.addCounts(s)
		}
	}
	clear(c.moves)
	clear(c.sums)
	c.moves, c.sums, c.index = c.moves[:0], c.sums[:0], nil
}

func (c *Counts) add(columns Columns, n int64) {
	for ; columns != 0; columns &= columns - 1 {
		c[bits.TrailingZeros8(uint8(columns))] += n
	}
}

// Sum adds up some columns.
func (c *Counts) Sum(columns Columns) (sum int64) {
	for ; columns != 0; columns &= columns - 1 {
		sum += c[bits.TrailingZeros8(uint8(columns))]
	}
	return sum
}

func (c *census) sumOf(subject *Subject) *sum {
	for i := range min(len(c.sums), fewSums) {
		if s := &c.sums[i]; s.Subject == *subject {
			return s
		}
	}
	i, ok := c.index[*subject]
	if ok {
		return &c.sums[i]
	}
	i, c.sums = len(c.sums), append(c.sums, sum{Subject: *subject})
	if i == fewSums {
		c.index = map[Subject]int{}
	}
	if i >= fewSums {
		c.index[*subject] = i
	}
	return &c.sums[i]
}

// censusRow is Counts as an object.
type censusRow Counts

func censusKey(table Key, id ID) Key {
	return table.Name(id.Namespace).Uint(id.Number).Name(id.Name).In(WholePartition)
}

var censusRows = NewKind(Census, censusKey, func(now, _ *censusRow) (sum Sum) {
	for _, n := range now {
		sum = sum.Of(uint64(n))
	}
	return sum
})

func (r *censusRow) SizeVT() int { return len(r) * binary.MaxVarintLen64 }

func (r *censusRow) MarshalToSizedBufferVT(data []byte) (int, error) {
	value := data[:0]
	for _, n := range r {
		value = binary.AppendVarint(value, n)
	}
	return len(value), nil
}

func (r *censusRow) UnmarshalVTUnsafe(value []byte) error {
	*r = censusRow(decodeCounts(value))
	return nil
}

func (tx *Tx) addCounts(s *sum) {
	tx.Enter(s.Namespace)
	row := censusRows.Get(tx, ID{Namespace: s.Namespace, Number: uint64(s.Table), Name: s.Name})
	row.Edit()
	for i, n := range s.Counts {
		row.Value[i] += n
	}
	if row.Value == (censusRow{}) {
		row.Delete()
	} else {
		row.Save()
	}
}

func decodeCounts(value []byte) (counts Counts) {
	for i := range counts {
		n, size := binary.Varint(value)
		counts[i], value = n, value[size:]
	}
	return counts
}

// Counted yields the namespace's subjects of a table for a query's page, as Key.Named bounds them. Unlike
// Browse, it lets its caller Scan, and it accounts for the page's room.
func (tx *Tx) Counted(table Table, prefix, after string) iter.Seq2[string, Counts] {
	return func(yield func(string, Counts) bool) {
		for {
			var name string
			var counts Counts
			for key, value := range tx.Browse(tx.Key(Census).Uint(uint64(table)).Named(prefix, after)) {
				parts := key.Parts()
				parts.Uint()
				name, counts = parts.Name(), decodeCounts(value)
				break
			}
			after = name
			if name == "" || !tx.Room.Consider(true, len(name)) || !yield(name, counts) {
				return
			}
		}
	}
}

// FewCounted visits the namespace's subjects of a table, and reports whether those were all. It gives up as ScanFew does.
func (tx *Tx) FewCounted(table Table, limit int, visit func(name string, counts Counts)) (all bool) {
	return tx.ScanFew(Census, limit, func(key Key, value []byte) {
		if parts := key.Parts(); Table(parts.Uint()) == table {
			visit(parts.Name(), decodeCounts(value))
		}
	})
}

// NextCounted reads the first census row from a key on, or the very first for nil, and gives the key to go on
// from, which is nil at the end. Its work is bounded, so it may find no row and yet not be at the end.
func (tx *Tx) NextCounted(from Key) (subject Subject, counts Counts, next Key) {
	if from == nil {
		from = Key{byte(Census)}
	}
	if !tx.store.SortSome(from, unseenRows) {
		return subject, counts, from
	}
	reached := tx.store.ScanSome(from, Key{byte(Census + 1)}, unseenRows, func(key, value []byte) bool {
		parts := Key(key).Parts()
		subject = Subject{Table: Table(parts.Uint()), Namespace: Key(key).Namespace(), Name: parts.Name()}
		counts = decodeCounts(value)
		next = Key(key).End()
		return false
	})
	if reached != nil {
		next = reached
	}
	return subject, counts, next
}
