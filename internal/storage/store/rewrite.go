package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// rewriteBatchBytes of rows are written together.
const rewriteBatchBytes = 32 << 20

// Rewrite makes a new store in the folder to, with the rows of a checkpoint that nobody has open. It shares no file with that, and so
// has no byte of a row that was deleted, replaced or shed. The checkpoint keeps its rows, but not all of its files.
func Rewrite(ctx context.Context, fs vfs.FS, from, to string) (err error) {
	opts := Options{Repeatable: true} // Nothing may compact or collect beside this.
	old, digest, err := openDisk(fs, from, opts)
	if err != nil {
		return fmt.Errorf("open store %s: %w", from, err)
	}
	defer func() { err = errors.Join(err, old.close()) }()
	old.purgeAll()
	fresh, _, err := openDisk(fs, to, opts)
	if err != nil {
		return fmt.Errorf("open store %s: %w", to, err)
	}
	defer func() { err = errors.Join(err, fresh.close()) }()
	if err := old.copyPlainRows(ctx, fresh); err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(old.segments.tables)) {
		if table == shelfTable && old.catalog.id.Load() == nil { // A crash cut its first flush short, so nothing refers to it.
			continue
		}
		for _, file := range old.segments.filesOf(table) {
			if err := old.copySegments(ctx, file, fresh); err != nil {
				return err
			}
		}
	}
	if got, err := fresh.readStamp(old.flushes); err != nil || got != digest {
		return cmp.Or(err, fmt.Errorf("%w: its copy has another digest", ErrDamaged))
	}
	return cmp.Or(old.guard.err(), fresh.writeMarker(to))
}

// copyPlainRows copies all that Pebble has outside the segments. Of the store's own rows, the filters and the places of the purges
// may have the keys of deleted rows. Filters are built again, and the purges have ended.
func (d *disk) copyPlainRows(ctx context.Context, to *disk) (err error) {
	it, err := d.db.NewIter(&pebble.IterOptions{UpperBound: segmentKeys})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	to.readAtRandom = d.readAtRandom
	for more := it.First(); more && err == nil; {
		b := to.db.NewBatch()
		for ; more && err == nil && b.Len() < rewriteBatchBytes; more = it.Next() {
			var value []byte
			switch value, err = it.ValueAndErr(); {
			case err != nil, bytes.HasPrefix(it.Key(), filtersKey):
			case bytes.Equal(it.Key(), purgesKey):
				var kept [ownTable]Slots
				for table := range kept {
					kept[table] = d.purger.kept(byte(table))
				}
				err = d.addPurges(b, &kept)
			default:
				err = b.Set(it.Key(), value, nil)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = b.Commit(pebble.NoSync)
		}
		err = errors.Join(cmp.Or(err, to.flushMemtables()), b.Close())
	}
	if err != nil {
		return err
	}
	// The files do not overlap, so this only moves them down.
	return to.db.Compact(ctx, []byte{0}, segmentKeys, false)
}

// copySegments copies the rows of a file that are alive.
func (d *disk) copySegments(ctx context.Context, file *segmentFile, to *disk) error {
	out := segmentWriter{disk: to, table: file.table, category: compactionWrites}
	err := d.copyRows(ctx, segmentSpan([]*segmentFile{file}), true, &out)
	copied, unfinished := out.finish()
	if err = errors.Join(err, unfinished); err != nil || copied == nil {
		return err
	}
	return to.db.Ingest(ctx, []string{out.path})
}
