package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction writes all of its output before it frees any input, and that of level 0 may rewrite hundreds of megabytes.
// So the node keeps that much free. One that runs short even so is given up before the disk is full, and the next try is put off.

const (
	// maxRoomWait is how long a store waits before it tries a compaction that may not fit. Deletes may have made it fit.
	maxRoomWait = time.Minute
	// A compaction looks at the free room whenever it has written lookEveryBytes.
	lookEveryBytes = bulkWriteBytes
	// maxBaseBytes bounds the level that level 0 is merged into. Pebble begins a new one above a level that is larger.
	maxBaseBytes = 2 * baseBytes
)

// input is what one table has in a level.
type input struct {
	bytes int64
	// The files point into so many blob files: all together, and the one that has most.
	blobFiles, mostBlobFiles int
}

func inputsOf(level []pebble.SSTableInfo) (tables [ownTable + 1]input) {
	for _, file := range level {
		in, blobFiles := &tables[file.Smallest.UserKey[0]], len(file.GetBlobReferenceFiles())
		in.bytes, in.blobFiles, in.mostBlobFiles = in.bytes+int64(file.Size), in.blobFiles+blobFiles, max(in.mostBlobFiles, blobFiles)
	}
	return tables
}

// compactionBytes estimates the output of the next compaction of level 0. Those of other levels are small.
func (d *disk) compactionBytes() (most int64) {
	levels, _ := d.db.SSTables(pebble.WithKeyRangeFilter(tableStart(0), tableStart(ownTable))) // It reads no file.
	if len(levels) == 0 {
		return 0
	}
	baseLevel := 1 + max(slices.IndexFunc(levels[1:], func(files []pebble.SSTableInfo) bool { return len(files) > 0 }), 0)
	top, base, metrics := inputsOf(levels[0]), inputsOf(levels[baseLevel]), sync.OnceValue(d.db.Metrics)
	for table, upper := range top {
		if upper.bytes == 0 {
			continue
		}
		lower := base[table]
		if depth := upper.blobFiles + lower.mostBlobFiles; depth > 0 && maySoonCopyValues(depth, metrics()) {
			// Pebble tells their size only for a whole level, so those of other tables count too.
			upper.bytes += int64(metrics().Levels[0].EstimatedReferencesSize)
			if lower.blobFiles > 0 {
				lower.bytes += int64(metrics().Levels[baseLevel].EstimatedReferencesSize)
			}
		}
		most = max(most, upper.bytes+min(lower.bytes, maxBaseBytes))
	}
	return most
}

// maySoonCopyValues tells what blobPolicy will have a compaction do whose input points into so many blob files. It errs
// on the early side, since room cannot be made once the compaction is due.
func maySoonCopyValues(blobFiles int, m *pebble.Metrics) bool {
	return blobFiles+compactionDepth > blobFilesPerTable || wastesOver(maxBlobWaste*3/4, m)
}

// CompactionBytes is how much the largest compactions that may run at once have yet to write.
func (t *Turns) CompactionBytes() (sum int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all []int64
	for s, bytes := range t.needs {
		all = append(all, max(bytes-s.output.Load().bytes.Load(), 0))
	}
	slices.Sort(all)
	for _, bytes := range all[max(len(all)-t.compactions, 0):] {
		sum += bytes
	}
	return sum
}

func (t *Turns) noteNeed(s *scheduler, bytes int64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.needs[s] = bytes; bytes == 0 {
		delete(t.needs, s)
	}
}

// noteNeed is called after each flush and each compaction.
func (s *scheduler) noteNeed() {
	s.offering.Lock()
	defer s.offering.Unlock()
	if s.db != nil && s.node != nil {
		s.node.noteNeed(s, s.need())
	}
}

// startCompactions puts the first off if it may not fit.
func (d *disk) startCompactions() {
	d.scheduler.noteNeed()
	if need := d.compactionBytes(); need >= tidyBytes && d.space.free() <= need {
		d.scheduler.restUntil(need)
	}
	d.scheduler.seekTurn()
}

// restUntil lets no compaction begin until so much is free, or for maxRoomWait.
func (s *scheduler) restUntil(free int64) {
	s.resting.Store(true)
	s.rests.Go(func() {
		for began := time.Now(); time.Since(began) < maxRoomWait && s.space.free() <= free; {
			select {
			case <-time.After(time.Second):
			case <-s.closed:
				return
			}
		}
		s.resting.Store(false)
		if granted, _ := s.TrySchedule(); granted {
			s.useTurn()
		}
	})
}

// close follows Pebble's.
func (s *scheduler) close() {
	close(s.closed)
	s.rests.Wait()
}

// output is what one compaction has written.
type output struct {
	bytes atomic.Int64
	// freeBefore is the room that it began with, and gaveUp says that it has run short.
	freeBefore atomic.Int64
	gaveUp     atomic.Bool
	// mustFinish is set for a blob file that is rewritten. No table follows it, from which Pebble could hear that it is not whole.
	mustFinish atomic.Bool

	mu    sync.Mutex
	names []string
}

// outputFile fails the guard at any error, so no manifest can come to name a file of that output.
// Once the compaction has given up, it takes no more, and Pebble removes it.
type outputFile struct {
	vfs.File
	of *output
	s  *scheduler
	// Pebble panics if it cannot finish a blob file. It finishes the table afterwards, and hears of the lack of room from that.
	isBlob bool
}

// noteOutput is told of each file that the running compaction has created, or has failed to.
func (s *scheduler) noteOutput(name string, file vfs.File, err error) (vfs.File, error) {
	f := outputFile{file, s.output.Load(), s, strings.HasSuffix(name, blobSuffix)}
	if err != nil {
		return nil, f.note(err)
	}
	f.of.mu.Lock()
	defer f.of.mu.Unlock()
	if f.of.names = append(f.of.names, name); len(f.of.names) == 1 {
		f.of.freeBefore.Store(s.space.free())
	}
	return f, nil
}

func (f outputFile) note(err error) error {
	if err != nil {
		f.s.guard.fail(err)
		f.s.failed.CompareAndSwap(nil, f.of)
	}
	return err
}

func (f outputFile) Write(p []byte) (int, error) {
	size := int64(len(p))
	if written := f.of.bytes.Add(size); written/lookEveryBytes != (written-size)/lookEveryBytes && !f.of.mustFinish.Load() {
		if space := f.s.space; space.free()-size < space.floor(f.of.freeBefore.Load()) {
			f.of.gaveUp.Store(true)
		}
	}
	return len(p), f.unlessGivenUp(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f outputFile) Sync() error     { return f.unlessGivenUp(f.File.Sync) }
func (f outputFile) SyncData() error { return f.unlessGivenUp(f.File.SyncData) }

func (f outputFile) unlessGivenUp(do func() error) error {
	switch {
	case !f.of.gaveUp.Load():
		return f.note(do())
	case f.isBlob:
		return nil
	}
	return errNoRoom
}

// removeFailedOutput does what the guard has kept Pebble from. An Open would do it too, but only after writes that need room.
func (s *scheduler) removeFailedOutput(fs vfs.FS) {
	if failed := s.failed.Load(); failed != nil {
		failed.mu.Lock()
		defer failed.mu.Unlock()
		for _, name := range failed.names {
			_ = fs.Remove(name) // What stays is left to Open.
		}
	}
}
