package state

import (
	"slices"

	"keelson.dev/keelson/internal/base/invariant"
)

// These bound a table's objects that wait to be written back, and so the time for which a flush or a scan holds up the loop.
// Each item ends by writing back the oldest of any more.
const (
	maxDirtyBytes = 256 << 10
	// maxActiveBytes is for a kind with a Life. It has room for about 2,000 runs.
	maxActiveBytes = 3 << 20
)

// anyTable is an objectTable of any type.
type anyTable interface {
	// undo takes back the last edit.
	undo()
	// endEdits drops the edits that were not saved, and makes the others final.
	endEdits()
	writeBackOldest()
	writeBackAll()
	// settle ends the edits, and drops or writes back what the table is not to keep.
	settle()
	evict()
	invalidate()
	usage() *usage
	// indexTable is that of its kind's Index, or 0.
	indexTable() Table
}

// usage is the memory that objects take.
type usage struct{ clean, dirty int }

func (u *usage) of(dirty bool) *int {
	if dirty {
		return &u.dirty
	}
	return &u.clean
}

// objectCache has all of a Tx's objects. It is its store's Overlay.
type objectCache struct {
	tx      *Tx
	byTable [endOfViews]anyTable
	// tables and usages are in the same order.
	tables []byte
	usages []*usage
	bytes  usage
	limit  int

	// edits has the table of each of the present item's edits. floor counts those from before the innermost Atomically.
	edits []Table
	floor int
	// unsettled are the tables that have something to do when the item ends.
	unsettled []Table
	// buffer is not Scratch, since a write-back can come while a row that is about to be written lies there.
	buffer []byte
}

func (c *objectCache) open(tx *Tx) {
	c.tx, c.limit, c.buffer = tx, tx.store.OverlayBytes(), make([]byte, keyRoom)
	for table, newTable := range kinds {
		if newTable != nil {
			t := newTable(c)
			c.byTable[table], c.tables, c.usages = t, append(c.tables, byte(table)), append(c.usages, t.usage())
		}
	}
	overlaid := slices.Clone(c.tables)
	for _, table := range c.tables {
		if index := c.byTable[table].indexTable(); index != 0 {
			c.byTable[index], overlaid = c.byTable[table], append(overlaid, byte(index))
		}
	}
	tx.store.SetOverlay(c, overlaid)
}

// settle comes between items, when nobody holds an object. It brings the cache within its bounds.
func (c *objectCache) settle() {
	if len(c.unsettled) > 0 || c.bytes.clean+c.bytes.dirty > c.limit {
		c.shrink()
	}
}

// shrink takes from the table that has most, so that a flood of one kind leaves the others their share.
func (c *objectCache) shrink() {
	for _, table := range c.unsettled {
		c.byTable[table].settle()
	}
	c.unsettled, c.edits, c.floor = c.unsettled[:0], c.edits[:0], 0
	for c.bytes.dirty > c.limit/2 {
		c.largest(true).writeBackOldest()
	}
	for c.bytes.clean+c.bytes.dirty > c.limit {
		c.largest(false).evict()
	}
}

// followLimit lowers the limit a step at a time, so that no entry has to evict much.
func (c *objectCache) followLimit() {
	held := min(c.bytes.clean+c.bytes.dirty, c.limit) // The last item may have gone beyond it.
	c.limit = max(c.tx.store.OverlayBytes()-c.tx.Watches.BorrowedBytes(), held-maxDirtyBytes, 0)
}

func (c *objectCache) largest(dirty bool) anyTable {
	most := 0
	for i, u := range c.usages {
		if *u.of(dirty) > *c.usages[most].of(dirty) {
			most = i
		}
	}
	return c.byTable[c.tables[most]]
}

func (c *objectCache) endEdits() {
	for _, table := range c.edits {
		c.byTable[table].endEdits()
	}
	c.edits, c.floor = c.edits[:0], 0
}

// rollBack leaves so many edits.
func (c *objectCache) rollBack(edits int) {
	for last := len(c.edits) - 1; last >= edits; last-- {
		c.byTable[c.edits[last]].undo()
		c.edits = c.edits[:last]
	}
}

// WriteBack is part of store.Overlay.
func (c *objectCache) WriteBack(table byte) { c.byTable[table].writeBackAll() }

// Invalidate is part of store.Overlay.
func (c *objectCache) Invalidate(table byte) {
	invariant.Assert(!c.tx.meter.atomic, "whatever can be undone writes a table of objects only through them")
	c.endEdits()
	c.byTable[table].invalidate()
}

// encode gives bytes that are valid until its next call.
func (c *objectCache) encode(m Message, size int) []byte {
	data := c.buffer
	if size > len(data) {
		if data = make([]byte, size); size <= maxScratch {
			c.buffer = data
		}
	}
	n, err := m.MarshalToSizedBufferVT(data[:size])
	invariant.Assert(err == nil && n <= size, "an object fits in the size with which it was saved")
	return data[:n]
}
