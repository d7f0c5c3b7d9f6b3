package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble takes a damaged or short manifest for one that a crash has cut off. It opens the older state, and deletes the files
// which that does not name. So whoever opens, copies or shows a store first reads it without writing, and counts its flushes.

// flushMarker is an empty file whose name repeats the number of flushes.
const flushMarker = "flushes"

// markedFlushes is how many flushes a store has finished at least.
func markedFlushes(fs vfs.FS, dir string) (uint64, error) {
	marked, err := atomicfs.ReadMarker(fs, dir, flushMarker)
	flushes, _ := strconv.ParseUint(marked, 10, 64) // A new store has no marker.
	return flushes, err
}

// untouched is the file system of a reader that writes nothing.
type untouched struct{ vfs.FS }

// Lock would have to create a file.
func (untouched) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// List hides what removeLeftovers would remove.
func (u untouched) List(dir string) ([]string, error) {
	names, err := u.FS.List(dir)
	return slices.DeleteFunc(names, isLeftover), err
}

func isLeftover(name string) bool {
	return strings.HasPrefix(name, "OPTIONS-") || strings.HasPrefix(name, draftPrefix)
}

// openToRead does not look for the files that the manifest names. If there is a FileCache, fs must count for it.
func openToRead(fs vfs.FS, dir string, files *FileCache) (_ *disk, err error) {
	g := newGuard(slog.New(slog.DiscardHandler))
	d := &disk{dir: dir, guard: g, scheduler: newScheduler(g, nil)}
	folder := &folderHandles{FS: fs}
	defer folder.release()
	d.fs = newGuardedFS(untouched{folder}, d.scheduler, &d.paces, &d.late)
	opts := pebbleOptions(d, Options{Repeatable: true, FileCache: files})
	opts.ReadOnly, opts.DisableConsistencyCheck = true, true
	if files != nil { // No budget of the node counts this cache, and all of its replicas may be summed at once.
		opts.CacheSize = defaultBlockCacheBytes / 4
	}
	if d.db, err = pebble.Open(dir, opts); err != nil {
		return nil, cmp.Or(g.err(), markDamage(err))
	}
	return d, nil
}

// checkWhole makes sure that a store's manifest has so many flushes, and that its blob files are there. It writes nothing.
// Pebble looks for the tables itself before it writes.
func checkWhole(fs vfs.FS, dir string, flushes uint64, files *FileCache) error {
	d, err := openToRead(fs, dir, files)
	if err != nil {
		return err
	}
	_, err = d.readStamp(flushes)
	return errors.Join(cmp.Or(d.guard.err(), err, d.findBlobFiles()), d.db.Close())
}

// checkBeforeOpening is checkWhole for a folder that may be new. It gives the marked flushes.
func checkBeforeOpening(fs vfs.FS, dir string, files *FileCache) (flushes uint64, err error) {
	names, err := fs.List(dir)
	if err == nil {
		flushes, err = markedFlushes(fs, dir)
	}
	if err != nil || flushes == 0 && !slices.ContainsFunc(names, func(name string) bool { return HoldsRows(name) && !isLeftover(name) }) {
		return 0, err
	}
	return flushes, checkWhole(files.counting(fs), dir, flushes, files)
}

// errShortManifest is damage that no read of rows would show.
var errShortManifest = fmt.Errorf("%w: its manifest ends early", ErrDamaged)
