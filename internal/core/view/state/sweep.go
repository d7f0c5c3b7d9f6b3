package state

import (
	"bytes"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/storage/store"
)

// parting is how a table loses its foreign rows after a split.
type parting uint8

const (
	// swept rows are deleted on the loop, a few in each entry.
	swept parting = iota
	dropped
	recounted
	expiring
)

var partings [endOfViews]parting

func setParting(how parting, tables ...Table) []Table {
	for _, table := range tables {
		partings[table] = how
	}
	return tables
}

// Dropped declares tables whose foreign rows all go in the first entry after a split, at no cost to the loop. No row may count
// them, and each of their series must lie in one slot. Until the store has purged them, a scan steps over them as over deleted rows.
func Dropped(tables ...Table) []Table { return setParting(dropped, tables...) }

var firstFormats [endOfViews]uint32

// DroppedSince is Dropped for a table that older formats lack. Even to drop no rows changes the digest.
func DroppedSince(format uint32, table Table) []Table {
	firstFormats[table] = format
	return Dropped(table)
}

// Expiring declares tables whose chores soon delete every row, foreign or not.
func Expiring(tables ...Table) []Table { return setParting(expiring, tables...) }

var _ = Dropped(Deadlines, Chores, IdempotencyKeys)

const (
	// An entry's share of a sweep ends after it has looked at this many rows or bytes.
	sweepRows  = 512
	sweepBytes = 1 << 20
	// Clients wait for an entry with commands, so its share is this many times smaller.
	sweepRestraint = 4
	// sweepSteps bounds the deleted rows that a share steps over.
	sweepSteps = 4096
	// SweepEveryMs spaces the entries that are made only for a sweep. A busy leader's come sooner.
	SweepEveryMs = 5
)

// A sweep begins with the queues, whose counts include foreign jobs until it has passed, and wraps around.
const (
	firstSwept = QueueTables
	endOfViews = Table(0xFF)
)

// SweepIsDue tells whether an entry would take the sweep further.
func (tx *Tx) SweepIsDue() bool { return len(tx.head.SweepFrom) > 0 }

// beginSweep waits for the entry after the split, since only that tells a half which it is.
func (tx *Tx) beginSweep() {
	tx.head.SweepBegun = true
	tx.shed(dropped, tx.ownSlots())
	if len(tx.head.Recount.GetFrom()) == 0 { // One that has changed some counts must end first.
		tx.beginRecount()
	}
}

func (tx *Tx) shed(how parting, keep Slots) {
	for table, its := range partings {
		if its == how && tx.HasFormat(firstFormats[table]) {
			tx.store.Shed(byte(table), keep.inStore())
		}
	}
}

func (s Slots) inStore() store.Slots { return store.Slots{From: uint16(s.From), End: uint16(s.End)} }

// sweptAfter is the start of the next table that needs a sweep, or nil at the end.
func sweptAfter(table Table) Key {
	for {
		if table++; table == endOfViews {
			table = Meta
		}
		if table == firstSwept {
			return nil
		}
		if partings[table] == swept {
			return Key{byte(table)}
		}
	}
}

// Sweep deletes the next foreign rows, up to where a Scout has come. Before each goes, uncount takes it out of any row that counts it.
func (tx *Tx) Sweep(to Key, hasCommands bool, uncount func(tx *Tx, row Key)) {
	if !tx.SweepIsDue() {
		return
	}
	work, _ := tx.EntryWork()
	share := sweepShare{rows: sweepRows, bytes: sweepBytes, extraWork: min(work, MaxItemWork/2)}
	if hasCommands {
		share.rows, share.bytes = max(sweepRows/sweepRestraint, 1), sweepBytes/sweepRestraint
	}
	tx.Enter("")
	if !tx.head.SweepBegun {
		tx.beginSweep()
	}
	next := eachSwept(tx.head.SweepFrom, to, func(from, to Key) Key { return share.search(tx, from, to) })
	for _, row := range share.doomed {
		tx.Enter("")
		uncount(tx, row)
		tx.Delete(row)
	}
	tx.head.SweepFrom, tx.head.SweepBegun = bytes.Clone(next), next != nil
}

// WantSwept has what Sweep will read fetched.
func (tx *Tx) WantSwept(to Key) {
	if tx.SweepIsDue() {
		eachSwept(tx.head.SweepFrom, to, func(from, to Key) Key {
			tx.store.WantRange(from, to, sweepSteps)
			return nil
		})
	}
}

// SweepEnd follows every key in a sweep's order.
var SweepEnd = Key{byte(endOfViews)}

// sweptBefore is that order, in which an empty key is the first.
func sweptBefore(a, b Key) bool {
	switch {
	case len(b) == 0 || b.Table() == endOfViews:
		return len(b) > 0
	case a.Table() == b.Table():
		return bytes.Compare(a, b) < 0
	}
	return a.Table()-firstSwept < b.Table()-firstSwept
}

// eachSwept gives pass each table's part of a stretch, until that stops at a key. It returns where to go on, or nil at the sweep's end.
func eachSwept(from, to Key, pass func(from, to Key) (stopped Key)) Key {
	for ; from != nil && sweptBefore(from, to); from = sweptAfter(from.Table()) {
		if partings[from.Table()] != swept { // Format 5 swept them all, and may have stopped in any.
			continue
		}
		end := from[:1].End()
		if from.Table() == to.Table() {
			end = to
		}
		if stopped := pass(from, end); stopped != nil {
			return stopped
		} else if from.Table() == to.Table() {
			return to
		}
	}
	return from
}

// Scout is a leader's look at the next stretch of a sweep. A table may have millions of deleted rows, and replicas differ in those.
type Scout struct {
	files    *store.Scout
	from, to Key
}

// Scout gives the one that the sweep needs, which may be the last that it gave, or nil.
func (tx *Tx) Scout(last *Scout) *Scout {
	from := Key(tx.head.SweepFrom)
	switch {
	case !tx.SweepIsDue():
		return nil
	case last != nil && !sweptBefore(from, last.from) && sweptBefore(from, last.to):
		return last
	}
	// It may go further than a share, which is then free to overtake a writer.
	return &Scout{files: tx.store.Scout(4*sweepBytes, sweepSteps), from: bytes.Clone(from)}
}

// Run is called off the loop.
func (s *Scout) Run() {
	if s.to = eachSwept(s.from, SweepEnd, func(from, _ Key) Key { return s.files.Pass(from) }); s.to == nil {
		s.to = SweepEnd
	}
}

// Reached is nil until it has run.
func (s *Scout) Reached() Key { return s.to }

// sweepShare is what an entry may still look at, and the foreign rows that it has found.
//
// Entries can add rows in front of the sweep, as at the end of a queue, and faster than its share would take it. So it
// goes on beyond that share while it meets no foreign row, for as much work as the entry has done.
type sweepShare struct {
	rows, bytes, extraWork int
	doomed                 []Key
}

// search gives the key at which the share was spent, or nil at the end of the range.
func (s *sweepShare) search(tx *Tx, from, to Key) (next Key) {
	for key, value := range tx.store.ScanNoFurther(from, to) {
		if s.rows <= 0 || s.bytes <= 0 {
			if s.extraWork <= 0 || tx.foreign(key) {
				return bytes.Clone(key)
			}
			s.extraWork -= api.RowWorkBytes + len(key) + len(value)
		}
		s.rows, s.bytes = s.rows-1, s.bytes-len(value)
		tx.meter.countRow(len(key) + len(value))
		if tx.foreign(key) {
			s.doomed = append(s.doomed, bytes.Clone(key))
		}
	}
	return nil
}
