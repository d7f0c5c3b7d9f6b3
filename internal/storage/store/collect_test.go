package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

// flushSegments gives a store segments of one record each.
func flushSegments(t *testing.T, s *Store, count, size int) rows {
	want := rows{}
	for n := range count {
		value := noise(n, size)
		want[string(recordKey("a", n))] = string(value)
		s.Append(recordKey("a", n), value, 1)
		mustFlush(t, s)
		synctest.Wait()
	}
	return want
}

func TestOnlySegmentsBeyondTheYoungOnesAreMerged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, err := Open(fs, dir, Options{MinSegmentBytes: 1, tinySegmentBytes: 1})
		succeed(t, err)
		want := flushSegments(t, s, youngFiles+2*mergeFiles, 100)
		young := segmentNames(t, s)[2*mergeFiles:]
		time.Sleep(3 * defaultTidyAfter)
		if files := segmentNames(t, s); !slices.Equal(files[1:], young) {
			t.Errorf("there are %d files, and not one before the %d young ones", len(files), len(young))
		}
		digest := s.Digest()
		succeed(t, s.Close())
		expectOneOf(t, fs, dir, []state{{rows: want, digest: digest}})
	})
}

func TestTinySegmentsAreMergedAsFastAsTheyCome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(vfs.NewMem(), dir, Options{MinSegmentBytes: 1})
		succeed(t, err)
		defer s.Close()
		want := flushSegments(t, s, 3*filesPerRound, 100)
		if files := len(segmentNames(t, s)); files > filesPerRound || !maps.Equal(contents(s), want) {
			t.Errorf("%d records are in %d files, and %d can be read", len(want), files, len(contents(s)))
		}
	})
}

// Every file is rewritten again and again, which no collector would find worth it.
func TestRowsOutlastRewritesBesideFlushesAndCopies(t *testing.T) {
	t.Parallel()
	const rounds = 8
	states, fs := expiring.states(rounds), vfs.NewCrashableMem()
	s, err := Open(fs, dir, Options{MinSegmentBytes: 1, tidyAfter: time.Hour})
	succeed(t, err)
	defer s.Close()
	ctx, stop := context.WithCancel(t.Context())
	var rewriting sync.Mutex // A MemFS deadlocks if it is cloned while it makes a link.
	var collector sync.WaitGroup
	defer collector.Wait()
	defer stop()
	expiring.write(s, 0)
	mustFlush(t, s)
	collector.Go(func() {
		for n := 0; n < 20*rounds && ctx.Err() == nil; n++ {
			s.disk.segments.mu.Lock()
			files := s.disk.segments.tables[byte(runsTable+n%2)].files
			files = slices.Clone(files[n/2%len(files):])
			s.disk.segments.mu.Unlock()
			rewriting.Lock()
			err := s.disk.rewrite(ctx, files[:min(1+n%3/2, len(files))], true)
			if rewriting.Unlock(); err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	for round := 1; round < rounds; round++ {
		expiring.write(s, round)
		want, f, written := states[round+1:][:1], s.Freeze(), make(chan error, 1)
		if round%2 == 0 {
			s.Hurry()
		}
		clone := s.Clone()
		go func() { written <- f.Write() }()
		var syncs durable.Batch
		cloned := clone.Checkpoint("scratch/clone", &syncs)
		for range 20 {
			if !maps.Equal(contents(s), want[0].rows) {
				t.Errorf("the rows are wrong during flush %d", round)
			}
		}
		succeed(t, errors.Join(<-written, cloned, syncs.Sync()))
		succeed(t, f.Checkpoint("scratch/checkpoint"))
		s.Finish(f)
		copied, err := clone.Open(fs, "scratch/clone", Options{})
		succeed(t, err)
		succeed(t, copied.Close())
		rewriting.Lock()
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		rewriting.Unlock()
		for _, dir := range []string{dir, "scratch/checkpoint", "scratch/clone"} {
			expectOneOf(t, crashed, dir, want)
		}
		succeed(t, fs.RemoveAll("scratch"))
	}
}

func TestALongHistoryIsMergedIntoLargerFiles(t *testing.T) {
	for count, want := range map[int]int{1000: 0, 100_000: 51} {
		files := slices.Repeat([]*segmentFile{{bytes: 5 << 20}}, count)
		if got := worthMerging(files, smallAmong(files)); got != want {
			t.Errorf("of %d files of 5 MiB, %d are merged into one, want %d", count, got, want)
		}
	}
}
