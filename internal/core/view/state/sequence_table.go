package state

import (
	"bytes"
	"hash/maphash"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/base/prefetch"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	// maxFreshRows bounds the rows of one table that wait to be written back, and so the time for which a flush holds up the loop.
	// A row is old once so many have come after it, or fresh rows take half of the table's memory. Each item ends by writing back the old.
	maxFreshRows = 2048
	// An old row has left the processor's cache, so it costs more than one that is written back at once. A sequence does that
	// if over briefRowCounts of its rows grow old for each that is deleted in time. It still keeps one in sampledRows, to notice a change.
	briefRowCounts = 2
	sampledRows    = 31
	minBrevity     = -16
	maxBrevity     = 256
	// A table's sequences may take the overlay's memory divided by sequenceShare, up to maxSequenceBytes.
	sequenceShare    = 8
	maxSequenceBytes = 1 << 20
	// These bound the memory that is kept for the next rows and sequences.
	maxSpareRowBytes  = 1 << 10
	maxSpareRows      = maxFreshRows
	maxSpareSequences = 16
	maxSpareOrder     = 64
	// One item can need far more than a table's limit. A table starts afresh once its room for rows is this many times that,
	// or sooner if all tables together keep more room than the overlay's memory.
	maxRoomFactor = 4
)

// A rowHandle is a row's place in its table, and 0 is none.
type rowHandle uint32

// sequenceRow does not change its place or its value before its item ends, even if it is dropped.
type sequenceRow struct {
	Place
	// data is the place's rest, and then the value.
	data     []byte
	sequence *Sequence
	// older and newer make a ring of the fresh rows and row 0.
	older, newer rowHandle
	// serial counts the rows that have joined that ring, up to this one.
	serial uint32
	// fresh says that the store lacks it. Otherwise, once it is deleted, removed can bring it back.
	fresh   bool
	removed store.Removed
}

func (r *sequenceRow) value() []byte {
	if len(r.data) == len(r.Rest) {
		return nil
	}
	return r.data[len(r.Rest):len(r.data):len(r.data)]
}

func (r *sequenceRow) weight() int { return int(unsafe.Sizeof(*r)) + cap(r.data) }

func (s *Sequence) weight() int { return 2*int(unsafe.Sizeof(*s)) + len(s.prefix) }

// sequenceCache has all of a Tx's sequences. It is one of its store's overlays.
type sequenceCache struct {
	byTable [endOfViews]*sequenceTable
	// changes are the present item's, and unsettled has the tables that it has changed or added to.
	changes   []sequenceChange
	unsettled []*sequenceTable
	// room is the sum of the tables' countedRoom.
	room int
}

type sequenceChange struct {
	row     rowHandle
	table   Table
	deleted bool
}

func (c *sequenceCache) open(tx *Tx) {
	var tables []byte
	for _, kind := range sequenceKinds {
		invariant.Assert(c.byTable[kind.table] == nil, "a table has one kind of sequence")
		c.byTable[kind.table] = &sequenceTable{
			sequenceKind: kind, tx: tx, seed: maphash.MakeSeed(), index: map[uint64]*Sequence{}, rows: make([]sequenceRow, 1),
		}
		tables = append(tables, byte(kind.table))
	}
	tx.store.AddOverlay(c, tables)
}

// settle comes between items, when nobody holds a sequence or a row.
func (c *sequenceCache) settle() {
	for _, t := range c.unsettled {
		t.settle()
	}
	c.changes, c.unsettled = c.changes[:0], c.unsettled[:0]
}

// rollBack leaves so many changes.
func (c *sequenceCache) rollBack(changes int) {
	for last := len(c.changes) - 1; last >= changes; last-- {
		if change := c.changes[last]; change.deleted {
			c.byTable[change.table].undoDelete(change.row)
		} else {
			c.byTable[change.table].undoInsert(change.row)
		}
		c.changes = c.changes[:last]
	}
}

// WriteBack is part of store.Overlay.
func (c *sequenceCache) WriteBack(table byte) {
	t := c.byTable[table]
	for t.fresh > 0 {
		t.writeBack(t.rows[0].newer)
	}
}

// Invalidate is part of store.Overlay.
func (c *sequenceCache) Invalidate(table byte) {
	t := c.byTable[table]
	invariant.Assert(!t.tx.meter.atomic, "whatever can be undone writes a table of sequences only through them")
	t.evictAll()
}

// sequenceTable has the sequences of one table, and their rows.
type sequenceTable struct {
	sequenceKind
	tx      *Tx
	lastHit *Sequence

	rows []sequenceRow
	// spare rows still have their memory, and vacant ones do not. retired ones become either when the item ends.
	spare, vacant, retired   []rowHandle
	fresh, freshBytes, bytes int
	spareBytes, countedRoom  int
	// serial is that of the newest fresh row, and settledSerial was so when the last item ended.
	serial, settledSerial uint32
	unsettled             bool

	// limit is as of limitAt, a log time.
	limit   int
	limitAt int64

	// The seed is secret, so that nobody can choose prefixes that collide. No result depends on it.
	seed  maphash.Seed
	index map[uint64]*Sequence
	// hand goes round the sequences to find one to evict.
	sequences, spareSequences []*Sequence
	hand                      int

	// These are not Scratch, since a write-back can come while a row that is about to be written lies there.
	key, bound Key
}

func (t *sequenceTable) store() *store.Store {
	invariant.Assert(t.tx.store.HasOverlay(&t.tx.sequences), "only the last Tx that was opened on a store is used")
	return t.tx.store
}

func (t *sequenceTable) find(prefix Key) *Sequence {
	hash := maphash.Bytes(t.seed, prefix)
	first := t.index[hash]
	for s := first; s != nil; s = s.sameHash {
		if bytes.Equal(s.prefix, prefix) {
			s.used, t.lastHit = true, s
			return s
		}
	}
	s, ok := takeLast(&t.spareSequences)
	if !ok {
		s = new(Sequence)
	}
	s.table, s.prefix, s.keyLen, s.sum = t, append(s.room[:0], prefix...), len(prefix)+8*t.numbers, xxhash.Sum64(prefix)
	s.hash, s.sameHash, s.used, s.loadRows, s.brevity = hash, first, false, firstLoadRows, -minBrevity
	t.index[hash], t.sequences, t.lastHit = s, append(t.sequences, s), s
	t.bytes += s.weight()
	t.unsettle()
	return s
}

func takeLast[T any](stack *[]T) (last T, ok bool) {
	n := len(*stack) - 1
	if n < 0 {
		return last, false
	}
	last, *stack = (*stack)[n], (*stack)[:n]
	return last, true
}

// keyOf is valid until its next call.
func (t *sequenceTable) keyOf(s *Sequence, at *Place) Key {
	t.key = s.appendKey(t.key[:0], at)
	return t.key
}

func (t *sequenceTable) newRow(s *Sequence, at *Place, value []byte) rowHandle {
	h, ok := takeLast(&t.spare)
	if ok {
		t.spareBytes -= cap(t.rows[h].data)
	} else if h, ok = takeLast(&t.vacant); !ok {
		h, t.rows = rowHandle(len(t.rows)), append(t.rows, sequenceRow{})
	}
	if n := len(t.spare); n >= 2 { // The next rows were last used an entry ago or more.
		prefetch.Bytes(t.rows[t.spare[n-1]].data)
		prefetch.Value(&t.rows[t.spare[n-2]])
	}
	r := &t.rows[h]
	if size := len(at.Rest) + len(value); size > cap(r.data) {
		const step = 32 // so that the next row is likely to fit
		r.data = make([]byte, 0, (size+step)&^(step-1))
	}
	r.data = append(append(r.data[:0], at.Rest...), value...)
	r.Major, r.Minor, r.Rest = at.Major, at.Minor, r.data[:len(at.Rest):len(at.Rest)]
	r.sequence, r.fresh = s, true
	t.bytes += r.weight()
	return h
}

func (t *sequenceTable) free(h rowHandle) {
	r := &t.rows[h]
	t.bytes -= r.weight()
	r.sequence, r.removed = nil, store.Removed{}
	if cap(r.data) <= maxSpareRowBytes && len(t.spare) < maxSpareRows {
		t.spare, t.spareBytes = append(t.spare, h), t.spareBytes+cap(r.data)
		if invariant.Costly {
			clear(r.data)
		}
		return
	}
	*r, t.vacant = sequenceRow{}, append(t.vacant, h)
}

func (t *sequenceTable) retire(h rowHandle) {
	t.retired = append(t.retired, h)
	t.unsettle()
}

func (t *sequenceTable) noteChange(h rowHandle, deleted bool) {
	c := &t.tx.sequences
	c.changes = append(c.changes, sequenceChange{h, t.table, deleted})
	t.unsettle()
}

func (t *sequenceTable) unsettle() {
	if c := &t.tx.sequences; !t.unsettled {
		t.unsettled, c.unsettled = true, append(c.unsettled, t)
	}
}

func (t *sequenceTable) addFresh(h rowHandle) {
	r, ring := &t.rows[h], &t.rows[0]
	t.serial++
	r.older, r.newer, r.serial = ring.older, 0, t.serial
	t.rows[ring.older].newer = h
	ring.older = h
	t.fresh++
	t.freshBytes += r.weight()
}

func (t *sequenceTable) removeFresh(h rowHandle) {
	r := &t.rows[h]
	t.rows[r.older].newer, t.rows[r.newer].older = r.newer, r.older
	t.fresh--
	t.freshBytes -= r.weight()
}

// writeBack stores a fresh row, which stays in memory if it lies in its sequence's known range.
func (t *sequenceTable) writeBack(h rowHandle) {
	r := &t.rows[h]
	s := r.sequence
	t.tx.store.WriteBack(t.keyOf(s, &r.Place), r.value(), false, true)
	if t.keep {
		t.tx.store.KeepUnder(t.key)
	}
	if !s.knows(&r.Place) {
		t.retire(s.unlink(s.search(&r.Place)))
		return
	}
	t.removeFresh(h)
	r.fresh = false
	if s.stored++; s.stored > 2*maxStoredRows {
		s.forgetFrom(&t.rows[s.order[s.search(&s.knownFrom)+maxStoredRows]].Place)
	}
}

// undoInsert goes by the row's place, since the row may have been written back, dropped and loaded again.
func (t *sequenceTable) undoInsert(h rowHandle) {
	s, at := t.rows[h].sequence, &t.rows[h].Place
	if i := s.search(at); s.hasAt(i, at) {
		h = s.unlink(i)
		if t.retire(h); t.rows[h].fresh {
			return
		}
	}
	t.tx.store.WriteBack(t.keyOf(s, at), nil, true, false)
}

func (t *sequenceTable) undoDelete(h rowHandle) {
	r := &t.rows[h]
	s := r.sequence
	if r.fresh {
		s.link(s.search(&r.Place), h)
		return
	}
	t.tx.store.PutBack(t.keyOf(s, &r.Place), r.removed)
	if t.retire(h); s.knows(&r.Place) { // It may never have been read.
		s.forgetFrom(&r.Place)
	}
}

// settle makes the item's changes final, and brings the table within its bounds.
func (t *sequenceTable) settle() {
	for _, change := range t.tx.sequences.changes {
		if change.deleted && change.table == t.table {
			t.free(change.row)
		}
	}
	if t.limitAt != t.tx.Now {
		t.limit, t.limitAt = min(t.tx.store.OverlayBytes()/sequenceShare, maxSequenceBytes), t.tx.Now
	}
	if t.serial != t.settledSerial {
		t.writeBackLasting()
	}
	for t.freeRetired(); t.bytes > t.limit; t.freeRetired() {
		t.hand = (t.hand + 1) % len(t.sequences)
		if s := t.sequences[t.hand]; s.used || s == t.lastHit {
			s.used, t.lastHit = false, nil
		} else {
			t.evict(t.hand)
		}
	}
	c := &t.tx.sequences
	if room := t.room(); room > maxRoomFactor*t.limit || c.room > sequenceShare*t.limit && 2*room > t.limit {
		t.release()
	}
	c.room, t.countedRoom = c.room+t.room()-t.countedRoom, t.room()
	t.unsettled = false
}

// room is the memory that the table would keep if it had no rows.
func (t *sequenceTable) room() int {
	return len(t.rows)*int(unsafe.Sizeof(sequenceRow{})) + t.spareBytes
}

func (t *sequenceTable) release() {
	t.evictAll()
	t.rows, t.spare, t.vacant, t.retired = make([]sequenceRow, 1), nil, nil, nil
	t.bytes, t.spareBytes = 0, 0
}

func (t *sequenceTable) evictAll() {
	for len(t.sequences) > 0 {
		t.evict(len(t.sequences) - 1)
	}
}

// writeBackLasting writes back the rows that have grown old, and those of this item that are expected to.
func (t *sequenceTable) writeBackLasting() {
	for h := t.rows[0].newer; h != 0 && (t.serial-t.rows[h].serial >= maxFreshRows || t.freshBytes > t.limit/2); h = t.rows[0].newer {
		s := t.rows[h].sequence
		s.brevity = max(s.brevity-1, minBrevity)
		t.writeBack(h)
	}
	for h := t.rows[0].older; h != 0 && t.serial-t.rows[h].serial < t.serial-t.settledSerial; h = t.rows[h].older {
		if r := &t.rows[h]; r.sequence.brevity < 0 && r.serial%sampledRows != 0 {
			t.writeBack(h)
		}
	}
	t.settledSerial = t.serial
}

func (t *sequenceTable) freeRetired() {
	for _, h := range t.retired {
		t.free(h)
	}
	t.retired = t.retired[:0]
}

func (t *sequenceTable) evict(i int) {
	s := t.sequences[i]
	s.knowNothingAt(&Place{})
	for len(s.order) > s.first {
		t.writeBack(s.order[s.first])
	}
	last := len(t.sequences) - 1
	t.sequences[i] = t.sequences[last]
	t.sequences[last], t.sequences = nil, t.sequences[:last]
	t.unindex(s)
	t.bytes -= s.weight()
	s.table, s.lookout, t.lastHit = nil, lookout{}, nil
	if len(t.spareSequences) < maxSpareSequences && cap(s.order) <= maxSpareOrder {
		t.spareSequences = append(t.spareSequences, s)
	}
}

func (t *sequenceTable) unindex(s *Sequence) {
	first := t.index[s.hash]
	link := &first
	for *link != s {
		link = &(*link).sameHash
	}
	if *link = s.sameHash; first == nil {
		delete(t.index, s.hash)
	} else {
		t.index[s.hash] = first
	}
}
