package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// defaultTidyAfter is for how long no flush must have written a table before it is tidied.
	defaultTidyAfter = time.Minute
	// A table is worth it from tidyBytes on, if it has a tombstone for every rowsPerTombstone entries. So the work is in proportion to the deletes.
	tidyBytes        = 1 << 20
	rowsPerTombstone = 8
)

// tidier compacts tables with many of their rows deleted. If one has gone quiet, only later flushes would bring its room back. And Pebble
// sizes its levels by all files, segments included, so a busy table's tombstones would take very long to reach the last level.
// It also gives the collector of segments its rounds.
type tidier struct {
	disk  *disk
	after time.Duration
	ctx   context.Context
	stop  context.CancelFunc
	busy  sync.WaitGroup // from when the timer is set until its work is done

	mu    sync.Mutex
	timer *time.Timer // nil unless it is set or at work
	held  bool        // until release
	// untidy tables may have tombstones that have not been looked at. written ones have been flushed since the timer was set.
	untidy, written [ownTable]bool
	// tombstoneBytes were flushed since the last turn. A busy table waits until they outweigh its files, which are compressed.
	tombstoneBytes [ownTable]uint64
}

func newTidier(d *disk, after time.Duration, held bool) *tidier {
	t := &tidier{disk: d, after: after, held: held}
	t.ctx, t.stop = context.WithCancel(d.guard.working)
	t.suspectAll() // The last process may not have come to it.
	return t
}

// suspectAll has the next round look at each table.
func (t *tidier) suspectAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.disk.bytes.Load() >= tidyBytes {
		for table := range t.untidy {
			t.untidy[table] = true
		}
	}
	t.setTimer()
}

func (t *tidier) noteFlush(parts []*part) {
	for _, p := range parts {
		t.mu.Lock()
		t.untidy[p.table], t.written[p.table] = t.untidy[p.table] || p.keyBytes[deleted] > 0, true
		t.tombstoneBytes[p.table] += uint64(p.keyBytes[deleted])
		t.mu.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setTimer()
	if t.timer != nil && len(parts) > 0 && t.disk.segments.arePilingUp() && t.timer.Stop() {
		t.timer.Reset(0)
	}
}

func (t *tidier) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = false
	t.setTimer()
}

// setTimer needs mu.
func (t *tidier) setTimer() {
	if t.timer == nil && !t.held && !t.disk.repeatable && t.ctx.Err() == nil && (slices.Contains(t.untidy[:], true) || t.disk.segments.needCollecting() || t.disk.blobs.putOff.Load()) {
		t.written = [ownTable]bool{}
		t.busy.Add(1)
		after := t.after
		if t.disk.cramped.Load() {
			after = min(after, crampedTidyAfter)
		}
		t.timer = time.AfterFunc(after, t.run)
	}
}

func (t *tidier) run() {
	defer t.busy.Done()
	t.disk.collect(t.ctx)
	for table := range ownTable {
		due, quiet := t.take(table)
		// The guard has heard of any other error that matters.
		if due && errors.Is(t.tidy(tableStart(table), tableStart(table+1)), errNoRoom) {
			t.mu.Lock()
			t.untidy[table] = true
			t.mu.Unlock()
		} else if due && quiet {
			t.disk.blobs.wanted.Store(true)
		}
	}
	t.disk.blobs.offerTurn()
	t.disk.measure() // A flush does so only as it begins.
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = nil
	t.setTimer()
}

// take tells whether a table's turn has come.
func (t *tidier) take(table int) (due, quiet bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// To wait for a resting scheduler would keep the collector from making room.
	due = t.untidy[table] && t.ctx.Err() == nil && !t.disk.scheduler.resting.Load() &&
		(!t.written[table] || t.disk.cramped.Load() || t.isMostlyTombstones(table))
	if due {
		t.untidy[table], t.tombstoneBytes[table] = false, 0
	}
	return due, !t.written[table]
}

// isMostlyTombstones needs mu, and reads no file.
func (t *tidier) isMostlyTombstones(table int) bool {
	levels, _ := t.disk.db.SSTables(pebble.WithKeyRangeFilter(tableStart(table), tableStart(table+1)))
	var bytes uint64
	for _, file := range slices.Concat(levels...) {
		bytes += file.Size
	}
	return t.tombstoneBytes[table] >= bytes
}

func (t *tidier) tidy(from, to []byte) error {
	levels, err := t.disk.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(from, to))
	if err != nil || !isWorthTidying(slices.Concat(levels...), t.disk.cramped.Load()) {
		return err
	}
	defer t.disk.noteFreed()
	// The end is inclusive, so it must stay clear of the next table. In parts, other compactions get their turns in between.
	return t.disk.db.Compact(t.ctx, from, []byte{from[0], 0xFF, 0xFF, 0xFF, 0xFF}, true)
}

// isWorthTidying compares what a table's tombstones may free with the files that would be written again. Those leave out large values.
func isWorthTidying(files []pebble.SSTableInfo, cramped bool) bool {
	var entries, tombstones, large, rawBytes, fileBytes uint64
	for _, file := range files {
		p := file.Properties
		entries, tombstones, large = entries+p.NumEntries, tombstones+p.NumDeletions, large+p.NumValuesInBlobFiles
		rawBytes, fileBytes = rawBytes+p.RawKeySize+p.RawValueSize, fileBytes+file.Size
	}
	if rawBytes < tidyBytes || !cramped {
		return rawBytes >= tidyBytes && tombstones*rowsPerTombstone >= entries
	}
	// Nothing tells which rows they delete, so those may be the large ones.
	mayFree := min(tombstones, large) * ((rawBytes - min(fileBytes, rawBytes)) / max(large, 1))
	return tombstones*crampedRowsPerTombstone >= entries || mayFree*rowsPerTombstone >= max(fileBytes, tidyBytes)
}

// close waits for the compaction that is running, if any.
func (t *tidier) close() {
	t.mu.Lock()
	if t.stop(); t.timer != nil && t.timer.Stop() {
		t.busy.Done()
	}
	t.mu.Unlock()
	t.busy.Wait()
}
