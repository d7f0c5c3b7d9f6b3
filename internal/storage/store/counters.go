package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Counters say what stores have read from their files and written to them. A node's stores share one, and any goroutine may
// read it. No answer depends on them, and a row that is found in memory counts nowhere. journal/design/cold-instruments.md has their cost.
type Counters struct {
	// Tables are by the first byte of a key.
	Tables [ownTable + 1]TableCounters
	// Scattered and Sequential count every read that a store makes of its files. The second is for compactions and long scans.
	// The scrub, snapshots and backups read through file systems of their own, and count nowhere.
	Scattered, Sequential FileReads
	// StoredBytes is the size of the stores that are open.
	StoredBytes atomic.Int64
	// DiskWait is the nanoseconds that gets and scans have waited for the disk, on the loops or beside them.
	DiskWait atomic.Int64
}

// TableCounters are those of one table.
type TableCounters struct {
	Reads [Beside + 1][Scanned + 1]ReadCounters
	// Fetched are the rows that were read ahead, and Used those of them that the loop has then asked for. The rest were fetched in vain.
	Fetched, Used atomic.Uint64
	// Flushed are the rows that flushes have written, and Deleted the deletions. FlushedBytes are the keys and values of both.
	Flushed, Deleted, FlushedBytes atomic.Uint64
	// CompactedBytes is the size of the files that compactions and the collector have written, but for blob files.
	// In a small store, where tables share a file, it counts for the first of them.
	CompactedBytes atomic.Uint64
}

// Place is where a read is made.
type Place uint8

const (
	// OnLoop is a read for which the replica's loop waits.
	OnLoop Place = iota
	// Beside is that of a Fetch, a Tour or a Scout.
	Beside
)

func (p Place) String() string { return [...]string{"loop", "beside"}[p] }

// Outcome is what came of a read.
type Outcome uint8

// A get has one of the first two.
const (
	Found Outcome = iota
	Absent
	Scanned
)

func (o Outcome) String() string { return [...]string{"found", "absent", "scanned"}[o] }

// ReadCounters are of the gets or scans that memory could not answer.
type ReadCounters struct {
	Lookups, Rows atomic.Uint64
	// Disk counts the seeks and steps that the block cache could not answer either. Pebble does not tell how many blocks one of
	// those has read, so it counts as one read, with the bytes of them all. A row in a segment takes two seeks.
	Disk FileReads
}

// FileReads went to the operating system, which may have had them in its own cache.
type FileReads struct{ Reads, Bytes atomic.Uint64 }

func (r *FileReads) add(bytes uint64) {
	r.Reads.Add(1)
	r.Bytes.Add(bytes)
}

// unread takes the counts of stores that were given no Counters.
var unread Counters

// LoopReads is the store's own part of the reads from disk that are counted OnLoop.
func (s *Store) LoopReads() uint64 { return s.disk.loopReads.Load() }

func (f *files) counters(of Outcome) *ReadCounters {
	return &f.disk.counters.Tables[f.table].Reads[f.timer.place][of]
}

// countGet follows each get, before its iterators may be closed.
func (f *files) countGet(found bool) {
	c := f.counters(Absent)
	if found {
		c = f.counters(Found)
		c.Rows.Add(1)
	}
	c.Lookups.Add(1)
	f.diskTime += f.countDisk(c, f.rows) + f.countDisk(c, f.segments.rows) + f.countShelf(c)
}

// countShelf is countDisk for a read by a directory.
func (f *files) countShelf(c *ReadCounters) (waited time.Duration) {
	if r := &f.shelf; r.bytes > 0 {
		f.countRead(c, r.bytes, r.waited)
		waited, r.bytes, r.waited = r.waited, 0, 0
	}
	return waited
}

func (f *files) countRead(c *ReadCounters, bytes uint64, waited time.Duration) {
	c.Disk.add(bytes)
	if waited >= diskWait {
		f.disk.counters.DiskWait.Add(int64(waited))
	}
	if f.timer.place == OnLoop {
		f.disk.loopReads.Add(1)
	}
}

// countStep follows each move of a scan.
func (f *files) countStep(c *ReadCounters) {
	f.countDisk(c, f.ranges)
	f.countDisk(c, f.scanned.rows)
}

// countDisk counts what an iterator has read from disk since the last call, and gives how long that took. The iterator may be nil.
func (f *files) countDisk(c *ReadCounters, it *pebble.Iterator) time.Duration {
	if it == nil {
		return 0
	}
	stats := it.Stats().InternalStats
	if stats.BlockBytes == stats.BlockBytesInCache {
		return 0
	}
	f.countRead(c, stats.BlockBytes-stats.BlockBytesInCache, stats.BlockReadDuration)
	if it == f.ranges {
		f.pastSteps = f.steps()
	}
	it.ResetStats()
	return stats.BlockReadDuration
}

// countFlush needs its parts sorted.
func (c *Counters) countFlush(f *Flush) {
	for _, p := range f.parts {
		t := &c.Tables[p.table]
		t.Flushed.Add(uint64(len(p.rows) - p.deletions))
		t.Deleted.Add(uint64(p.deletions))
		t.FlushedBytes.Add(uint64(p.bodyBytes))
	}
}

// countCompaction leaves out a file that has only moved to another level.
func (c *Counters) countCompaction(info pebble.CompactionInfo) {
	for _, out := range info.Output.Tables {
		moved := slices.ContainsFunc(info.Input, func(in pebble.LevelInfo) bool {
			return slices.ContainsFunc(in.Tables, func(t pebble.TableInfo) bool { return t.FileNum == out.FileNum })
		})
		if !moved {
			c.Tables[out.Smallest.UserKey[0]].CompactedBytes.Add(out.Size)
		}
	}
}

// meteredFS counts the reads of the files that are opened through it.
type meteredFS struct {
	vfs.FS
	counters *Counters
}

func (fs meteredFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	if slices.Contains(opts, vfs.SequentialReadsOption) { // Pebble opens a file again for that.
		return meteredFile{f, &fs.counters.Sequential}, nil
	}
	return meteredFile{f, &fs.counters.Scattered}, nil
}

type meteredFile struct {
	vfs.File
	reads *FileReads
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.reads.add(uint64(n))
	return n, err
}
