package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func openForBenchmark(b *testing.B, folder string, opts Options) *Store {
	s, err := Open(vfs.Default, folder, opts)
	must(err)
	b.Cleanup(func() {
		if !s.closed.Load() {
			s.Close()
		}
	})
	return s
}

// fillWithIDs leaves their older part in the last level, and the rest in as many flushes as lie above that on average.
func fillWithIDs(b *testing.B, s *Store, ids int) {
	const young, rowsPerFlush = compactionDepth / 2, 25_000
	for n := range ids {
		s.Get(scatteredID(n))
		s.Insert(scatteredID(n), numbered(n))
		if left := ids - n - 1; left%(10*rowsPerFlush) == 0 || left <= young*rowsPerFlush && left%rowsPerFlush == 0 {
			must(flush(s))
			if left == young*rowsPerFlush {
				must(s.disk.db.Compact(b.Context(), tableStart(idsTable), tableStart(idsTable+1), false))
			}
		}
	}
}

// BenchmarkFetch reads eight rows in each fetch.
func BenchmarkFetch(b *testing.B) {
	const ids = 2_000_000
	s := openForBenchmark(b, b.TempDir(), Options{RowCache: NewRowCache(1)})
	fillWithIDs(b, s, ids)
	for _, iterators := range []string{"kept", "new"} {
		b.Run(iterators, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				s.ahead = ahead{credit: maxCredit}
				for range 8 {
					s.Want(scatteredID(rand.N(ids)))
				}
				f := s.StartFetch()
				f.Read()
				if f.Finish(); iterators == "new" {
					closeAll(s.idle.retire(nil))
				}
			}
		})
	}
}

// BenchmarkSmallRowsAmongRuns has a run go to sleep for each read of a truck. The cache has room for half as many runs as there are trucks.
func BenchmarkSmallRowsAmongRuns(b *testing.B) {
	const trucks, runBytes = 16_000, 1000
	for name, atRandom := range map[string][]byte{"two rings": {runsTable}, "one ring": nil} {
		b.Run(name, func(b *testing.B) {
			counters := new(Counters)
			s := openForBenchmark(b, b.TempDir(), Options{RowCache: NewRowCache(trucks / 2 * runBytes), ReadAtRandom: atRandom, Counters: counters})
			truck := func(n int) []byte { return append([]byte{runsTable + 1}, numbered(n)...) }
			for n := range trucks {
				s.Put(truck(n), []byte("free"))
			}
			must(flush(s))
			for n := 0; b.Loop(); n++ {
				s.Get(truck(rand.N(trucks)))
				s.Put(runKey(n), make([]byte, runBytes))
				if s.Keep(runKey(n)); n%2000 == 0 {
					must(flush(s))
				}
			}
			b.ReportMetric(float64(counters.Tables[runsTable+1].Reads[OnLoop][Found].Lookups.Load())/float64(b.N), "lookups/op")
		})
	}
}

// BenchmarkOldID gets rows of a filtered table, whose filters in Pebble would not fit the block cache.
func BenchmarkOldID(b *testing.B) {
	const ids = 12_000_000
	blocks, counters := pebble.NewCache(8<<20), new(Counters)
	defer blocks.Unref()
	s := openForBenchmark(b, b.TempDir(), Options{BlockCache: blocks, RowCache: NewRowCache(1), Counters: counters})
	fillWithIDs(b, s, ids)
	reads, bytes := counters.Scattered.Reads.Load(), counters.Scattered.Bytes.Load()
	for b.Loop() {
		s.Get(scatteredID(rand.N(ids)))
	}
	b.ReportMetric(float64(counters.Scattered.Reads.Load()-reads)/float64(b.N), "reads/op")
	b.ReportMetric(float64(counters.Scattered.Bytes.Load()-bytes)/float64(b.N), "read-B/op")
}

// BenchmarkManyFiles flushes one row into a store with as many files as a week gives it. They have one row each.
func BenchmarkManyFiles(b *testing.B) {
	for _, files := range []int{1 << 10, 1 << 15} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			const descriptors = 384
			folder, cache := b.TempDir(), NewFileCache(descriptors)
			defer cache.Close()
			s := openForBenchmark(b, folder, Options{FileCache: cache})
			ingestRows(b, s, files)
			must(s.Close())

			heap := liveHeap()
			opening := timed(func() { s = openForBenchmark(b, folder, Options{FileCache: cache}) })
			defer s.Close()
			for n := range files {
				s.Get(numbered(n))
			}
			heap = liveHeap() - heap
			listing := timed(func() { s.Parts() })
			for n := 0; b.Loop(); n++ {
				s.Put([]byte{2}, numbered(n))
				must(flush(s))
			}
			b.ReportMetric(float64(opening/time.Millisecond), "ms/open")
			b.ReportMetric(float64(listing/time.Millisecond), "ms/parts")
			b.ReportMetric(float64(heap)/float64(files), "heap-B/file")
			b.ReportMetric(float64(s.disk.late.manifestEnd.Load().bytes)/float64(files), "manifest-B/file")
			b.ReportMetric(float64(cache.open.Load()), "open-files")
		})
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// ingestRows gives each row a file of the last level.
func ingestRows(b *testing.B, s *Store, rows int) {
	drafts, paths := b.TempDir(), make([]string, rows)
	for n := range paths {
		paths[n] = fmt.Sprintf("%s/%d", drafts, n)
		file, err := vfs.Default.Create(paths[n], vfs.WriteCategoryUnspecified)
		must(err)
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.disk.segments.options)
		must(w.Set(numbered(n), nil))
		must(w.Close())
	}
	must(s.disk.db.Ingest(b.Context(), paths))
}
