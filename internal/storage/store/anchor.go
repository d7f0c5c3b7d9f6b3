package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// anchors is what flushes remember of a table in order to anchor it.
type anchors struct {
	least, greatest []byte // of the last flush
	// noRow is true of an end that is known to have no row at its anchor's key, which spares each flush a read.
	noRowAtStart, noRowAtEnd bool
}

// anchor restates one key at the end toward which the part's table grows, without changing it.
//
// Pebble compacts flushed files where they overlap most. Those of a table that only grows at one end
// would never overlap, and would pile up by the hundred, slowing every read. The anchor makes them
// overlap each other, and none of the table's older files but the nearest.
func (d *disk) anchor(b *pebble.Batch, p *part) error {
	a := d.anchors[p.table]
	if a == nil {
		a = new(anchors)
		d.anchors[p.table] = a
	}
	least, greatest := p.rows[0].key(), p.rows[len(p.rows)-1].key()
	descends := bytes.Compare(least, a.least) < 0 && bytes.Compare(greatest, a.greatest) < 0
	a.least, a.greatest = append(a.least[:0], least...), append(a.greatest[:0], greatest...)

	key, noRow := []byte{p.table, 0xFF, 0xFF, 0xFF, 0xFF}, &a.noRowAtEnd
	if len(least) == 1 || bytes.Compare(greatest, key) >= 0 { // This flush reaches an end by itself, and may write a row there.
		a.noRowAtStart, a.noRowAtEnd = false, false
		return nil
	}
	if descends {
		key, noRow = key[:1], &a.noRowAtStart
	}
	if *noRow {
		return b.Delete(key, nil)
	}
	var err error
	*noRow, err = d.restate(b, key)
	return err
}

// restate adds to a batch what the store has for a key already.
func (d *disk) restate(b *pebble.Batch, key []byte) (noRow bool, _ error) {
	switch value, found, err := d.getRow(key); {
	case err != nil:
		return false, err
	case found:
		return false, b.Set(key, value, nil)
	}
	return true, b.Delete(key, nil)
}
