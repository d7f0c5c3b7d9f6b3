package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A clone has the files of its source, but none of them open and no block of them cached. Pebble opens one file after another,
// each with several reads in a row, so the first look at every table would cost the loop hundreds. They are made side by side instead.

const (
	// A file ends with its filter, its index and what leads to those. They take less than tailBytes and its size divided by tailShare.
	tailBytes, tailShare = 16 << 10, 16
	prereaders           = 32
)

// sideBySide calls do with each number below n. A repeatable store does so in order.
func (d *disk) sideBySide(n, goroutines int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
			do(i - 1)
		}
	}
	var others sync.WaitGroup
	for i := 1; i < min(n, goroutines) && !d.repeatable; i++ {
		others.Go(work)
	}
	work()
	others.Wait()
}

// startOpeningTables seeks in each of a clone's tables where its first reads probably will. It needs the parts sorted.
// Whoever needs a file meets any error.
func (d *disk) startOpeningTables(c *Clone) {
	if d.repeatable || d.inMemory { // Their reads take no time.
		return
	}
	d.tidier.busy.Go(func() {
		d.prefetchLevel0()
		d.sideBySide(len(c.tables), prereaders, func(i int) { d.openTable(c.tables[i], c.unflushedRows(c.tables[i].id)) })
	})
}

// prefetchLevel0 has the system read what it takes to open those files.
func (d *disk) prefetchLevel0() {
	levels, _ := d.db.SSTables() // Without options, it reads nothing.
	files := slices.DeleteFunc(levels[0], func(f pebble.SSTableInfo) bool { return f.Smallest.UserKey[0] == ownTable })
	d.sideBySide(len(files), prereaders, func(i int) {
		if f, err := d.fs.Open(d.fs.PathJoin(d.dir, files[i].BackingSSTNum.String()+tableSuffix), vfs.RandomReadsOption); err == nil {
			size := int64(files[i].Size)
			tail := min(tailBytes+size/tailShare, size)
			_, _ = f.Prefetch(size-tail, tail), f.Close()
		}
	})
}

func (d *disk) openTable(l *tableLegacy, unflushed []*row) {
	r := newReader(d, l.id, noHistory)
	defer r.close()
	if d.tidier.ctx.Err() != nil || d.fileCache.crowded() || r.open() != nil {
		return
	}
	if len(unflushed) > 0 {
		r.rows.SeekPrefixGE(unflushed[len(unflushed)/2].key())
	}
	if at := l.scannedAt; len(at) > 0 {
		r.rows.SeekGEWithLimit(at, append(slices.Clip(at), 0))
	}
}
