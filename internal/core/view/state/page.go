package state

import (
	"bytes"
	"iter"
	"slices"

	"keelson.dev/keelson/api"
)

// Slots is a range of slots that a query covers.
type Slots struct{ From, End uint32 }

// Has tells whether a slot is in the range.
func (s Slots) Has(slot uint32) bool { return s.From <= slot && slot < s.End }

// Page bounds one answer by its items, by its bytes, and by the rows that were passed over and the work that was done to find
// them. It always has room for a first item.
//
// A query's page may be filled in several time slices. To a view, the end of one is like that of the page.
type Page struct {
	// Turn is kept from one time slice to the next, for a view that browses several ranges in turn.
	Turn int

	limit, items, bytes, skipped int
	full                         bool

	// late tells whether the present time slice is over. If unbroken is set, that counts only until it begins to read.
	late             func() bool
	unbroken, paused bool
	considered       int
	// gaveWay counts down the time slices in which it will not do that again.
	gaveWay int
	// scannedTo is how far earlier time slices have come through deleted rows.
	scannedTo Key
	meter     *meter
}

const (
	// maxSkipped keeps a query that filters from going long without an answer.
	maxSkipped = 8192
	// itemBytes is more than what an item's numbers and framing add to its names and data.
	itemBytes = 96
	// minRowsPerSlice makes every time slice worth its seek.
	minRowsPerSlice = 8
	// unseenRows is how many rows the store may sort or step over between two looks at the time.
	unseenRows = 256
)

// NewPage has room for up to limit items.
func NewPage(limit int) Page { return Page{limit: limit} }

// Page is what is left of the present query's answer.
func (tx *Tx) Page(limit uint32) *Page {
	tx.Room.limit, tx.Room.meter = api.PageLimit(limit), &tx.meter
	return &tx.Room
}

// BeginSlice begins a time slice, which ends once it is late.
func (p *Page) BeginSlice(late func() bool, unbroken bool) {
	p.late, p.unbroken, p.paused, p.considered = late, unbroken, false, 0
	p.gaveWay = max(p.gaveWay-1, 0)
}

// GiveWay ends the time slice at once, unless there are none, or the one before has ended so and this one has read nothing.
func (p *Page) GiveWay() bool {
	if p.late != nil && (p.gaveWay == 0 || p.considered > 0) {
		p.paused, p.gaveWay = true, 2
	}
	return p.paused
}

func (p *Page) pause() bool {
	p.paused = p.late != nil && p.late()
	return p.paused
}

// Paused tells whether the time slice has ended before the page.
func (p *Page) Paused() bool { return p.paused }

// Cut tells whether the answer ends before the rows that were asked for do.
func (p *Page) Cut() bool { return p.full || p.paused }

// Fits makes room for an item of about this size, if there is any.
func (p *Page) Fits(size int) bool {
	size += itemBytes
	if p.items == p.limit || p.items > 0 && p.bytes+size > api.MaxPageBytes {
		return false
	}
	p.items, p.bytes = p.items+1, p.bytes+size
	return true
}

// Free gives back the room of an item that is left out after all.
func (p *Page) Free(size int) { p.items, p.bytes = p.items-1, p.bytes-size-itemBytes }

// Bytes is how much of the page is taken.
func (p *Page) Bytes() int { return p.bytes }

// Charge counts work that takes as long as to pass over so many rows.
func (p *Page) Charge(rows int) { p.skipped += rows }

// Shrink leaves a new page one part in so many of the rows that it may pass over.
func (p *Page) Shrink(parts int) { p.skipped = maxSkipped - maxSkipped/parts }

// Consider accounts for a row that a scan has come to, and makes room for it if it is wanted. False
// means that the answer ends before it.
func (p *Page) Consider(wanted bool, size int) bool {
	p.considered++
	if p.considered > minRowsPerSlice && !p.unbroken && p.pause() {
		return false
	}
	switch {
	case p.considered > 1 && p.meter.item() > PhaseWork:
		p.full = true
	case wanted:
		p.full = !p.Fits(size)
	default:
		p.skipped++
		p.full = p.skipped > maxSkipped
	}
	return !p.Cut()
}

// Browse is Scan for the rows of a query's page, within one table. It may end early, and the page is then cut.
func (tx *Tx) Browse(from, to Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		p, next := &tx.Room, from
		for !tx.store.SortSome(from, unseenRows) {
			if p.pause() {
				return
			}
		}
		if bytes.Compare(p.scannedTo, from) > 0 && bytes.Compare(p.scannedTo, to) <= 0 {
			next = p.scannedTo
		}
		visit := func(key, value []byte) bool {
			tx.meter.countRow(len(key) + len(value))
			return yield(key, value)
		}
		for {
			next = tx.store.ScanSome(next, to, unseenRows, visit)
			if next == nil {
				return
			}
			if !p.unbroken && p.pause() {
				p.scannedTo = next
				return
			}
		}
	}
}

// ScanOwn is Browse for an entry. Rows of the other half of a split are like deleted ones to it, and count for no work.
// So it does not matter when a replica drops them.
func (tx *Tx) ScanOwn(from, to Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		for key, value := range tx.store.ScanNoFurther(from, to) {
			if slot := Key(key).Slot(); slot != WholePartition && !tx.Owns(slot) {
				continue
			}
			if tx.meter.countRow(len(key) + len(value)); !yield(key, value) {
				return
			}
		}
	}
}

// ScanFew visits up to limit of the namespace's rows in a table, and reports whether those were all.
// It gives up sooner than sort many rows, or step over many deleted ones.
func (tx *Tx) ScanFew(table Table, limit int, visit func(key Key, value []byte)) (all bool) {
	from := tx.Key(table)
	if !tx.store.SortSome(from, unseenRows) {
		return false
	}
	gaveUpAt := tx.store.ScanSome(from, from.End(), unseenRows, func(key, value []byte) bool {
		limit--
		if limit >= 0 {
			visit(key, value)
		}
		return limit >= 0
	})
	return gaveUpAt == nil && limit >= 0
}

// Named bounds the keys that go on from k with a name which begins with prefix, and is above after.
func (k Key) Named(prefix, after string) (from, to Key) {
	k = slices.Clip(k)
	from = k.Prefix(prefix)
	to = from.End()
	if after >= prefix {
		from = k.Name(after).End()
	}
	return from, to
}

// End is how a list by name ends, if last is the last name that it has come to.
func (p *Page) End(last string) (more bool, after string) {
	if p.Cut() {
		return true, last
	}
	return false, ""
}
