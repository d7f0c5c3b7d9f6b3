package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const largeValues, largeBytes = 200, 50_000

// withLargeValues has each of ten blob files hold values from all over the table.
func withLargeValues(t *testing.T, fs vfs.FS) *Store {
	s := open(t, fs, dir)
	for i := range largeValues {
		if s.Put(numbered(i*37%largeValues), noise(i, largeBytes)); i%20 == 19 {
			mustFlush(t, s)
		}
	}
	return s
}

func deleteHalf(t *testing.T, s *Store) {
	for i := range largeValues / 2 {
		s.Delete(numbered(2 * i))
	}
	mustFlush(t, s)
}

// idle does what the ticks of a replica do.
func idle(s *Store, span time.Duration) {
	for range span / time.Second {
		time.Sleep(time.Second)
		s.DropFreedFiles()
	}
}

func requireSound(t *testing.T, s *Store, fs vfs.FS, want state) {
	t.Helper()
	for _, part := range s.Parts() {
		succeed(t, part.Check(fs))
	}
	succeed(t, s.Close())
	expectOneOf(t, fs, dir, []state{want})
	succeed(t, Verify(fs, dir))
}

func TestDeletingHalfOfTheLargeValuesGivesRoomBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := withLargeValues(t, fs)
		deleteHalf(t, s)
		want := state{contents(s), s.Digest()}
		if time.Sleep(time.Hour); s.Bytes() < largeValues*largeBytes {
			t.Error("files were rewritten while an older build may have to read them")
		}
		s.AllowBlobRewrites()
		if time.Sleep(3 * defaultTidyAfter); s.Bytes() > 150*largeBytes {
			t.Errorf("100 values of %d bytes take %d", largeBytes, s.Bytes())
		}
		requireSound(t, s, fs, want)
	})
}

func TestLargeValuesAmongManySmallOnesGiveAFullDiskItsRoomBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := newSmallDisk(math.MaxInt32)
		s := withLargeValues(t, fs)
		s.AllowBlobRewrites()
		for i := range 50 * largeValues {
			s.Put(numbered(largeValues+i), nil)
		}
		deleteHalf(t, s)
		want, used := state{contents(s), s.Digest()}, fs.size.Load()-fs.free()
		s.KeepFree(used)
		fs.size.Store(used + 10*largeBytes) // Half of that is less than what is alive in any file.
		s.SetCramped(true)
		if idle(s, 3*maxRoomWait); s.Err() != nil || fs.free() < 8*largeBytes {
			t.Errorf("rewrites that do not fit have left %d bytes free: %v", fs.free(), s.Err())
		}
		fs.size.Store(used + 30*largeBytes)
		if idle(s, maxRoomWait); fs.free() < 100*largeBytes {
			t.Errorf("only %d bytes are free", fs.free())
		}
		requireSound(t, s, fs, want)
	})
}

func TestARewriteOfADamagedBlobFileFailsOnlyItsStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := withLargeValues(t, fs)
		deleteHalf(t, s)
		time.Sleep(3 * defaultTidyAfter)
		for _, file := range s.disk.blobFiles() {
			f, err := fs.OpenReadWrite(fs.PathJoin(dir, file.name), vfs.WriteCategoryUnspecified)
			succeed(t, err)
			_, err = f.WriteAt(make([]byte, 4*largeBytes), 8*largeBytes)
			succeed(t, err)
			succeed(t, f.Close())
		}
		s.AllowBlobRewrites()
		if time.Sleep(3 * defaultTidyAfter); !IsDamage(s.Err()) {
			t.Errorf("the store's error is %v", s.Err())
		}
		_ = s.Close()
	})
}

func TestAStoreOutlastsAFailureOfEachWriteOfARewrite(t *testing.T) {
	t.Parallel()
	for failing, failed := int64(1), true; failed; failing++ {
		synctest.Test(t, func(t *testing.T) {
			var left atomic.Int64
			files := vfs.NewMem()
			s := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Load() > 0 && left.Add(-1) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})), dir)
			for i := range 30 {
				s.Put(numbered(i), noise(i, largeBytes))
			}
			mustFlush(t, s)
			deleteHalf(t, s)
			want := state{contents(s), s.Digest()}
			time.Sleep(3 * defaultTidyAfter)
			left.Store(failing)
			s.AllowBlobRewrites()
			s.SetCramped(true)
			time.Sleep(2 * crampedTidyAfter)
			if failed = left.Swap(0) == 0; !failed && s.Bytes() > 16*largeBytes {
				t.Errorf("without a failure, %d bytes are left", s.Bytes())
			}
			_ = s.Close()
			expectOneOf(t, files, dir, []state{want})
		})
	}
}

func TestValuesOutlastRewritesOfTheirBlobFilesAndPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			fs, random, want, rewrites := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0)), rows{}, int64(0)
			for life := range 3 {
				s := open(t, fs, dir)
				s.AllowBlobRewrites()
				s.SetCramped(true)
				for round := range 6 {
					for range 300 {
						key, value := numbered(random.IntN(2000)), noise(random.Int(), separateValues<<random.IntN(8)+random.IntN(100))
						s.Put(key, value)
						want[string(key)] = string(value)
					}
					for _, key := range slices.Sorted(maps.Keys(want)) {
						if random.IntN(4) == 0 {
							s.Delete([]byte(key))
							delete(want, key)
						}
					}
					mustFlush(t, s)
					time.Sleep(crampedTidyAfter) // So the next step races with the rewrites.
					if round == 3 {
						copied := fmt.Sprint("copy", life)
						succeed(t, s.disk.checkpoint(copied))
						succeed(t, Verify(fs, copied))
					}
				}
				if !maps.Equal(contents(s), want) {
					t.Fatalf("seed %d: the rows have changed", seed)
				}
				rewrites += s.disk.db.Metrics().Compact.BlobFileRewriteCount
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				digest := s.Digest()
				succeed(t, s.Close())
				expectOneOf(t, fs, dir, []state{{want, digest}})
			}
			if rewrites < 10 {
				t.Errorf("seed %d has had only %d rewrites", seed, rewrites)
			}
		})
	}
}
