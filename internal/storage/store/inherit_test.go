package store

import (
	"errors"
	"maps"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

func openClone(t *testing.T, clone *Clone, fs vfs.FS, opts Options) *Store {
	t.Helper()
	var syncs durable.Batch
	succeed(t, errors.Join(clone.Checkpoint("scratch/child", &syncs), syncs.Sync()))
	child, err := clone.Open(fs, "scratch/child", opts)
	succeed(t, err)
	t.Cleanup(func() { succeed(t, child.Close()) })
	return child
}

func openRepeatable(t *testing.T, fs vfs.FS) *Store {
	s, err := Open(fs, dir, Options{Repeatable: true, MinSegmentBytes: 1})
	succeed(t, err)
	t.Cleanup(func() { succeed(t, s.Close()) })
	return s
}

func TestAShelvedRowTakesOneReadInANewClone(t *testing.T) {
	t.Parallel()
	fs, counters := vfs.NewMem(), new(Counters)
	s := openRepeatable(t, fs)
	want := shelveMany(t, s, 3, 500)
	child := openClone(t, s.Clone(), fs, Options{Repeatable: true, Counters: counters})
	before := counters.Scattered.Reads.Load()
	expectGets(t, child, want)
	expectCount(t, "reads of files", counters.Scattered.Reads.Load()-before, uint64(len(want)))
	succeed(t, checkCatalog(child))
}

func TestACloneHasTheRightCatalogWhereverItsSourcesFlushIs(t *testing.T) {
	t.Parallel()
	for _, flushEnds := range []string{"before the checkpoint", "before the opening", "after it"} {
		t.Run(flushEnds, func(t *testing.T) {
			fs := vfs.NewMem()
			s := openRepeatable(t, fs)
			want := shelveMany(t, s, 2, 300)
			for n := range 200 {
				s.Delete(runKey(n))
				s.Put(runKey(200+n), noise(1000+n, 400))
				s.Insert(runKey(600+n), noise(n, 400))
				want[string(runKey(n))], want[string(runKey(200+n))], want[string(runKey(600+n))] = "", string(noise(1000+n, 400)), string(noise(n, 400))
			}
			running := s.Freeze()
			endFlush := func(when string) {
				if when == flushEnds {
					succeed(t, running.Write())
					s.Finish(running)
				}
			}
			var syncs durable.Batch
			clone := s.Clone()
			endFlush("before the checkpoint")
			succeed(t, errors.Join(clone.Checkpoint("scratch/child", &syncs), syncs.Sync()))
			endFlush("before the opening")
			child, err := clone.Open(fs, "scratch/child", Options{Repeatable: true, Strict: true})
			succeed(t, err)
			endFlush("after it")
			expectGets(t, child, want)
			succeed(t, errors.Join(checkCatalog(child), checkCatalog(s), child.Close()))
		})
	}
}

func TestACloneDoesNotTakeACatalogThatIsBeingPurged(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := openRepeatable(t, fs)
	s.Shelve(runsTable)
	for n := range 400 {
		s.Insert(runIn(uint16(n%4), n), noise(n, 400))
	}
	mustFlush(t, s)
	s.Shed(runsTable, Slots{0, 2})
	running := s.Freeze()
	var syncs durable.Batch
	clone := s.Clone()
	succeed(t, errors.Join(clone.Checkpoint("scratch/child", &syncs), syncs.Sync(), running.Write()))
	s.Finish(running)
	child, err := clone.Open(fs, "scratch/child", Options{Repeatable: true})
	succeed(t, err)
	succeed(t, errors.Join(checkCatalog(child), child.Close()))
}

func TestACloneAsksItsFilesNothingThatItsSourceHadInMemory(t *testing.T) {
	t.Parallel()
	fs, counters := vfs.NewMem(), new(Counters)
	s := openRepeatable(t, fs)
	for n := range 300 {
		s.Put(runKey(n), []byte("old"))
	}
	mustFlush(t, s)
	for n := range 100 {
		s.Delete(runKey(n))
	}
	mustFlush(t, s)
	for range s.Scan(runKey(0), runKey(101)) { // This finds the gap.
	}
	for s.WantExcerpts(tableStart(runsTable), runKey(100), runKey(100), 1000); s.Wants(); {
		f := s.StartFetch()
		f.Read()
		f.Finish()
	}
	s.Delete(runKey(150))
	s.Put(runKey(151), []byte("new"))
	want := contents(s)

	child := openClone(t, s.Clone(), fs, Options{Repeatable: true, Counters: counters})
	got := rows{}
	for key, value := range child.Scan(runKey(0), runKey(300)) {
		got[string(key)] = string(value)
	}
	if !maps.Equal(got, want) {
		t.Errorf("the clone has %d rows, which are not its source's %d", len(got), len(want))
	}
	expectGets(t, child, rows{string(runKey(150)): "", string(runKey(151)): "new"})
	for outcome := range counters.Tables[runsTable].Reads[OnLoop] {
		expectCount(t, "look-ups: "+Outcome(outcome).String(), counters.Tables[runsTable].Reads[OnLoop][outcome].Lookups.Load(), 0)
	}
}

func TestNoShortcutOfACloneHidesItsUnflushedRows(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := openRepeatable(t, fs)
	s.Put(runKey(100), []byte("old"))
	mustFlush(t, s)
	s.Put(runKey(101), []byte("frozen"))
	s.Put(runKey(102), []byte("frozen"))
	s.Freeze()
	for range s.Scan(runKey(0), runKey(50)) { // This finds a gap.
	}
	s.Put(runKey(20), []byte("in the gap"))
	s.Put(runKey(101), []byte("active"))
	s.Delete(runKey(102))
	child := openClone(t, s.Clone(), fs, Options{Repeatable: true})
	expectGets(t, child, rows{string(runKey(20)): "in the gap", string(runKey(101)): "active", string(runKey(102)): ""})
}

func TestABorrowedFilterHasTheKeysOfTheFilesAndTheUnflushedOnes(t *testing.T) {
	forBothKindsOfID(t, func(t *testing.T, id func(int) []byte) {
		const flushed, frozen, all = 3000, 3200, 3400
		s := openFiltered(t, vfs.NewMem(), dir, 1<<20)
		book(t, s, id, 0, flushed, 0)
		mustFlush(t, s)
		for n := flushed; n < all; n++ {
			if s.Insert(id(n), nil); n == frozen {
				s.Freeze()
			}
		}
		clone, standIn := s.Clone(), new(filter)
		for _, l := range clone.tables {
			if l.id == id(0)[0] {
				standIn.borrowed.Store(clone.borrowFilter(l))
			}
		}
		lacking := 0
		for n := range 2 * all {
			if lacks := standIn.lacks(xxhash.Sum64(id(n)), id(n)); lacks && n < all {
				t.Fatalf("it lacks key %d", n)
			} else if lacks {
				lacking++
			}
		}
		if lacking < all*9/10 {
			t.Errorf("it lacks only %d of %d absent keys", lacking, all)
		}
	})
}
