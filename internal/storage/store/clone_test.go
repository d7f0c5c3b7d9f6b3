package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/storage/durable"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACloneHasTheRowsOfItsMomentWhereverAFlushIs(t *testing.T) { compacting.cloneAroundAFlush(t) }

func (sc script) cloneAroundAFlush(t *testing.T) {
	states := sc.states(3)
	for _, flushEnds := range []string{"before the checkpoint", "after it"} {
		fs := vfs.NewMem()
		s, err := Open(fs, dir, Options{Strict: true, MinSegmentBytes: sc.opts.MinSegmentBytes})
		succeed(t, err)
		sc.write(s, 0)
		succeed(t, flush(s))
		sc.write(s, 1)
		running := s.Freeze()
		sc.write(s, 2)
		clone := s.Clone()
		sc.write(s, 18) // replaces the rows of round 2, whose memory would then be reused
		s.Recycle()

		if flushEnds == "before the checkpoint" {
			succeed(t, running.Write())
			s.Finish(running)
		}
		var syncs durable.Batch
		succeed(t, clone.Checkpoint("scratch/clone", &syncs))
		succeed(t, syncs.Sync())
		copied, err := clone.Open(fs, "scratch/clone", Options{})
		succeed(t, err)
		if copied.Digest() != states[3].digest {
			t.Errorf("with a flush that ends %s, the clone has another digest", flushEnds)
		}
		succeed(t, copied.Close())
		expectOneOf(t, fs, "scratch/clone", states[3:])
		succeed(t, s.Close())
	}
}

func TestPowerLossAtEveryWriteOfACloneInADraft(t *testing.T) { compacting.losePowerInAClone(t) }

// The clone stays open while its draft is published, and then flushes as any store does.
func (sc script) losePowerInAClone(t *testing.T) {
	t.Parallel()
	type crash struct {
		fs        vfs.FS
		confirmed int // rounds that the clone must have
	}
	var (
		mu        sync.Mutex
		crashes   []crash
		confirmed int
	)
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	cut := func(nowConfirmed int) {
		mu.Lock()
		defer mu.Unlock()
		confirmed = max(confirmed, nowConfirmed)
		for _, percent := range []int{0, 50} {
			crashes = append(crashes, crash{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), confirmed})
		}
	}
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isWrite(op) {
			cut(0)
		}
		return nil
	}))
	s, err := Open(fs, dir, sc.opts)
	succeed(t, err)
	defer s.Close()
	sc.write(s, 0)
	succeed(t, flush(s))
	sc.write(s, 1)

	var syncs durable.Batch
	clone, draft := s.Clone(), durable.NewDraft(fs, &syncs, "node/draft", "node/child")
	succeed(t, draft.MkdirAll("node/child", 0o700))
	succeed(t, clone.Checkpoint("node/draft/store", &syncs))
	copied, err := clone.Open(draft, "node/child/store", Options{})
	succeed(t, err)
	succeed(t, draft.Publish())
	cut(2)
	sc.write(copied, 2)
	succeed(t, flush(copied))
	cut(3)
	succeed(t, copied.Close())

	states := sc.states(3)
	for _, c := range crashes {
		if _, err := c.fs.Stat("node/child"); err == nil || c.confirmed > 0 {
			expectOneOf(t, c.fs, "node/child/store", states[max(c.confirmed, 2):])
		}
	}
}

func TestACloneWaitsForNoCompactionAndHasItsStoresFilters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs, opts := vfs.NewMem(), Options{Turns: NewTurns(1, 0)}
		s, err := Open(fs, dir, opts)
		succeed(t, err)
		defer s.Close()
		const written = maxDepth + 2
		for n := range vainReadsForFilter {
			s.Get(runKey(1000 + n))
		}
		for n := range written {
			if s.Put(runKey(n), []byte("row")); n < written-1 {
				mustFlush(t, s)
			}
		}
		var syncs durable.Batch
		clone := s.Clone()
		succeed(t, errors.Join(clone.Checkpoint("scratch/clone", &syncs), syncs.Sync()))
		start := time.Now()
		copied, err := clone.Open(fs, "scratch/clone", opts)
		succeed(t, err)
		defer copied.Close()
		if waited := time.Since(start); waited >= maxFlushWait {
			t.Errorf("it waited for %v", waited)
		}
		if copied.Get(runKey(999)); copied.tables[runsTable].vainReads > 0 {
			t.Error("it looked in its files for a row that there never was")
		}
		for n := range written {
			if _, ok := copied.Get(runKey(n)); !ok {
				t.Errorf("it lacks row %d", n)
			}
		}
	})
}
