package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// withOwnRows makes a closed store with a saved catalog, which has images and changes, and with a saved filter.
func withOwnRows(t *testing.T, smallBytes int) (*vfs.MemFS, state) {
	fs := vfs.NewCrashableMem()
	s, err := Open(fs, dir, Options{Repeatable: true, MinSegmentBytes: 1, SmallBytes: smallBytes, FilterPieceKeys: 64})
	succeed(t, err)
	for n := range 100 { // These bring a filter.
		s.Get(runKey(n))
	}
	s.Put([]byte{1}, noise(1, 9000)) // An anchor restates this one.
	s.Put([]byte{2, 0, 0}, noise(2, 20_000))
	shelveMany(t, s, 3, 1500)
	if f := s.disk.filters.of[runsTable].Load(); f == nil || !f.isSaved.Load() {
		t.Fatal("no filter is saved")
	}
	want := state{contents(s), s.Digest()}
	succeed(t, s.Close())
	return fs, want
}

func cloneWithRot(t *testing.T, intact vfs.FS, path string, at int) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	_, err := vfs.Clone(intact, fs, dir, dir, vfs.CloneSync)
	succeed(t, err)
	data := slices.Clone(readFile(t, intact, path))
	data[at] ^= 1
	replaceFile(t, fs, path, data)
	return fs
}

// eachRot flips a bit in each block or so of the files that have the store's own rows.
func eachRot(t *testing.T, intact vfs.FS, visit func(fs *vfs.MemFS, path string)) {
	d, err := openToRead(intact, dir, nil)
	succeed(t, err)
	names := d.filesWithOwnRows()
	succeed(t, d.db.Close())
	for name := range names {
		path := intact.PathJoin(dir, name)
		for at := 20; at < len(readFile(t, intact, path)); at += 8 << 10 {
			visit(cloneWithRot(t, intact, path, at), path)
		}
	}
}

func TestRotInTheSavedCatalogOrFiltersIsRecomputed(t *testing.T) {
	t.Parallel()
	for _, smallBytes := range []int{0, 1 << 30} { // A small store's files have other rows too.
		intact, want := withOwnRows(t, smallBytes)
		succeed(t, readAll(intact, want))
		if CanRecompute(intact, dir, nil) {
			t.Fatal("a sound store counts as damaged")
		}
		mended, left := map[bool]int{}, 0
		eachRot(t, intact, func(fs *vfs.MemFS, path string) {
			if !CanRecompute(fs, dir, nil) || Recompute(fs, dir, Options{}) != nil {
				if left++; !IsDamage(Verify(fs, dir)) {
					t.Errorf("rot in %s is neither mended nor found", path)
				}
				return
			}
			mended[strings.HasSuffix(path, blobSuffix)]++
			succeed(t, Verify(fs, dir))
			succeed(t, readAll(fs, want))
		})
		if mended[false] < 6 || mended[true] == 0 || left == 0 {
			t.Errorf("it has mended %d tables and %d blob files, and left %d", mended[false], mended[true], left)
		}
	}
}

func TestRotInTheHeadOfTheCatalogIsRecomputed(t *testing.T) {
	t.Parallel()
	intact, want := withOwnRows(t, 0)
	heads := 0
	eachRot(t, intact, func(fs *vfs.MemFS, path string) {
		d, err := openToRead(fs, dir, nil)
		succeed(t, err)
		_, stampErr := d.readStamp(0)
		isHead := IsDamage(d.openCatalog()) && stampErr == nil
		if _ = d.db.Close(); !isHead {
			return
		}
		if heads++; !CanRecompute(fs, dir, nil) {
			t.Fatalf("rot in %s is left", path)
		}
		succeed(t, Recompute(fs, dir, Options{}))
		succeed(t, Verify(fs, dir))
		succeed(t, readAll(fs, want))
	})
	if heads == 0 {
		t.Error("no rot has met the head")
	}
}

// Only a check of whole files meets such rot.
func TestRotInOwnRowsThatHaveBeenReplacedIsRecomputed(t *testing.T) {
	t.Parallel()
	for _, smallBytes := range []int{0, 1 << 30} {
		intact, _ := withOwnRows(t, smallBytes)
		s, err := Open(intact, dir, Options{Repeatable: true, MinSegmentBytes: 1, SmallBytes: smallBytes})
		succeed(t, err)
		for _, pieces := range []string{"ab", "a"} { // Piece b keeps the first blob file alive.
			for _, piece := range []byte(pieces) {
				succeed(t, s.disk.db.Set([]byte{ownTable, 'd', piece}, noise(int(piece), 16_000), pebble.NoSync))
			}
			succeed(t, s.disk.flushMemtables())
		}
		want, outdated := state{contents(s), s.Digest()}, 0
		succeed(t, s.Close())
		eachRot(t, intact, func(fs *vfs.MemFS, path string) {
			if !strings.HasSuffix(path, blobSuffix) {
				return
			}
			d, err := openToRead(fs, dir, nil)
			succeed(t, err)
			err = d.eachRow(tableStart(0), ownSpan.End, func(_, _ []byte) error { return nil })
			_ = d.db.Close() // It may repeat the damage.
			switch can := CanRecompute(fs, dir, nil); {
			case err == nil && !can:
				t.Fatalf("rot in %s is left", path)
			case can: // A replica stops for this, so it must not be in vain.
				succeed(t, Recompute(fs, dir, Options{}))
				succeed(t, Verify(fs, dir))
				succeed(t, readAll(fs, want))
			}
			if err == nil {
				outdated++
			}
		})
		if outdated == 0 {
			t.Error("no rot has met a value that was replaced")
		}
	}
}

func TestAPowerCutWhileRecomputingLosesNoRow(t *testing.T) {
	t.Parallel()
	intact, want := withOwnRows(t, 1<<30)
	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
	)
	random := rand.New(rand.NewPCG(1, 2))
	fs := intact.CrashClone(vfs.CrashCloneCfg{})
	succeed(t, Recompute(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRemove {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: random}))
		}
		return nil
	})), dir, Options{Repeatable: true}))
	for _, crashed := range append(crashes, fs.CrashClone(vfs.CrashCloneCfg{})) {
		s := open(t, crashed, dir)
		if s.Digest() != want.digest {
			t.Error("the digest has changed")
		}
		succeed(t, s.disk.verifyValues())
		succeed(t, s.Close())
	}
}

func TestACatalogIsRecomputedInPassesIfItIsLarge(t *testing.T) {
	t.Parallel()
	fs, _ := withOwnRows(t, 0)
	d, err := openToRead(fs, dir, nil)
	succeed(t, err)
	defer d.db.Close()
	id, err := d.findShelf(true)
	succeed(t, err)
	rowsWithin := func(bytes int) (all []string) {
		succeed(t, d.ownRows(id, bytes, func(key, value []byte) error {
			all = append(all, string(key)+string(value))
			return nil
		}))
		return all
	}
	if whole := rowsWithin(recomputeBytes); len(whole) < catalogShards || !slices.Equal(whole, rowsWithin(8<<10)) {
		t.Errorf("several passes give other rows than the %d of one", len(whole))
	}
}

// The list says which rows have gone to the other half of a split, and nothing repeats it.
func TestADamagedListOfPurgesDoesNotPassForEmpty(t *testing.T) {
	t.Parallel()
	intact := vfs.NewMem()
	s, err := Open(intact, dir, Options{Repeatable: true})
	succeed(t, err)
	for table := range byte(40) {
		s.Shed(table+1, Slots{0, 1})
	}
	mustFlush(t, s)
	succeed(t, s.Close())
	blobs := 0
	eachRot(t, intact, func(fs *vfs.MemFS, path string) {
		if strings.HasSuffix(path, blobSuffix) {
			blobs++
			if s, err := Open(fs, dir, Options{Repeatable: true}); !IsDamage(err) || CanRecompute(fs, dir, nil) {
				t.Errorf("it opens with %v, and closes with %v", err, s.Close())
			}
		}
	})
	if blobs == 0 {
		t.Error("the list is in no blob file")
	}
}

func TestAStoreThatLacksABlobFileIsNotRecomputed(t *testing.T) {
	intact, _ := withOwnRows(t, 0)
	names, err := intact.List(dir)
	succeed(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, blobSuffix) }) {
		fs := vfs.NewMem()
		_, err := vfs.Clone(intact, fs, dir, dir)
		succeed(t, err)
		succeed(t, fs.Remove(fs.PathJoin(dir, name)))
		if CanRecompute(fs, dir, nil) {
			t.Errorf("it can be recomputed without %s", name)
		}
	}
}
