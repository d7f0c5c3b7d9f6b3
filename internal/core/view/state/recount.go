package state

import (
	"bytes"
	"maps"
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// Some rows are too many to sweep, and yet are counted in rows of the WholePartition. Nothing changes them once they are
// foreign. So a leader reads them off its loop, adds up what they count for, and logs the sums. They are dropped with the last sum.

const (
	deductionsPerEntry = 256
	// maxSums bounds a recount's memory. If there are more, it keeps the lower half, and another reads the rows again for the rest.
	maxSums = 1 << 19
)

// Counter tells a Recount what a row counts for. It runs off the loop, so it has only the row, which it must not keep.
// An archived row must count for nothing, since it may not be read.
type Counter func(r *Recount, key Key, value []byte)

var counters [endOfViews]func() Counter

// Recounted declares a table whose rows are counted, and that is otherwise like a Dropped one. Each Recount gets its own Counter.
func Recounted(table Table, newCounter func() Counter) []Table {
	counters[table] = newCounter
	return setParting(recounted, table)
}

// Recounting tells whether counts may include the foreign rows of Recounted tables.
func (tx *Tx) Recounting() bool { return tx.head.Recount != nil }

func (tx *Tx) beginRecount() {
	tx.head.Recount = &viewpb.Recount{Slot: tx.config.Slot, SlotEnd: tx.config.SlotEnd}
}

func slotsOf(r *viewpb.Recount) Slots { return Slots{r.GetSlot(), r.GetSlotEnd()} }

// Recount is a leader's sums, by the keys of the rows that count.
type Recount struct {
	kept Slots
	// It has those from one key to below another, which is empty for no end.
	from, to string
	tours    []countedTour
	sums     map[string][]uint64
	room     int
	// sorted is nil until it is complete.
	sorted []string
	key    Key
}

type countedTour struct {
	*store.Tour
	count Counter
}

// Recount gives the one that the state needs, which may be the last that it gave, or nil.
func (tx *Tx) Recount(last *Recount) *Recount {
	if !tx.Recounting() {
		return nil
	}
	kept, from := slotsOf(tx.head.Recount), tx.head.Recount.From
	if last != nil && last.kept == kept && last.covers(from) {
		return last
	}
	r := &Recount{kept: kept, from: string(from), sums: map[string][]uint64{}, room: maxSums}
	for table, newCounter := range counters {
		if newCounter != nil {
			r.tours = append(r.tours, countedTour{tx.store.Tour(byte(table), kept.inStore().Excludes), newCounter()})
		}
	}
	return r
}

func (r *Recount) covers(key Key) bool {
	return r.from <= string(key) && (r.to == "" || string(key) < r.to)
}

// Complete tells whether it needs no further Step.
func (r *Recount) Complete() bool { return r.sorted != nil }

// Step reads the next rows, off the loop. Each is counted within guard, which may recover from a bug.
func (r *Recount) Step(guard func(count func())) {
	visit := func(key, value []byte) { guard(func() { r.tours[0].count(r, key, value) }) }
	if len(r.tours) > 0 && !r.tours[0].Step(visit) {
		r.tours = r.tours[1:]
	}
	if len(r.tours) == 0 {
		r.sorted = r.keys()
	}
}

func (r *Recount) keys() []string {
	keys := slices.AppendSeq(make([]string, 0, len(r.sums)), maps.Keys(r.sums))
	slices.Sort(keys)
	return keys
}

// Add notes that a row adds one to some columns of an object, whose table makes its keys with keyOf.
func (r *Recount) Add(table Table, keyOf func(Key, ID) Key, id ID, columns Columns) {
	if r.key = keyOf(append(r.key[:0], byte(table)), id); !r.covers(r.key) {
		return
	}
	sums := r.sums[string(r.key)]
	for column := 0; columns != 0; column, columns = column+1, columns>>1 {
		if column == len(sums) {
			sums = append(sums, 0)
			r.sums[string(r.key)] = sums
		}
		sums[column] += uint64(columns & 1)
	}
	if len(r.sums) > r.room {
		r.to = r.keys()[r.room/2]
		maps.DeleteFunc(r.sums, func(key string, _ []uint64) bool { return key >= r.to })
	}
}

// Count is Add for the census.
func (r *Recount) Count(s Subject, columns Columns) {
	r.Add(Census, censusKey, ID{Namespace: s.Namespace, Number: uint64(s.Table), Name: s.Name}, columns)
}

// Deductions are the next that an entry should carry, of the complete Recount that the state needs.
func (tx *Tx) Deductions(r *Recount) *viewpb.Deductions {
	from := bytes.Clone(tx.head.Recount.From)
	d := &viewpb.Deductions{Of: &viewpb.Recount{Slot: r.kept.From, SlotEnd: r.kept.End, From: from}, Next: []byte(r.to)}
	first, _ := slices.BinarySearch(r.sorted, string(from))
	for _, key := range r.sorted[first:] {
		if len(d.Counts) == deductionsPerEntry {
			d.Next = []byte(key)
			break
		}
		d.Counts = append(d.Counts, &viewpb.Deduction{Key: []byte(key), Amounts: r.sums[key]})
	}
	return d
}

// Deduct applies an entry's deductions, each by a call of deduct, unless an earlier entry has had them.
func (tx *Tx) Deduct(d *viewpb.Deductions, deduct func(tx *Tx, row Key, amounts []uint64)) {
	at := tx.head.Recount
	if d == nil || at == nil || slotsOf(at) != slotsOf(d.Of) || !bytes.Equal(at.From, d.Of.From) {
		return
	}
	for _, count := range d.Counts {
		tx.Enter(Key(count.Key).Namespace())
		deduct(tx, count.Key, count.Amounts)
	}
	tx.Enter("")
	if at.From = bytes.Clone(d.Next); len(at.From) > 0 {
		return
	}
	tx.shed(recounted, slotsOf(at))
	if tx.head.Recount = nil; slotsOf(at) != tx.ownSlots() { // It has been split again.
		tx.beginRecount()
	}
}

// DeductFromCensus lowers the columns of one of its rows.
func (tx *Tx) DeductFromCensus(row Key, amounts []uint64) {
	parts := row.Parts()
	s := sum{Subject: Subject{Table: Table(parts.Uint()), Namespace: row.Namespace(), Name: parts.Name()}}
	for column, n := range amounts {
		s.Counts[column] = -int64(n)
	}
	tx.addCounts(&s)
}
