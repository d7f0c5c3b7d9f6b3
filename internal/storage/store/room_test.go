package store

import (
	"math/rand/v2"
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
	return vfs.DiskUsage{TotalBytes: uint64(d.size.Load()), AvailBytes: uint64(d.free())}, nil
}

// scatteredBytes is a little less than scatter writes.
const scatteredBytes = enoughToCompact * 500 * 200

// scatter flushes small rows under random keys until a compaction is due. That waits for the turn which it then lacks.
func scatter(t *testing.T, fs vfs.FS) (*Store, *Turns) {
	turns := NewTurns(1, 1)
	turns.take(nil)
	s, err := Open(fs, dir, Options{Turns: turns})
	succeed(t, err)
	random := rand.NewChaCha8([32]byte{})
	for range enoughToCompact {
		for range 500 {
			row := make([]byte, 201)
			_, _ = random.Read(row[1:]) // never fails
			row[0] = 1
			s.Put(row[:20], row[20:])
		}
		mustFlush(t, s)
	}
	return s, turns
}

func TestAStoreServesAgainAfterACompactionHasFilledItsDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := newSmallDisk(scatteredBytes * 3 / 2)
		s, turns := scatter(t, fs)
		want := state{contents(s), s.Digest()}
		turns.giveBack()
		time.Sleep(time.Second)
		if s.disk.guard.err() == nil {
			t.Error("the compaction has fitted")
		}
		_ = s.Close()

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
