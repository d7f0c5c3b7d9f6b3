package store

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// counted opens a store whose block cache has that size.
func counted(t testing.TB, blockCacheBytes int64) (*Store, *Counters) {
	c, blocks := new(Counters), pebble.NewCache(blockCacheBytes)
	defer blocks.Unref()
	s, err := Open(vfs.NewMem(), "store", Options{
		Counters: c, BlockCache: blocks, RowCache: NewRowCache(64 << 10), Repeatable: true, MinSegmentBytes: 1, ReadAtRandom: []byte{1},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s, c
}

func incompressible(bytes int) []byte {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return value
}

func inTable(table byte, n int) []byte { return append([]byte{table}, numbered(n)[1:]...) }

func expectCount(t *testing.T, what string, got, want uint64) {
	t.Helper()
	if got != want {
		t.Errorf("%d %s were counted, and there were %d", got, what, want)
	}
}

// Each row fills a block, so the file system tells how many reads there must be.
func TestReadsAreCountedByTablePlaceAndOutcome(t *testing.T) {
	const rows, rowBytes = 40, 10 << 10
	s, c := counted(t, 64<<20)
	for i := range rows {
		s.Put(numbered(2*i), incompressible(rowBytes))
		s.Put(inTable(2, i), nil)
	}
	mustFlush(t, s)
	s.Get(numbered(0)) // which opens the file, and reads its filter and its index
	reads := &c.Tables[1].Reads
	found, before, bytesBefore := &reads[OnLoop][Found], c.Scattered.Reads.Load(), reads[OnLoop][Found].Disk.Bytes.Load()

	for range 2 { // The second time, a cache has them.
		for i := 1; i < 10; i++ {
			s.Get(numbered(2 * i))
		}
	}
	expectCount(t, "reads on the loop", found.Disk.Reads.Load(), 10)
	expectCount(t, "reads of files", c.Scattered.Reads.Load()-before, 9)
	expectCount(t, "whole rows' bytes", (found.Disk.Bytes.Load()-bytesBefore)/rowBytes, 9)

	s.Get(numbered(3))
	expectCount(t, "vain look-ups", reads[OnLoop][Absent].Lookups.Load(), 1)
	expectCount(t, "reads for them", reads[OnLoop][Absent].Disk.Reads.Load(), 0)

	for i := 10; i < 15; i++ {
		s.Want(numbered(2 * i))
	}
	f := s.StartFetch()
	f.Read()
	f.Finish()
	expectCount(t, "reads beside the loop", reads[Beside][Found].Disk.Reads.Load(), 5)
	expectCount(t, "rows beside the loop", reads[Beside][Found].Rows.Load(), 5)

	before = c.Scattered.Reads.Load() + c.Sequential.Reads.Load()
	for range s.ScanNoFurther(numbered(2*20), numbered(2*rows)) {
	}
	scanned := &reads[OnLoop][Scanned]
	expectCount(t, "scans", scanned.Lookups.Load(), 1)
	expectCount(t, "scanned rows", scanned.Rows.Load(), 20)
	ofScan := c.Scattered.Reads.Load() + c.Sequential.Reads.Load() - before
	expectCount(t, "reads of the scan", scanned.Disk.Reads.Load(), ofScan)
	expectCount(t, "of the store's own reads on its loop", s.LoopReads(), 10+ofScan)

	for tour := s.Tour(2, func([]byte) bool { return true }); tour.Step(func(_, _ []byte) {}); {
	}
	expectCount(t, "rows of a tour", c.Tables[2].Reads[Beside][Scanned].Rows.Load(), rows)
	expectCount(t, "gets in the other table", c.Tables[2].Reads[OnLoop][Found].Lookups.Load(), 0)
}

func TestReadsOfSegmentsAndBlobFilesAreCounted(t *testing.T) {
	const rowBytes = 100 << 10
	s, c := counted(t, 1)
	s.Put(inTable(2, 0), incompressible(rowBytes))
	s.Put(inTable(3, 0), incompressible(rowBytes))
	s.Archive(inTable(3, 0))
	mustFlush(t, s)
	for _, table := range []byte{2, 3} {
		s.Get(inTable(table, 0))
		expectCount(t, "rows' bytes", c.Tables[table].Reads[OnLoop][Found].Disk.Bytes.Load()/rowBytes, 1)
	}
	expectCount(t, "reads of a locator and its segment", c.Tables[3].Reads[OnLoop][Found].Disk.Reads.Load(), 2)
}

func TestAFetchedRowCountsAsUsedOnce(t *testing.T) {
	s, c := counted(t, 64<<20)
	for i := range 10 {
		s.Put(numbered(i), nil)
	}
	mustFlush(t, s)
	for i := range 10 {
		s.Want(numbered(i))
	}
	f := s.StartFetch()
	f.Read()
	f.Finish()
	for range 3 {
		for i := range 4 {
			s.Get(numbered(i))
		}
	}
	expectCount(t, "fetched rows", c.Tables[1].Fetched.Load(), 10)
	expectCount(t, "used rows", c.Tables[1].Used.Load(), 4)
	expectCount(t, "gets on the loop", c.Tables[1].Reads[OnLoop][Found].Lookups.Load(), 0)
}

func TestTheReadsOfAnOvertakenFetchCountOnTheLoop(t *testing.T) {
	s, c := counted(t, 64<<20)
	for i := range 10 {
		s.Put(numbered(i), nil)
	}
	mustFlush(t, s)
	for i := range 10 {
		s.Want(numbered(i))
	}
	for i := range 10 {
		s.Get(numbered(i))
	}
	expectCount(t, "gets on the loop", c.Tables[1].Reads[OnLoop][Found].Lookups.Load(), 10)
	expectCount(t, "gets beside it", c.Tables[1].Reads[Beside][Found].Lookups.Load(), 0)
}

func TestOnlyWhatReachesTheDiskCountsAsFlushed(t *testing.T) {
	s, c := counted(t, 64<<20)
	s.Put(numbered(1), make([]byte, 100))
	s.Put(numbered(2), make([]byte, 100))
	s.Put(numbered(2), make([]byte, 50))
	s.Insert(numbered(3), make([]byte, 100))
	s.Delete(numbered(3))
	s.Append([]byte("\x02s\x00a"), make([]byte, 10), 1)
	s.Append([]byte("\x02s\x00b"), make([]byte, 20), 1)
	mustFlush(t, s)
	s.Delete(numbered(1))
	mustFlush(t, s)
	expectCount(t, "flushed rows", c.Tables[1].Flushed.Load(), 2)
	expectCount(t, "deletions", c.Tables[1].Deleted.Load(), 1)
	expectCount(t, "flushed bytes", c.Tables[1].FlushedBytes.Load(), uint64(3*len(numbered(0))+150))
	expectCount(t, "appended rows", c.Tables[2].Flushed.Load(), 2)
	expectCount(t, "appended bytes", c.Tables[2].FlushedBytes.Load(), 2*4+30)
}

func TestACompactionCountsForItsTable(t *testing.T) {
	const rows, rowBytes = 10, 10 << 10
	s, c := counted(t, 1)
	for range compactionDepth {
		expectCount(t, "bytes before any compaction", c.Tables[1].CompactedBytes.Load(), 0)
		for i := range rows {
			s.Put(numbered(i), incompressible(rowBytes))
		}
		mustFlush(t, s)
	}
	expectCount(t, "compacted rows' bytes", c.Tables[1].CompactedBytes.Load()/rowBytes, rows)
	expectCount(t, "bytes of another table", c.Tables[2].CompactedBytes.Load(), 0)
	expectCount(t, "reads on the loop", s.LoopReads(), 0)
}
