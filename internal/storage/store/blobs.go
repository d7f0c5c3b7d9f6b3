package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// One living value pins its blob file. A compaction can copy such values, but frees nothing until it has copied all, and only later
// writes set one off. So once deletes have ceased, or the disk is nearly full, Pebble rewrites the emptiest files, one at a time.
// journal/design/giving-room-back.md has the reasons.

// blobRewrites is how Pebble marks the file that such a rewrite creates.
const blobRewrites vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// Files are rewritten until no more than this share of all their bytes is dead.
const (
	quietBlobWaste   = 0.25
	crampedBlobWaste = 1.0 / crampedSamplesPerDead
)

// blobRewriter decides when Pebble may rewrite a blob file, and keeps it from the errors that it would not survive.
type blobRewriter struct {
	disk *disk
	// wanted lasts from when a quiet table has been tidied until little is dead.
	allowed, wanted atomic.Bool
	// putOff lasts from a try that did not fit until the tidier's next round. ended is for the scheduler.
	putOff, ended atomic.Bool

	// These belong to the running rewrite.
	input   pebble.BlobFileInfo
	endTurn func()
}

// AllowBlobRewrites lets blob files change their names, which builds before format 14 would take for damage.
func (s *Store) AllowBlobRewrites() {
	if d := s.disk; !d.blobs.allowed.Swap(true) {
		d.tidier.suspectAll()
	}
}

// bearableWaste is 1 while nothing is to be rewritten. Pebble asks with its lock held.
func (b *blobRewriter) bearableWaste() float64 {
	switch {
	case !b.allowed.Load() || b.putOff.Load():
		return 1
	case b.disk.cramped.Load():
		return crampedBlobWaste
	case b.wanted.Load():
		return quietBlobWaste
	}
	return 1
}

// offerTurn has Pebble look for a file to rewrite, which it does only after a flush or a compaction.
func (b *blobRewriter) offerTurn() {
	b.putOff.Store(false)
	if d, waste := b.disk, b.bearableWaste(); waste < 1 && wastesOver(waste, d.db.Metrics()) {
		d.segments.committing.Lock()
		defer d.segments.committing.Unlock()
		_ = d.flushMemtables() // They are empty, and the guard has any error.
	}
}

func (b *blobRewriter) begin(info pebble.BlobFileRewriteInfo) { b.input = info.Input }

// admit comes just before a rewrite creates its output. That is the last moment at which Pebble survives an error, so all that can
// go wrong is looked for now. A node's stores make one such copy at a time, as they do with segments.
func (b *blobRewriter) admit() error {
	d := b.disk
	b.endTurn = d.scheduler.node.awaitSqueeze()
	path := d.fs.PathJoin(d.dir, b.input.DiskFileNum.String()+blobSuffix)
	info, err := d.unguarded.Stat(path)
	if err != nil {
		return err
	}
	alive := d.blobFiles()[uint64(b.input.BlobFileID)].aliveBytes
	if !d.space.hasRoomToSift(min(alive, b.input.Size), func() bool { return hasOtherLinks(info) }) {
		return errNoRoom
	}
	d.scheduler.output.Load().mustFinish.Store(true)
	return verifyBlobFile(d.fs, path)
}

// end is the only one to hear of a rewrite's error.
func (b *blobRewriter) end(info pebble.BlobFileRewriteInfo) {
	b.endTurn()
	b.ended.Store(true)
	switch {
	case info.Err == nil, errors.Is(info.Err, pebble.ErrCancelledCompaction):
	case errors.Is(info.Err, errNoRoom):
		b.putOff.Store(true)
	default:
		b.disk.guard.fail(fmt.Errorf("rewrite blob file %s: %w", info.Input.DiskFileNum, info.Err))
	}
}

// blobFile is one that some tables refer to.
type blobFile struct {
	name string
	// aliveBytes is the size of the values that they refer to, before compression.
	aliveBytes uint64
}

// blobFiles has them by their ids, which a rewrite keeps.
func (d *disk) blobFiles() (files map[uint64]blobFile) {
	for files == nil {
		version := d.db.DebugCurrentVersion()
		pin, err := d.db.NewIter(nil) // A version is valid only while something uses it.
		must(err)
		if version == d.db.DebugCurrentVersion() {
			alive := map[uint64]uint64{}
			for _, level := range version.Levels {
				for table := range level.All() {
					for _, ref := range table.BlobReferences {
						alive[uint64(ref.FileID)] += ref.ValueSize
					}
				}
			}
			files = map[uint64]blobFile{}
			for file := range version.BlobFiles.All() {
				files[uint64(file.FileID)] = blobFile{file.Physical.FileNum.String() + blobSuffix, alive[uint64(file.FileID)]}
			}
		}
		must(pin.Close())
	}
	return files
}
