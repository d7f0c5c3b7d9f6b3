package store

import (
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// smallDisk refuses writes while the store's files take up its size.
type smallDisk struct {
	vfs.FS
	files *vfs.MemFS
	size  atomic.Int64
	// unseen is how much more it claims to have free.
	unseen atomic.Int64
}

func newSmallDisk(size int64) *smallDisk {
	d := &smallDisk{files: vfs.NewMem()}
	d.size.Store(size)
	d.FS = errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && d.free() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *smallDisk) free() int64 {
	free := d.size.Load()
	names, _ := d.files.List(dir)
	for _, name := range names {
		if file, err := d.files.Stat(d.files.PathJoin(dir, name)); err == nil {
			free -= file.Size()
		}
	}
	return max(free, 0)
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size.Load()), AvailBytes: uint64(d.free() + d.unseen.Load())}, nil
}

// scatteredBytes is a little less than scatter writes.
const scatteredBytes = enoughToCompact * 500 * 200

// scatter flushes small rows under random keys until a compaction is due. That waits for the turn which it then lacks.
func scatter(t *testing.T, fs vfs.FS) (*Store, *Turns) { return scatterOf(t, fs, 181) }

func scatterOf(t *testing.T, fs vfs.FS, valueBytes int) (*Store, *Turns) {
	turns := NewTurns(1, 1)
	turns.take(nil)
	s, err := Open(fs, dir, Options{Turns: turns})
	succeed(t, err)
	random := rand.NewChaCha8([32]byte{})
	for range enoughToCompact {
		for range 500 {
			row := make([]byte, 20+valueBytes)
			_, _ = random.Read(row[1:]) // never fails
			row[0] = 1
			s.Put(row[:20], row[20:])
		}
		mustFlush(t, s)
	}
	return s, turns
}

func TestACompactionThatDoesNotFitIsPutOff(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{180, 4 * separateValues} {
		synctest.Test(t, func(t *testing.T) {
			fs := newSmallDisk(math.MaxInt32)
			s, turns := scatterOf(t, fs, valueBytes)
			s.disk.wasteful.Store(true) // so that it copies large values too
			used := fs.size.Load() - fs.free()
			fs.size.Store(used * 3 / 2)
			s.KeepFree(used)
			want := state{contents(s), s.Digest()}
			turns.giveBack()
			time.Sleep(3*maxRoomWait + time.Second)
			if m := s.disk.db.Metrics(); s.disk.guard.err() != nil || m.Compact.FailedCount != 4 || fs.free() < used*2/5 {
				t.Fatalf("after %d tries, %d of %d bytes are free again: %v", m.Compact.FailedCount, fs.free(), used/2, s.disk.guard.err())
			}
			mustFlush(t, s)
			fs.size.Store(3 * used)
			time.Sleep(maxRoomWait / 4)
			if depth := s.disk.db.Metrics().Levels[0].Sublevels; s.disk.guard.err() != nil || depth > compactionDepth/2 {
				t.Errorf("level 0 is %d deep once there is room: %v", depth, s.disk.guard.err())
			}
			succeed(t, s.Close())
			expectOneOf(t, fs, dir, []state{want})
		})
	}
}

func TestAStoreServesAgainAfterACompactionHasFilledItsDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := newSmallDisk(scatteredBytes * 3 / 2)
		fs.unseen.Store(scatteredBytes) // as under a quota
		s, turns := scatter(t, fs)
		want := state{contents(s), s.Digest()}
		turns.giveBack()
		time.Sleep(time.Second)
		if s.disk.guard.err() == nil {
			t.Error("the compaction has fitted")
		}
		_ = s.Close()

		fs.unseen.Store(0)
		s = open(t, fs, dir)
		time.Sleep(maxRoomWait / 2)
		mustFlush(t, s)
		fs.size.Store(3 * scatteredBytes)
		time.Sleep(maxRoomWait / 4)
		if err := s.disk.guard.err(); err != nil || s.disk.db.Metrics().Compact.Count == 0 {
			t.Errorf("no compaction has ended once there was room: %v", err)
		}
		succeed(t, s.Close())
		expectOneOf(t, fs, dir, []state{want})
	})
}

func TestTurnsKnowHowMuchTheNextCompactionWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, turns := scatter(t, vfs.NewMem())
		defer s.Close()
		if bytes := turns.CompactionBytes(); bytes < scatteredBytes || bytes > scatteredBytes*5/4 {
			t.Errorf("they expect %d bytes of rows that have %d", bytes, scatteredBytes)
		}
		turns.giveBack()
		time.Sleep(time.Second)
		if bytes := turns.CompactionBytes(); bytes > 0 {
			t.Errorf("they expect %d bytes after the compaction", bytes)
		}
	})
}

func TestTurnsCountTheLargeValuesThatACompactionCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keys, valueBytes, rounds = 400, 4 << 10, 6
		turns, random := NewTurns(1, 1), rand.NewChaCha8([32]byte{})
		s, err := Open(vfs.NewMem(), dir, Options{Turns: turns})
		succeed(t, err)
		defer s.Close()
		copies := 0
		for round := range rounds {
			turns.take(nil)
			for range enoughToCompact {
				for range keys / 10 {
					value, n := make([]byte, valueBytes), random.Uint64()%keys
					_, _ = random.Read(value) // never fails
					s.Put([]byte{1, byte(n), byte(n >> 8)}, value)
				}
				mustFlush(t, s)
			}
			expected, before := turns.CompactionBytes(), s.disk.db.Metrics().Total().BlobBytesCompacted
			turns.giveBack()
			time.Sleep(time.Second)
			copied := int64(s.disk.db.Metrics().Total().BlobBytesCompacted - before)
			if copied > expected || round == 0 && expected > keys*valueBytes/10 {
				t.Errorf("in round %d they expected %d bytes, and the compaction copied %d", round, expected, copied)
			}
			if copied > 0 {
				copies++
			}
		}
		if copies == 0 {
			t.Error("no compaction has copied values")
		}
	})
}

// withDeadThird has one segment, of which a third is deleted.
func withDeadThird(t *testing.T, fs vfs.FS, dir string) (_ *Store, want rows, bytes int64) {
	const count, size = 900, 1000
	s, err := Open(fs, dir, Options{MinSegmentBytes: 1})
	succeed(t, err)
	want = rows{}
	for n := range count {
		want[string(recordKey("a", n))] = string(noise(n, size))
		s.Append(recordKey("a", n), noise(n, size), 1)
	}
	mustFlush(t, s)
	for n := range count / 3 {
		s.Delete(recordKey("a", n))
		delete(want, string(recordKey("a", n)))
	}
	mustFlush(t, s)
	return s, want, count * size
}

func TestARewriteThatDoesNotFitIsPutOff(t *testing.T) {
	t.Parallel()
	for _, unseen := range []int64{0, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			fs := newSmallDisk(math.MaxInt32)
			s, want, bytes := withDeadThird(t, fs, dir)
			defer s.Close()
			fs.unseen.Store(unseen)
			fs.size.Add(bytes/2 - fs.free())
			s.SetCramped(true)
			time.Sleep(5*crampedTidyAfter + time.Millisecond)
			if err := s.disk.guard.err(); err != nil || fs.free() != bytes/2 {
				t.Fatalf("%d of %d bytes are free: %v", fs.free(), bytes/2, err)
			}
			fs.size.Add(2 * bytes)
			time.Sleep(2 * crampedTidyAfter)
			if kept := s.disk.historyBytes.Load(); int64(kept) > bytes*3/4 || !maps.Equal(contents(s), want) {
				t.Errorf("%d records take %d bytes, and %d can be read", len(want), kept, len(contents(s)))
			}
		})
	}
}

// fixedRoom is a real disk, which has hard links, and claims to have so much free.
type fixedRoom struct {
	vfs.FS
	free uint64
}

func (d fixedRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.free}, nil
}

func TestAFileThatAnotherStoreSharesIsNotRewrittenFromTheReserve(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const reserve = 80 << 20
		root := t.TempDir()
		own, other := filepath.Join(root, "own"), filepath.Join(root, "other")
		s, _, bytes := withDeadThird(t, fixedRoom{vfs.Default, reserve}, own)
		defer s.Close()
		succeed(t, s.disk.checkpoint(other))
		s.KeepFree(reserve)
		s.SetCramped(true)
		if time.Sleep(5 * crampedTidyAfter); int64(s.disk.historyBytes.Load()) < bytes {
			t.Error("it was rewritten, though that frees nothing")
		}
		succeed(t, os.RemoveAll(other))
		if time.Sleep(2 * crampedTidyAfter); int64(s.disk.historyBytes.Load()) > bytes*3/4 {
			t.Error("it was not rewritten once that would free some room")
		}
	})
}

func TestAFailedOpeningLeavesNoFiles(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	s, want, _ := withDeadThird(t, files, dir)
	succeed(t, s.Close())
	count := func() int {
		names, err := files.List(dir)
		succeed(t, err)
		return len(names)
	}
	for room, before := int32(0), count(); ; room++ {
		var writes atomic.Int32
		full := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		}))
		s, err := Open(full, dir, Options{})
		if err == nil {
			defer s.Close()
			if room == 0 || !maps.Equal(contents(s), want) {
				t.Errorf("after %d failures, %d of %d rows can be read", room, len(contents(s)), len(want))
			}
			return
		}
		if names, _ := files.List(dir); IsDamage(err) || len(names) > before {
			t.Fatalf("an opening that could write %d times has left %q, where there were %d files: %v", room, names, before, err)
		}
	}
}
