package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// located gives the segment of each row that Pebble locates on the shelf.
func located(d *disk) map[string]uint64 {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: tableStart(runsTable), UpperBound: tableStart(runsTable + 1)})
	must(err)
	all := map[string]uint64{}
	for more := it.First(); more; more = it.Next() {
		segment, err := shelvedIn(it.Key(), it.Value())
		if must(err); segment != 0 {
			all[string(it.Key())] = segment
		}
	}
	must(it.Close())
	return all
}

// checkCatalog compares the saved catalog, and the shards that are in memory, with the locators.
func checkCatalog(s *Store) error {
	d := s.disk
	d.segments.committing.Lock()
	defer d.segments.committing.Unlock()
	var want [catalogShards]int
	for key, segment := range located(d) {
		if got, known := d.catalog.find([]byte(key)); known && got != segment {
			return fmt.Errorf("the catalog has key %x in segment %d, and its locator in %d", key, got, segment)
		}
		want[d.catalog.id.Load().nameOf([]byte(key))[0]]++
	}
	for i := range d.catalog.shards {
		if shard := &d.catalog.shards[i]; !shard.away && shard.count != want[i] {
			return fmt.Errorf("shard %d has %d rows, and should have %d", i, shard.count, want[i])
		}
	}
	if budget := d.catalog.budget; budget.Used() > budget.limit {
		return fmt.Errorf("the catalog takes %d bytes of %d", budget.Used(), budget.limit)
	}
	return d.verifyValues()
}

func toured(s *Store) rows {
	got := rows{}
	for tour := s.Tour(runsTable, func([]byte) bool { return true }); tour.Step(func(key, value []byte) { got[string(key)] += string(value) }); {
	}
	return got
}

// shelfModel adds to the actions of the historyModel.
type shelfModel struct{ *model }

func TestShelfAgainstMap(t *testing.T) {
	t.Parallel()
	checkAgainstMap(t, func(m *model, actions map[string]func(*rapid.T)) {
		h, s := &historyModel{m, map[string]int{}}, shelfModel{m}
		m.keys = rapid.Custom(func(t *rapid.T) []byte { return runKey(rapid.IntRange(0, 24).Draw(t, "run")) })
		for _, name := range []string{"Miss", "Disorder", "DropOrder", "SortSome", "Forget", "Peek"} {
			delete(actions, name)
		}
		maps.Copy(actions, map[string]func(*rapid.T){
			"": h.Check, "Archive": h.Archive, "Collect": h.Collect, "Clone": h.Clone, "FlushMore": m.CompleteFlush,
			"Shelve": s.shelve, "Tour": s.tour, "CheckCatalog": s.check,
			"PutWhatLooksLikeALocator": func(t *rapid.T) { m.put(t, m.keys.Draw(t, "key"), []byte(locatorMark+"\x01\x00")) },
		})
	})
}

func (m shelfModel) shelve(*rapid.T) { m.store.Shelve(runsTable) }

func (m shelfModel) check(t *rapid.T) {
	if err := checkCatalog(m.store); err != nil {
		t.Fatal(err)
	}
}

// tour must see each row of the shelf, and nothing that the store lacks.
func (m shelfModel) tour(t *rapid.T) {
	got := toured(m.store)
	for key, value := range got {
		if want, exists := m.rows[key]; !exists || value != want {
			t.Fatalf("the tour gave %q = %q, want %q", key, value, want)
		}
	}
	m.awaitWrite(t)
	for key := range located(m.store.disk) {
		_, exists := m.rows[key]
		if _, seen := got[key]; exists && !seen {
			t.Fatalf("the tour missed %q", key)
		}
	}
}

// sleeping shelves rows after a round without a shelf. It then wakes most of them, and sheds a slot.
var sleeping = script{
	rounds: 5,
	opts:   Options{Repeatable: true, MinSegmentBytes: 1, Strict: true},
	write: func(s *Store, round int) {
		const each = 5
		if s.table(runKey(0)).setShape(singleRows); round > 0 {
			s.Shelve(runsTable)
		}
		for n := each * round; n < each*(round+1); n++ {
			if s.Put(runIn(0, n), noise(n, 60)); round < 3 {
				s.Put(runIn(1, n), noise(n, 60))
			}
			switch old := n - each; {
			case old < 0 || old%each == 0:
			case old%each == 1:
				archive(s, runIn(0, old), noise(n, 40))
			case old%each == 2:
				s.Put(runIn(0, old), noise(n, 8+round%2*minShelvedBytes))
			default:
				s.Delete(runIn(0, old))
			}
		}
		if round == 2 {
			s.Shed(runsTable, Slots{0, 1})
		}
	},
	exercised: func(s *Store) bool {
		files := s.disk.segments.filesOf(shelfTable)
		return files[0].bytes < files[len(files)-1].bytes-100 && unpurged(s, Slots{0, 1}) == 0
	},
}

func TestTheShelfSurvivesPowerLossAtEveryWrite(t *testing.T) {
	sleeping.losePowerAtEveryWrite(t, flush, nil)
}
func TestTheShelfSurvivesPowerLossInAClone(t *testing.T)     { sleeping.losePowerInAClone(t) }
func TestTheShelfSurvivesAFullDiskAtEveryWrite(t *testing.T) { sleeping.fillDiskAtEveryWrite(t) }
func TestADamagedShelfIsNeverServed(t *testing.T)            { sleeping.damageEveryFile(t) }
func TestTheShelfSurvivesAnErrorAtEveryRead(t *testing.T)    { sleeping.failEveryRead(t) }
func TestACloneHasTheShelfOfItsMoment(t *testing.T)          { sleeping.cloneAroundAFlush(t) }

// shelveMany flushes rows in some rounds, and gives them.
func shelveMany(t *testing.T, s *Store, rounds, each int) rows {
	s.Shelve(runsTable)
	want := rows{}
	for n := range rounds * each {
		s.Insert(runKey(n), noise(n, 400))
		if want[string(runKey(n))] = string(noise(n, 400)); n%each == each-1 {
			mustFlush(t, s)
		}
	}
	return want
}

func expectGets(t *testing.T, s *Store, want rows) {
	t.Helper()
	for key, value := range want {
		if got, _ := s.Get([]byte(key)); string(got) != value {
			t.Fatalf("key %x has a wrong value", key)
		}
	}
}

func TestAShelvedRowTakesOneReadAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, fs, dir)
		want := shelveMany(t, s, 2, 4000) // Each file's index has two levels.
		succeed(t, s.Close())
		counters, budget := new(Counters), NewCatalogBudget(1<<20)
		s, err := Open(fs, dir, Options{Counters: counters, Catalogs: budget})
		succeed(t, err)
		synctest.Wait()
		before := counters.Scattered.Reads.Load()
		expectGets(t, s, want)
		found := &counters.Tables[runsTable].Reads[OnLoop][Found].Disk
		expectCount(t, "reads of files", counters.Scattered.Reads.Load()-before, uint64(len(want)))
		expectCount(t, "reads of the table", found.Reads.Load(), uint64(len(want)))
		expectCount(t, "reads of the loop", s.LoopReads(), uint64(len(want)))
		if bytes, memory := int(found.Bytes.Load())/len(want), int(budget.Used())/len(want); bytes > shelfBlockBytes+400 || memory > 24 {
			t.Errorf("a row takes a read of %d bytes, and %d bytes of memory", bytes, memory)
		}
		succeed(t, s.Close())
		expectCount(t, "bytes of the budget after closing", uint64(budget.Used()), 0)
	})
}

func TestAGetWithinAScanOfTheShelfReadsNothing(t *testing.T) {
	counters := new(Counters)
	s, err := Open(vfs.NewMem(), dir, Options{Counters: counters, Repeatable: true})
	succeed(t, err)
	defer s.Close()
	want := shelveMany(t, s, 2, 100)
	for key := range s.Scan(runKey(0), runKey(200)) {
		expectGets(t, s, rows{string(key): want[string(key)]})
	}
	reads := &counters.Tables[runsTable].Reads[OnLoop]
	expectCount(t, "rows scanned", reads[Scanned].Rows.Load(), 200)
	expectCount(t, "reads of gets", reads[Found].Disk.Reads.Load(), 0)
}

func TestAShelfBeyondItsBudgetsIsReadAllTheSame(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{0, 2 << 10, 16 << 10} {
		synctest.Test(t, func(t *testing.T) {
			budget, files := NewCatalogBudget(bytes), NewFileCache(12)
			defer files.Close()
			s, err := Open(vfs.NewMem(), dir, Options{Catalogs: budget, FileCache: files, Strict: true})
			succeed(t, err)
			defer s.Close()
			want := shelveMany(t, s, 10, 100)
			synctest.Wait()
			expectGets(t, s, want)
			if succeed(t, checkCatalog(s)); !maps.Equal(toured(s), want) || files.shelved.Load() > 2 {
				t.Errorf("with %d bytes, the tour is wrong, or %d files are kept open", bytes, files.shelved.Load())
			}
			full := s.disk.segments.filesOf(shelfTable)[0].bytes
			for n := range 1000 {
				if n%10 != 0 {
					s.Delete(runKey(n))
					delete(want, string(runKey(n)))
				}
			}
			mustFlush(t, s)
			time.Sleep(4 * defaultTidyAfter)
			mustFlush(t, s)
			synctest.Wait()
			expectGets(t, s, want)
			left := uint64(0)
			for _, file := range s.disk.segments.filesOf(shelfTable) {
				left += file.bytes
			}
			if succeed(t, checkCatalog(s)); left > 2*full {
				t.Errorf("with %d bytes, the shelf still has %d bytes, where each of ten files had %d", bytes, left, full)
			}
			for key := range want {
				if _, known := s.disk.catalog.find([]byte(key)); !known && bytes == 16<<10 {
					t.Fatal("a shard has not come back, though there is room")
				}
			}
		})
	}
}

func TestOnlyAStoreThatWasToldWritesToTheShelf(t *testing.T) {
	s := memory(t)
	s.Put(runKey(1), noise(1, 400))
	archive(s, runKey(2), noise(2, 400))
	mustFlush(t, s)
	if _, closer, err := s.disk.db.Get(catalogKey); err == nil || len(s.disk.segments.filesOf(shelfTable)) > 0 {
		t.Fatal("it has a shelf", closer.Close())
	}
	s.Shelve(runsTable)
	s.Put(runKey(3), noise(3, 400))
	mustFlush(t, s)
	expectGets(t, s, rows{string(runKey(1)): string(noise(1, 400)), string(runKey(3)): string(noise(3, 400))})
	if got := located(s.disk); len(got) != 1 || got[string(runKey(3))] == 0 {
		t.Errorf("the shelf has %v", got)
	}
}

func TestASurveyShowsTheShelf(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, dir)
	want := shelveMany(t, s, 2, 100)
	for n := range 60 { // Their old rows stay in a segment.
		s.Put(runKey(100+n), noise(n, 20*n))
		want[string(runKey(100+n))] = string(noise(n, 20*n))
	}
	mustFlush(t, s)
	sums := s.Sums()
	succeed(t, s.Close())
	survey, err := OpenSurvey(fs, dir, nil)
	succeed(t, err)
	defer survey.Close()
	if got, err := survey.Sums(t.Context()); err != nil || !slices.Equal(got, sums) {
		t.Errorf("its sums are %v, %v; want %v", got, err, sums)
	}
	got := rows{}
	for row, err := range survey.Rows(tableStart(0), tableStart(ownTable)) {
		succeed(t, err)
		got[string(row.Key)] = string(row.Value)
	}
	if one, err := survey.Get(runKey(7)); err != nil || !bytes.Equal(one, noise(7, 400)) || !maps.Equal(got, want) {
		t.Errorf("it shows %d of %d rows, or wrong values: %v", len(got), len(want), err)
	}
}

func TestVerifyFindsACatalogThatDisagreesWithTheLocators(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, dir)
	shelveMany(t, s, 1, 100)
	succeed(t, s.Close())
	succeed(t, Verify(fs, dir))
	s = open(t, fs, dir)
	changes, b := new(catalogChanges), s.disk.db.NewBatch()
	changes.add(s.disk.catalog.id.Load().nameOf(runKey(7)), 0)
	succeed(t, s.disk.commit(b, drafts{changes: changes}))
	succeed(t, s.Close())
	if err := Verify(fs, dir); !IsDamage(err) {
		t.Errorf("got %v", err)
	}
}

func TestTheSavedCatalogDoesNotGrowWithItsChanges(t *testing.T) {
	t.Parallel()
	s := memory(t)
	s.Shelve(runsTable)
	const count, rounds = 200, 64
	for round := range rounds {
		for n := range count {
			s.Put(runKey(n), noise(round, minShelvedBytes))
		}
		mustFlush(t, s)
	}
	saved := 0
	for shard := range catalogShards {
		_, err := s.disk.readShard(byte(shard), func([]byte) error { saved++; return nil })
		succeed(t, err)
	}
	if succeed(t, checkCatalog(s)); saved > count*catalogShards/maxFoldsPerCommit {
		t.Errorf("it has %d rows", saved)
	}
}

// Whoever opens the store may read all of it before any of the catalog has come.
func TestRowsAreReadAndWrittenWhileTheCatalogLoads(t *testing.T) {
	t.Parallel()
	mem := vfs.NewMem()
	s := open(t, mem, dir)
	want := shelveMany(t, s, 2, 200)
	succeed(t, s.Close())
	s, err := Open(mem, dir, Options{Repeatable: true, Strict: true})
	succeed(t, err)
	defer s.Close()
	for round := range 1 + catalogShards/repeatableLoads {
		if _, known := s.disk.catalog.find(runKey(0)); known && round == 0 {
			t.Fatal("the catalog is there already")
		}
		expectGets(t, s, want)
		if !maps.Equal(toured(s), want) {
			t.Errorf("the tour of round %d is wrong", round)
		}
		for n := round; n < 400; n += 4 {
			s.Put(runKey(n), noise(n+1, 400))
			want[string(runKey(n))] = string(noise(n+1, 400))
		}
		mustFlush(t, s)
		s.disk.collect(context.Background())
		succeed(t, checkCatalog(s))
	}
}

func TestEntriesAgainstMap(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 2)), map[rowName]uint64{}
	var table entries
	for round := range 2000 {
		var changes []byte
		for range random.IntN(20) {
			name := rowName{1: byte(random.IntN(16) * 17), nameBytes - 1: byte(random.IntN(8))} // They crowd at a few homes, and wrap around.
			want[name] = uint64(random.IntN(1 + round/50%4))                                    // At times, all are removed.
			e := name.in(want[name])
			changes = append(changes, e[:]...)
		}
		maps.DeleteFunc(want, func(_ rowName, segment uint64) bool { return segment == 0 })
		table.apply(changes)
		for name, segment := range want {
			if e := name.in(0); table.slots[table.find(&e)].segment() != segment {
				t.Fatalf("round %d lost %x", round, name)
			}
		}
		if listed := slices.Collect(slices.Chunk(table.image(), entryBytes)); table.count != len(want) || len(listed) != len(want) {
			t.Fatalf("round %d left %d entries, want %d", round, table.count, len(want))
		}
	}
}
