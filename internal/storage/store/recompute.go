package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The saved catalog and filters only repeat what other rows say, so damage to them loses nothing. But any compaction would meet the
// damaged block. So one edit of the manifest replaces all of the store's own rows, and the files that held them are never read again.

// ownSpan has the store's own rows, apart from the segments.
var ownSpan = pebble.KeyRange{Start: tableStart(ownTable), End: segmentKeys}

// recomputeBytes bounds the memory for the catalog's entries. A larger catalog takes several passes over the locators.
const recomputeBytes = 32 << 20

// CanRecompute tells whether a store's own rows or their files are damaged, while all can be read that Recompute needs. It writes nothing.
func CanRecompute(fs vfs.FS, dir string, files *FileCache) bool {
	d, err := openToRead(files.counting(fs), dir, files)
	if err != nil {
		return false
	}
	defer d.db.Close()
	if d.findBlobFiles() != nil { // Pebble would panic at a read of one that is missing.
		return false
	}
	nothing := func(_, _ []byte) error { return nil }
	if !IsDamage(d.eachRow(ownSpan.Start, ownSpan.End, nothing)) {
		// A file also keeps values that have been replaced. But if it has other tables' rows, the damage may be in one of those.
		suspects := d.filesWithOwnRows()
		isDamaged := func(name string) bool { return IsDamage(VerifyAlone(d.fs, d.fs.PathJoin(dir, name))) }
		if !slices.ContainsFunc(slices.Sorted(maps.Keys(suspects)), isDamaged) {
			return false
		}
		if first, err := d.firstTableIn(suspects); err != nil || first != ownTable && d.eachRow(tableStart(first), ownSpan.Start, nothing) != nil {
			return false
		}
	}
	id, err := d.findShelf(true)
	return err == nil && d.ownRows(id, recomputeBytes, nothing) == nil
}

// findShelf gives nil for a store that has none. If the catalog's head is damaged, the locators name the table, and any secret will do.
func (d *disk) findShelf(repeatable bool) (*shelfID, error) {
	damage := d.openCatalog()
	if !IsDamage(damage) {
		return d.catalog.id.Load(), damage
	}
	if _, err := d.readStamp(0); err != nil {
		return nil, err
	}
	errShelved := errors.New("a row is on the shelf")
	for table, of := range d.segments.shapes {
		if of != singleRows { // Any other's values may only look like locators.
			continue
		}
		err := d.eachRow(tableStart(table), tableStart(table+1), func(key, value []byte) error {
			segment, err := shelvedIn(key, value)
			if segment != 0 {
				return errShelved
			}
			return err
		})
		if errors.Is(err, errShelved) {
			return newShelfID(byte(table), repeatable), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, damage
}

// shelfIn opens the store for itself, since one that has met damage writes no more.
func shelfIn(fs vfs.FS, dir string, of Options) (*shelfID, error) {
	d, err := openToRead(of.FileCache.counting(fs), dir, of.FileCache)
	if err != nil {
		return nil, err
	}
	defer d.db.Close()
	return d.findShelf(of.Repeatable)
}

// Recompute saves the catalog of a closed store anew, and drops its saved filters, which are then built again. It changes no other row.
func Recompute(fs vfs.FS, dir string, of Options) (err error) {
	files := of.FileCache
	if _, err := checkBeforeOpening(fs, dir, files); err != nil {
		return err
	}
	id, err := shelfIn(fs, dir, of)
	if err != nil {
		return err
	}
	g := newGuard(slog.New(slog.DiscardHandler))
	d := &disk{dir: dir, guard: g, scheduler: newScheduler(g, nil), repeatable: true, counters: &unread, flushEnded: make(chan struct{}, 1)}
	d.fs = newGuardedFS(files.counting(fs), d.scheduler, &d.paces, &d.late)
	opts := pebbleOptions(d, Options{Repeatable: true, FileCache: files})
	// Values are copied, so that a blob file with a damaged block is left behind too.
	opts.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return pebble.ValueSeparationPolicy{} }
	if err := d.removeLeftovers(); err != nil {
		return err
	}
	if d.db, err = pebble.Open(dir, opts); err != nil {
		return cmp.Or(g.err(), err)
	}
	defer func() { err = errors.Join(cmp.Or(g.err(), Recovered(recover()), err), d.db.Close()) }()
	d.scheduler.need = d.compactionBytes
	d.scheduler.seekTurn()
	suspects := d.filesWithOwnRows()
	if err := d.replaceOwnRows(id, segmentOptions(opts)); err != nil {
		return err
	}
	err = d.leaveFiles(suspects)
	d.awaitCleaning()
	return err
}

func (d *disk) filesWithOwnRows() map[string]bool {
	return d.liveFiles(pebble.WithKeyRangeFilter(ownSpan.Start, ownSpan.End))
}

func (d *disk) replaceOwnRows(id *shelfID, opts sstable.WriterOptions) error {
	path := d.fs.PathJoin(d.dir, draftPrefix+"own"+tableSuffix)
	file, err := d.fs.Create(path, compactionWrites)
	if err != nil {
		return err
	}
	out := sstable.NewWriter(objstorageprovider.NewFileWritable(file), opts)
	if err := errors.Join(d.ownRows(id, recomputeBytes, out.Set), out.Close()); err != nil {
		return err
	}
	_, err = d.db.IngestAndExcise(context.Background(), []string{path}, nil, nil, ownSpan)
	return err
}

// ownRows shows them in order. Those that nothing repeats are read singly, which stops at the newest file that has them.
func (d *disk) ownRows(id *shelfID, mostBytes int, visit func(key, value []byte) error) error {
	if id != nil {
		if err := visit(catalogKey, catalogHead(id, &savedCatalog{})); err != nil { // No rows of changes are left to count.
			return err
		}
		if err := d.catalogImages(id, mostBytes, visit); err != nil {
			return err
		}
	}
	for _, key := range [][]byte{purgesKey, atRandomKey, stampKey} {
		value, found, err := d.getRow(key)
		if err == nil && found {
			err = visit(key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// catalogImages makes each shard's from the locators. A pass leaves its last shards to the next when it has too many entries.
func (d *disk) catalogImages(id *shelfID, mostBytes int, visit func(key, value []byte) error) error {
	for from := 0; from < catalogShards; {
		var images catalogChanges
		end, size := catalogShards, 0
		err := d.eachRow(tableStart(int(id.table)), tableStart(int(id.table)+1), func(key, value []byte) error {
			segment, err := shelvedIn(key, value)
			if segment == 0 {
				return err
			}
			if name := id.nameOf(key); from <= int(name[0]) && int(name[0]) < end {
				images.add(name, segment)
				size += entryBytes
			}
			for size > mostBytes && end > from+1 {
				end--
				size, images[end] = size-len(images[end]), nil
			}
			return nil
		})
		for ; err == nil && from < end; from++ {
			if len(images[from]) > 0 {
				err = visit(shardKey(byte(from), 0), images[from])
			}
		}
		if err != nil {
			return fmt.Errorf("recompute the catalog: %w", err)
		}
	}
	return nil
}

// firstTableIn is ownTable if some files have the rows of no other.
func (d *disk) firstTableIn(names map[string]bool) (int, error) {
	levels, err := d.db.SSTables(pebble.WithKeyRangeFilter(tableStart(0), ownSpan.Start))
	first := ownTable
	blobs := d.blobFiles()
	for _, table := range slices.Concat(levels...) {
		if slices.ContainsFunc(namesOf(table, blobs), func(name string) bool { return names[name] }) {
			first = min(first, int(table.Smallest.UserKey[0]))
		}
	}
	return first, err
}

// leaveFiles rewrites the other tables' rows that still lie in some files. Only a small store mixes them with its own.
func (d *disk) leaveFiles(names map[string]bool) error {
	first, err := d.firstTableIn(names)
	if err != nil || first == ownTable {
		return err
	}
	// Pebble would move a file that overlaps no other, and not rewrite it. So one file of two anchors encloses them all.
	d.isSmall.Store(true)
	b := d.db.NewBatch()
	defer b.Close()
	for _, key := range [][]byte{tableStart(first), ownSpan.Start} {
		if _, err := d.restate(b, key); err != nil {
			return err
		}
	}
	if err := errors.Join(b.Commit(pebble.NoSync), d.flushMemtables()); err != nil {
		return err
	}
	return d.db.Compact(d.guard.working, tableStart(first), ownSpan.Start, false)
}
