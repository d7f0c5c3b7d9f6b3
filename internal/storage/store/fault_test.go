package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	dir = "node/replica/store"

	// enoughToCompact is a number of flushes that sets off compactions.
	enoughToCompact = compactionDepth + 2
)

func open(t *testing.T, fs vfs.FS, dir string) *Store {
	t.Helper()
	s, err := Open(fs, dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// writeRound changes rows in three tables. Every third round has values big enough for blob files, and
// to bypass the memtable. One round makes a file that takes more than one write.
func writeRound(s *Store, round int) {
	noise, random := make([]byte, bulkWriteBytes/64), rand.NewChaCha8([32]byte{})
	for i := byte(0); round == 4 && i < 80; i++ {
		_, _ = random.Read(noise) // never fails
		s.Put([]byte{2, 16, i}, noise)
	}
	for table := byte(1); table <= 3; table++ {
		for i := range 6 {
			key := []byte{table, byte((round + i*i) % 16)}
			if i == 5 {
				s.Delete(key)
			} else if i == 1 && round%3 == 0 {
				s.Put(key, []byte(strings.Repeat(fmt.Sprint("big", round), 20<<10)))
			} else {
				s.Put(key, fmt.Append(nil, round, i))
			}
		}
	}
}

func flush(s *Store) error {
	f := s.Freeze()
	err := f.Write()
	if err == nil {
		s.Finish(f)
	}
	return err
}

// script is what a store is put through while its disk fails.
type script struct {
	write  func(s *Store, round int)
	rounds int
	opts   Options
	// exercised tells whether the store has done what the script is for.
	exercised func(*Store) bool
}

var compacting = script{writeRound, enoughToCompact, Options{}, func(s *Store) bool { return s.disk.db.Metrics().Compact.Count > 0 }}

func history(_ *testing.T, rounds int) []state { return compacting.states(rounds) }

// states returns the state after each number of rounds, from none.
func (sc script) states(rounds int) []state {
	s := NewMemory()
	defer s.Close()
	states := []state{{rows{}, 0}}
	for round := range rounds {
		sc.write(s, round)
		states = append(states, state{contents(s), s.Digest()})
	}
	return states
}

// expectOneOf opens a store and checks that it is in one of the states.
func expectOneOf(t *testing.T, fs vfs.FS, dir string, states []state) {
	t.Helper()
	s := open(t, fs, dir)
	defer s.Close()
	i := slices.IndexFunc(states, func(want state) bool { return want.digest == s.Digest() })
	if i < 0 || !maps.Equal(contents(s), states[i].rows) {
		t.Fatalf("the store is in none of the %d states it may be in (by digest: %d)", len(states), i)
	}
	if s.disk.catalog.id.Load() != nil {
		succeed(t, checkCatalog(s))
	}
	expectNoRowHidden(t, s)
}

func isWrite(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func hurriedFlush(s *Store) error {
	f := s.Freeze()
	s.Hurry()
	err := f.Write()
	if err == nil {
		s.Finish(f)
	}
	return err
}

func TestPowerLossAtEveryWrite(t *testing.T) { compacting.losePowerAtEveryWrite(t, flush, nil) }

func TestPowerLossAtEveryWriteOfAHurriedFlush(t *testing.T) {
	compacting.losePowerAtEveryWrite(t, hurriedFlush, nil)
}

// Each flush is hurried once it has synced its first table.
func TestPowerLossAtEveryWriteOfAFlushThatIsHurriedOnItsWay(t *testing.T) {
	var writing atomic.Pointer[Flush]
	var hurried atomic.Int32
	compacting.losePowerAtEveryWrite(t, func(s *Store) error {
		f := s.Freeze()
		writing.Store(f)
		err := f.Write()
		if err == nil {
			s.Finish(f)
		}
		return err
	}, func(op errorfs.Op) {
		if f := writing.Load(); f != nil && isSync(op) && strings.HasSuffix(op.Path, tableSuffix) && !f.hurried.Swap(true) {
			hurried.Add(1)
		}
	})
	if hurried.Load() == 0 {
		t.Error("no flush was hurried")
	}
}

// losePowerAtEveryWrite calls beforeWrite, unless that is nil.
func (sc script) losePowerAtEveryWrite(t *testing.T, flush func(*Store) error, beforeWrite func(errorfs.Op)) {
	t.Parallel()
	type crash struct {
		fs      vfs.FS
		flushed int32
	}
	var (
		mu      sync.Mutex
		crashes []crash
		flushed atomic.Int32
	)
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	cut := func() {
		mu.Lock()
		defer mu.Unlock()
		// Holding mu keeps a flush from both starting and ending, so at most one more has landed.
		n := flushed.Load()
		for _, kept := range []int{0, 50} {
			crashes = append(crashes, crash{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), n})
		}
	}
	s, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isWrite(op) {
			if beforeWrite != nil {
				beforeWrite(op)
			}
			cut()
		}
		return nil
	})), dir, sc.opts)
	succeed(t, err)
	for round := range sc.rounds {
		sc.write(s, round)
		if err := flush(s); err != nil {
			t.Fatal(err)
		}
		flushed.Add(1)
		cut()
	}
	awaitCompactions(s)
	if !sc.exercised(s) {
		t.Error("no file was rewritten")
	}
	s.Close()
	states := sc.states(sc.rounds + 1)
	for _, c := range crashes {
		expectOneOf(t, c.fs, dir, states[c.flushed:c.flushed+2])
	}
}

func TestCheckpointIsFrozenAndSynced(t *testing.T) {
	mem := vfs.NewCrashableMem()
	s := open(t, mem, dir)
	defer s.Close()
	writeRound(s, 0)
	f := s.Freeze()
	writeRound(s, 1)
	if err := f.Write(); err != nil {
		t.Fatal(err)
	}
	if err := f.Checkpoint("new/parent/copy"); err != nil {
		t.Fatal(err)
	}
	expectOneOf(t, mem.CrashClone(vfs.CrashCloneCfg{}), "new/parent/copy", history(t, 1)[1:])
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// hurriedCheckpoint does the store's part of a split.
func hurriedCheckpoint(s *Store, dir string) error {
	f := s.Freeze()
	s.Hurry()
	if err := f.Write(); err != nil {
		return err
	}
	return f.Checkpoint(dir)
}

func TestASyncThatWasPutOffAndFailsIsReported(t *testing.T) {
	states := history(t, 1)
	for failAt := int32(1); ; failAt++ {
		var syncsLeft atomic.Int32
		mem := vfs.NewCrashableMem()
		s := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSync(op) && syncsLeft.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		})), dir)
		writeRound(s, 0)
		syncsLeft.Store(failAt)
		err := hurriedCheckpoint(s, "copy")
		struck := syncsLeft.Swap(0) <= 0
		s.Close()
		if struck != (err != nil) {
			t.Fatalf("when sync %d fails: %v", failAt, err)
		}
		expectOneOf(t, mem.CrashClone(vfs.CrashCloneCfg{}), dir, states)
		if !struck {
			return
		}
	}
}

// The clock is a fake one, on which only syncs take time. So this counts how many come one after the other.
func TestASplitWaitsForFewSyncsHoweverManyTablesThereAre(t *testing.T) {
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		s := open(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSync(op) && slow.Load() {
				time.Sleep(time.Hour)
			}
			return nil
		})), root+"/parent")
		defer s.Close()
		for table := range byte(20) {
			s.Put([]byte{1 + table, 0}, make([]byte, separateValues))
		}
		slow.Store(true)
		began := time.Now()
		if err := hurriedCheckpoint(s, root+"/child"); err != nil {
			t.Fatal(err)
		}
		if syncs := int(time.Since(began) / time.Hour); syncs > 8 {
			t.Errorf("it waited for %d syncs in a row", syncs)
		}
	})
}

func TestDiskFullAtEveryWrite(t *testing.T) { compacting.fillDiskAtEveryWrite(t) }

// A disk that stays full shows hangs. One that fails once shows Pebble carrying on when it must not.
func (sc script) fillDiskAtEveryWrite(t *testing.T) {
	states := sc.states(sc.rounds + 1)
	for _, lasting := range []bool{true, false} {
		t.Run(fmt.Sprint("lasting=", lasting), func(t *testing.T) {
			t.Parallel()
			for failAt := int32(1); ; failAt++ {
				var writes atomic.Int32
				mem := vfs.NewMem()
				flushed, err := sc.writeUntilError(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if isWrite(op) {
						if n := writes.Add(1); n == failAt || lasting && n > failAt {
							return syscall.ENOSPC
						}
					}
					return nil
				})))
				if IsDamage(err) {
					t.Fatalf("a full disk at write %d was taken for damage: %v", failAt, err)
				}
				expectOneOf(t, mem, dir, states[flushed:flushed+2])
				if writes.Load() < failAt {
					return
				}
			}
		})
	}
}

func (sc script) writeUntilError(fs vfs.FS) (flushed int, err error) {
	s, err := Open(fs, dir, sc.opts)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	for ; flushed < sc.rounds; flushed++ {
		sc.write(s, flushed)
		if err := flush(s); err != nil {
			return flushed, err
		}
	}
	awaitCompactions(s)
	return flushed, nil
}

func TestDamageIsNeverServed(t *testing.T) { compacting.damageEveryFile(t) }

// Damage may be harmless, say to an old copy of a row. It must never give a wrong or old answer.
func (sc script) damageEveryFile(t *testing.T) {
	intact := vfs.NewMem()
	if _, err := sc.writeUntilError(intact); err != nil {
		t.Fatal(err)
	}
	want := sc.states(sc.rounds)[sc.rounds]
	names, err := intact.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	reported := map[string]int{}
	for _, name := range names {
		path := intact.PathJoin(dir, name)
		for how, data := range damages(readFile(t, intact, path)) {
			fs := vfs.NewMem()
			if _, err := vfs.Clone(intact, fs, dir, dir); err != nil {
				t.Fatal(err)
			}
			replaceFile(t, fs, path, data)
			if err := readAll(fs, want); IsDamage(err) {
				reported[strings.Fields(how)[0]]++
			} else if err != nil {
				t.Errorf("%s, %s: %v", name, how, err)
			}
		}
	}
	if len(reported) != 3 {
		t.Errorf("not every kind of damage was ever reported: %v", reported)
	}
}

// What passes is sent to other nodes. Damage that they found later would stop them all.
func TestWhatPassesVerifyCanBeRead(t *testing.T) {
	intact := vfs.NewMem()
	s := open(t, intact, dir)
	for round := range 2 {
		writeRound(s, round)
		if err := flush(s); err != nil {
			t.Fatal(err)
		}
	}
	want := state{contents(s), s.Digest()}
	names, err := intact.List(dir)
	if err = errors.Join(err, s.Close(), Verify(intact, dir)); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if !strings.HasSuffix(name, tableSuffix) && !strings.HasSuffix(name, blobSuffix) {
			continue
		}
		path := intact.PathJoin(dir, name)
		data := readFile(t, intact, path)
		for at := 0; at < len(data); at += 31 { // less than the size of any filter
			fs := vfs.NewMem()
			if _, err := vfs.Clone(intact, fs, dir, dir); err != nil {
				t.Fatal(err)
			}
			damaged := slices.Clone(data)
			damaged[at] ^= 1
			replaceFile(t, fs, path, damaged)
			if err = Verify(fs, dir); err == nil {
				err = readAll(fs, want)
			} else if IsDamage(err) {
				continue
			}
			if err != nil {
				t.Fatalf("%s, byte %d: %v", name, at, err)
			}
		}
	}
}

func TestDamageFoundByCompactionFailsTheNextFlush(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, dir)
	writeRound(s, 1)
	mustFlush(t, s)
	s.Close()
	names, err := fs.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	path := fs.PathJoin(dir, slices.Min(names)) // table 1's file
	data := readFile(t, fs, path)
	data[10] ^= 1
	replaceFile(t, fs, path, data)

	s = open(t, fs, dir)
	defer s.Close()
	for round := 0; err == nil && round < 2*enoughToCompact; round++ {
		writeRound(s, round)
		err = flush(s)
		awaitCompactions(s)
	}
	if !IsDamage(err) {
		t.Errorf("got %v, want damage", err)
	}
}

// damages returns broken copies of a file's data. Nil stands for no file.
func damages(data []byte) map[string][]byte {
	const places = 24
	broken := map[string][]byte{"missing": nil}
	for i := 0; i < places && len(data) > 0; i++ {
		at := (len(data) - 1) * i / (places - 1)
		flipped := slices.Clone(data)
		flipped[at] ^= 1 << (i % 8)
		broken[fmt.Sprint("flipped at ", at)] = flipped
		broken[fmt.Sprint("cut at ", at)] = data[:at]
	}
	return broken
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func replaceFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	if err := fs.Remove(path); err != nil {
		t.Fatal(err)
	}
	if data == nil {
		return
	}
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		t.Fatal(err)
	}
}

func readAll(fs vfs.FS, want state) (err error) {
	s, err := Open(fs, dir, Options{})
	if err != nil {
		return err
	}
	defer s.Close()
	defer func() {
		if p := recover(); p != nil {
			err = p.(Failure)
		}
	}()
	for key, value := range want.rows {
		if got, _ := s.Get([]byte(key)); string(got) != value {
			return fmt.Errorf("served a wrong value for %q", key)
		}
	}
	if s.Digest() != want.digest || !maps.Equal(contents(s), want.rows) {
		return errors.New("served wrong contents")
	}
	return nil
}

// A row that cannot be looked up must not pass for dead.
func (sc script) failEveryRead(t *testing.T) {
	t.Parallel()
	states := sc.states(sc.rounds + 1)
	for failAt := int32(1); ; failAt++ {
		var reads atomic.Int32
		mem := vfs.NewMem()
		flushed, _ := sc.writeUntilError(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && reads.Add(1) == failAt {
				return syscall.EIO
			}
			return nil
		})))
		expectOneOf(t, mem, dir, states[flushed:flushed+2])
		if reads.Load() < failAt {
			return
		}
	}
}

func TestSegmentsSurviveAnErrorAtEveryRead(t *testing.T) { expiring.failEveryRead(t) }

func TestAPurgeSurvivesAnErrorAtEveryRead(t *testing.T) { shedding.failEveryRead(t) }

func TestAPurgeSurvivesAFullDiskAtEveryWrite(t *testing.T) { shedding.fillDiskAtEveryWrite(t) }
