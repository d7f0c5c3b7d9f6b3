package store

import (
	"context"
	"maps"
	"slices"
	"time"
)

// On a nearly full disk, writes wait for the room that deletions free. So the collector comes at once, does not rest,
// and rewrites files that it would otherwise leave until most of their rows had died.
const (
	crampedTidyAfter = 2 * time.Second
	// A file is worth it once one of so many of its samples is dead.
	crampedSamplesPerDead = 8
	// crampedRowsPerTombstone takes the place of rowsPerTombstone.
	crampedRowsPerTombstone = 32
)

// SetCramped says whether the disk is nearly full.
func (s *Store) SetCramped(cramped bool) {
	d := s.disk
	if d.cramped.Swap(cramped) || !cramped {
		return
	}
	d.paces.hurry()
	d.segments.mu.Lock()
	tables := slices.Collect(maps.Keys(d.segments.tables))
	d.segments.mu.Unlock()
	for _, table := range tables {
		d.segments.suspect(table)
	}
	d.tidier.suspectAll()
	d.tidier.mu.Lock()
	defer d.tidier.mu.Unlock()
	if d.tidier.timer != nil && d.tidier.timer.Stop() {
		d.tidier.timer.Reset(0)
	}
}

// squeeze rewrites a file that may be mostly alive. The copy needs room, so a node's stores make one at a time.
func (d *disk) squeeze(ctx context.Context, file *segmentFile, dead, of int) error {
	defer d.scheduler.node.awaitSqueeze()()
	return d.sift(ctx, file, dead, of)
}
