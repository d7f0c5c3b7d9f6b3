package state

import (
	"bytes"
	"fmt"

	"keelson.dev/keelson/api"
)

// A committed entry is applied by every replica, and again after each restart. So an entry that took too
// much memory or time would stop its partition for good, and every entry has a budget.
//
// The budget is in work, which a Tx counts by itself: each row that is read, written or deleted counts
// for its size and api.RowWorkBytes more. The count depends only on the rows, and not on whether they are
// in memory or on disk. So all replicas run out of budget at the same point. That makes even a read part of the
// format: two builds that count differently would apply different commands of one entry.
//
// An item is what lies between two calls of Enter: a command, a message, a due row or a query. An entry has
// several phases, such as its commands and each of its agendas, and each phase handles items of one kind.
// There are four thresholds, each with its own remedy:
//
//   - Past YieldWork, an item leaves what can wait to a later entry: see ShouldYield.
//   - Past api.MaxWorkBytes, a transaction is refused before its next operation: see CheckBudget.
//   - Past PhaseWork, a phase begins no further item: see PhaseSpent.
//   - Past MaxItemWork, the item has met a bug, and is undone.
const (
	YieldWork = 4 << 20
	PhaseWork = 16 << 20
	// MaxItemWork is well above the most that an item can need. That is a transaction of api.MaxWorkBytes and one more
	// operation, or a search through a very long stream of the largest records.
	MaxItemWork = 192 << 20

	// MaxRowBytes is above what the limits of the API let any row's value grow to.
	MaxRowBytes = 8 << 20
)

// An entry also has a budget of numbers, so that four in flight give out fewer than leastTermLeap. Past manyNumbers each further
// phase gets a few, and past mostNumbers no item begins. That leaves over half of an entry's quarter for its last item.
const (
	manyNumbers = 25_000
	fewNumbers  = 700
	mostNumbers = 30_000
)

// meter counts work. Only differences mean anything, since the queries that one replica answers count too.
type meter struct {
	total int
	// written is the bytes of the rows that were written.
	written int
	// These are the total when the present item, phase and entry began.
	itemFrom, phaseFrom, entryFrom int
	// numbers counts those that the entry has given out, and the others those of its present phase and item.
	numbers, phaseNumbers, itemNumbers int
	// costliest is the most work that one item of the entry has done.
	costliest int
	// abortAt is the total beyond which the present item is undone.
	abortAt int
	// passed is the part of the present item's work that went into stepping over the other half of a split.
	passed int
	// atomic is true within Atomically, the only place where an item can be undone.
	atomic bool
	// freed is for Tx.Freed.
	freed int
}

func (m *meter) beginEntry() {
	m.beginItem()
	m.entryFrom, m.costliest, m.numbers = m.total, 0, 0
}

func (m *meter) beginItem() {
	m.costliest = max(m.costliest, m.item())
	m.itemFrom, m.abortAt, m.passed, m.itemNumbers = m.total, m.total+MaxItemWork, 0, 0
}

func (m *meter) item() int { return m.total - m.itemFrom }

// Spend counts work that the rows do not show, such as parsing.
func (tx *Tx) Spend(work int) { tx.meter.total += work }

// countRow counts a row of this size. It is on the path of every read and write, and is just small enough to be inlined.
func (m *meter) countRow(size int) {
	m.total += api.RowWorkBytes + size
	if m.total > m.abortAt {
		m.abort()
	}
}

// countWrite is countRow for a row that is written.
func (m *meter) countWrite(size int) {
	m.written += size
	m.countRow(size)
}

func (m *meter) abort() {
	if m.atomic {
		m.abortAt = m.total + YieldWork // enough for the caller to report the failure
		panic(fmt.Sprintf("state: one item has done %d bytes of work, and none may need over %d", m.item(), MaxItemWork))
	}
}

func checkRowSize(size int) {
	if size > MaxRowBytes {
		panic("state: a row is larger than MaxRowBytes")
	}
}

// Work is the work done so far. The difference between two calls is what was done between them.
func (tx *Tx) Work() int { return tx.meter.total }

// EntryWork is the work of the present entry so far, and that of its costliest item.
func (tx *Tx) EntryWork() (entry, item int) {
	m := &tx.meter
	return m.total - m.entryFrom, max(m.costliest, m.item())
}

// ShouldYield tells whether the present item should leave the rest of its work to a later entry, by way of an agenda
// or the relay. Every loop over rows that can be large must ask, once it has made some progress.
func (tx *Tx) ShouldYield() bool { return tx.meter.item() > YieldWork }

// CheckBudget refuses a transaction that has done too much to begin another operation.
func (tx *Tx) CheckBudget() *api.Error {
	if tx.meter.item() <= api.MaxWorkBytes && (tx.meter.itemNumbers <= manyNumbers || !tx.HasFormat(12)) {
		return nil
	}
	return api.Errorf(api.Code_CODE_TOO_LARGE, "the transaction or step reads and writes more than %d bytes of stored data: "+
		"split it, so that each part touches fewer large values", api.MaxWorkBytes)
}

// BeginPhase gives the next phase of the entry a budget of its own, so that no phase can starve another.
func (tx *Tx) BeginPhase() { tx.meter.phaseFrom, tx.meter.phaseNumbers = tx.meter.total, 0 }

// PhaseSpent tells whether the present phase must leave its remaining items to a later entry.
func (tx *Tx) PhaseSpent() bool {
	m := &tx.meter
	return m.total-m.phaseFrom > PhaseWork || m.numbers > manyNumbers && (m.phaseNumbers > fewNumbers || m.numbers > mostNumbers) && tx.HasFormat(12)
}

// Batch calls do for the first keys of [from, to): for the first that it finds, and then until StepRows or ShouldYield says to
// stop. do may write and scan. next is the key to go on from in a later entry, or nil if no rows are left.
func (tx *Tx) Batch(from, to Key, do func(Key)) (rows int, next Key) {
	var keys []Key
	size := 0
	gaveUpAt := tx.ScanAcross(from, to, func(key Key, value []byte) bool {
		if len(keys) == StepRows || size > YieldWork/4 {
			next = bytes.Clone(key)
			return false
		}
		keys = append(keys, tx.Copy(key))
		size += len(value)
		return true
	})
	if gaveUpAt != nil {
		next = gaveUpAt
	}
	for i, key := range keys {
		if i > 0 && tx.ShouldYield() {
			return i, bytes.Clone(key)
		}
		do(key)
	}
	return len(keys), next
}
