package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

const idsTable, idSlots = 1, 4

// scatteredID and risingID are the two ways in which users name things. Both end with a slot.
func scatteredID(n int) []byte { return slottedID(bits.Reverse32(uint32(n)), n) }
func risingID(n int) []byte    { return slottedID(uint32(n), n) }

func slottedID(name uint32, n int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{idsTable}, name), 0, byte(n%idSlots))
}

func forBothKindsOfID(t *testing.T, test func(t *testing.T, id func(int) []byte)) {
	t.Run("scattered", func(t *testing.T) { t.Parallel(); test(t, scatteredID) })
	t.Run("rising", func(t *testing.T) { t.Parallel(); test(t, risingID) })
}

func filterOptions(budget int) Options {
	return Options{Repeatable: true, Filters: NewFilterBudget(budget), FilterPieceKeys: 512, Counters: new(Counters)}
}

func openFiltered(t *testing.T, fs vfs.FS, dir string, budget int) *Store {
	t.Helper()
	s, err := Open(fs, dir, filterOptions(budget))
	succeed(t, err)
	t.Cleanup(func() {
		if !s.closed.Load() {
			s.Close()
		}
	})
	return s
}

// book writes the ids [from, to) as a view does, and deletes those that are kept ids older, unless that is 0.
func book(t *testing.T, s *Store, id func(int) []byte, from, to, kept int) {
	t.Helper()
	for n := from; n < to; n++ {
		if !s.kept[idsTable].Excludes(id(n)) {
			s.Get(id(n))
			s.Insert(id(n), nil)
		}
		if kept > 0 && n >= kept {
			s.Delete(id(n - kept))
		}
		if n%1000 == 999 {
			mustFlush(t, s)
		}
	}
}

// expectFiltered looks for absent ids that lie among the first so many, and checks the filter against the rows.
func expectFiltered(t *testing.T, s *Store, id func(int) []byte, among int, mostVainPercent uint64) {
	t.Helper()
	const tries = 4000
	vain := &s.disk.counters.Tables[idsTable].Reads[OnLoop][Absent].Lookups
	before := vain.Load()
	s.table(id(0)).gaps = gaps{}
	for n := range tries {
		s.Get(slices.Insert(id(n*among/tries), 5, 'x', byte(n)))
	}
	if got := vain.Load() - before; got*100 > mostVainPercent*tries {
		t.Errorf("%d of %d absent ids were looked for in the files", got, tries)
	}
	expectNoRowHidden(t, s)
}

func expectNoRowHidden(t testing.TB, s *Store) {
	t.Helper()
	for key := range contents(s) {
		s.table([]byte(key)).filter.load()
		if _, ok := s.Get([]byte(key)); !ok {
			t.Fatalf("the row %x is hidden", key)
		}
	}
}

func TestAFilterGrowsAndIsInEveryCopyOfItsStore(t *testing.T) {
	forBothKindsOfID(t, func(t *testing.T, id func(int) []byte) {
		const ids, budget = 20_000, 1 << 20
		fs := vfs.NewMem()
		s := openFiltered(t, fs, dir, budget)
		book(t, s, id, 0, ids+500, 0)
		expectFiltered(t, s, id, ids, 2)

		f := s.Freeze()
		book(t, s, id, ids+500, ids+900, 0)
		var syncs durable.Batch
		clone := s.Clone()
		succeed(t, errors.Join(clone.Checkpoint("scratch/child", &syncs), syncs.Sync(), f.Write(), f.Checkpoint("snapshot")))
		s.Finish(f)
		child, err := clone.Open(fs, "scratch/child", filterOptions(budget))
		succeed(t, err)
		expectFiltered(t, child, id, ids, 2)
		succeed(t, errors.Join(child.Close(), s.Close()))

		restoring := open(t, fs, "snapshot") // It knows nothing of the node's options.
		restoring.Put([]byte{localTable}, nil)
		succeed(t, errors.Join(flush(restoring), restoring.Close()))
		for _, dir := range []string{dir, "snapshot", "scratch/child"} {
			s := openFiltered(t, fs, dir, budget)
			expectFiltered(t, s, id, ids, 2)
			book(t, s, id, ids+1000, ids+4000, 0)
			succeed(t, s.Close())
			expectFiltered(t, openFiltered(t, fs, dir, budget), id, ids, 2)
		}
	})
}

func TestAFilterShedsWhatWasDeleted(t *testing.T) {
	forBothKindsOfID(t, func(t *testing.T, id func(int) []byte) {
		const kept, ids = 10_000, 60_000
		s := openFiltered(t, vfs.NewMem(), dir, 1<<20)
		expectAtMost := func(bytes int64) {
			t.Helper()
			if got := s.disk.filters.budget.Bytes(); got > bytes {
				t.Errorf("the filter takes %d bytes, want at most %d", got, bytes)
			}
			if got := filterRowBytes(t, s); got > 2*bytes {
				t.Errorf("its rows take %d bytes, want at most %d", got, 2*bytes)
			}
		}
		book(t, s, id, 0, ids, kept)
		expectFiltered(t, s, id, ids, 2)
		expectAtMost(4 * kept)

		s.Shed(idsTable, Slots{0, 1})
		book(t, s, id, ids, ids+8000, 0)
		expectFiltered(t, s, id, ids, 2)
		expectAtMost(4 * (kept + 8000) / idSlots)

		succeed(t, s.Close())
		if held := s.disk.filters.budget.Bytes(); held != 0 {
			t.Errorf("a closed store holds %d bytes of the budget", held)
		}
	})
}

func filterRowBytes(t *testing.T, s *Store) (bytes int64) {
	succeed(t, s.disk.eachRow(filtersKey, []byte{ownTable, 'g'}, func(key, value []byte) error {
		bytes += int64(len(key) + len(value))
		return nil
	}))
	return bytes
}

func TestPastItsBudgetAFilterOnlyGetsCoarser(t *testing.T) {
	forBothKindsOfID(t, func(t *testing.T, id func(int) []byte) {
		const ids = 30_000
		fs := vfs.NewMem()
		for i, c := range []struct {
			budget      int
			vainPercent uint64
		}{{ids, 20}, {ids / 2, 60}, {1 << 20, 60}} { // A byte for each id, and then a restart with less memory.
			s := openFiltered(t, fs, dir, c.budget)
			if i == 0 {
				book(t, s, id, 0, ids, 0)
			}
			expectFiltered(t, s, id, ids, c.vainPercent)
			book(t, s, id, ids+i*1000, ids+(i+1)*1000, 0)
			if got := s.disk.filters.budget.Bytes(); got > int64(c.budget) {
				t.Errorf("the filter takes %d bytes of %d", got, c.budget)
			}
			succeed(t, s.Close())
		}
		s := openFiltered(t, fs, dir, 1<<20)
		book(t, s, id, ids+3000, ids+15_000, 0)
		expectFiltered(t, s, id, ids, 2)
	})
}

func TestASavedFilterThatMayLackRowsIsMadeAnew(t *testing.T) {
	const ids = 5000
	spoil := func(kind byte) func(*testing.T, *Store) {
		return func(t *testing.T, s *Store) {
			succeed(t, s.disk.db.Set(filterRowKey(idsTable, kind, 1<<40), []byte{0xFF}, pebble.NoSync))
			succeed(t, s.disk.flushMemtables())
		}
	}
	for name, harm := range map[string]func(*testing.T, *Store){
		"a build without saved filters has flushed": func(t *testing.T, s *Store) {
			s.disk.filters.of[idsTable].Store(nil)
			for n := range 100 {
				s.Put(scatteredID(2*ids+n), nil)
			}
			mustFlush(t, s)
		},
		"a piece makes no sense": spoil(pieceRow),
		"a note makes no sense":  spoil(noteRow),
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			s := openFiltered(t, fs, dir, 1<<20)
			book(t, s, scatteredID, 0, ids, 0)
			harm(t, s)
			succeed(t, s.Close())

			s = openFiltered(t, fs, dir, 1<<20)
			expectNoRowHidden(t, s)
			book(t, s, scatteredID, ids, ids+3000, 0)
			succeed(t, s.Close())
			expectFiltered(t, openFiltered(t, fs, dir, 1<<20), scatteredID, ids, 2)
		})
	}
}

func TestPowerLossAtEveryWriteOfAFilter(t *testing.T) {
	script{
		write: func(s *Store, round int) {
			const perRound = 40
			for n := round * perRound; n < (round+1)*perRound; n++ {
				s.Get(scatteredID(n))
				s.Put(scatteredID(n), nil)
				if n >= 3*perRound && n%2 == 0 {
					s.Delete(scatteredID(n - 3*perRound))
				}
			}
		},
		rounds: 8, opts: Options{Filters: NewFilterBudget(256), FilterPieceKeys: 16},
		exercised: func(s *Store) bool { return len(s.tables[idsTable].filter.index.Load().pieces) > 4 },
	}.losePowerAtEveryWrite(t, flush, nil)
}

func TestPebbleKeepsNoLargeFilterOfAFilteredTableBelowLevel0(t *testing.T) {
	t.Parallel()
	s := openFiltered(t, vfs.NewMem(), dir, 1<<20)
	book(t, s, scatteredID, 0, 1000, 0)
	for n := 1000; n < 2*maxDeepFilterKeys; n++ {
		s.Put(scatteredID(n), nil)
		s.Put(append([]byte{idsTable + 1}, scatteredID(n)...), nil)
	}
	mustFlush(t, s)
	s.Put(append([]byte{idsTable + 1}, scatteredID(0)...), nil)
	mustFlush(t, s)
	succeed(t, s.disk.db.Compact(t.Context(), tableStart(idsTable), tableStart(idsTable+2), false))
	levels, err := s.disk.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(tableStart(idsTable), tableStart(idsTable+2)))
	succeed(t, err)
	var sizes [2]uint64
	for _, file := range slices.Concat(levels...) {
		sizes[file.Smallest.UserKey[0]-idsTable] += file.Properties.FilterSize
	}
	if sizes[0] > 100 || sizes[1] < maxDeepFilterKeys {
		t.Errorf("Pebble's filters take %d bytes for the table with one of its own, and %d for the other", sizes[0], sizes[1])
	}
	for n := 0; n < 2*maxDeepFilterKeys; n += 97 {
		if _, ok := s.Get(scatteredID(n)); !ok {
			t.Fatalf("row %d is hidden", n)
		}
	}
}

func FuzzFilterRows(f *testing.F) {
	whole := &piece{id: 1, start: "\x01", words: newWords(3, 1)}
	f.Add(whole.appendTo(nil), appendNote(nil, whole.id, nil, 1, 1, []uint32{7}))
	f.Add(whole.appendTo(nil), appendNote(nil, 0, []byte{1, 2}, 1, 0, []uint32{7}))
	f.Fuzz(func(_ *testing.T, saved, notes []byte) {
		if p, err := parsePiece(1, saved); err == nil {
			_ = newPieceIndex([]*piece{p}).replay(map[uint64]*piece{1: p}, 1<<60, notes)
		}
	})
}

// BenchmarkNewID looks for an id and writes it, in a store that has just been opened on many.
func BenchmarkNewID(b *testing.B) {
	for _, ids := range []int{0, 2_000_000} {
		b.Run(fmt.Sprint(ids), func(b *testing.B) {
			folder, counters := b.TempDir(), new(Counters)
			write := func(from, to int) {
				s, err := Open(vfs.Default, folder, Options{Counters: counters})
				if err != nil {
					b.Fatal(err)
				}
				defer s.Close()
				for n := from; n < to; n++ {
					s.Get(scatteredID(n))
					if s.Insert(scatteredID(n), nil); n%50_000 == 49_999 {
						must(flush(s))
					}
				}
			}
			write(0, ids)
			vain := &counters.Tables[idsTable].Reads[OnLoop][Absent].Lookups
			vain.Store(0)
			b.ResetTimer()
			write(ids, ids+b.N)
			b.ReportMetric(float64(vain.Load())/float64(b.N), "lookups/op")
		})
	}
}

// Its bits may be set in the folded piece, and not in the one that is saved.
func TestARowThatIsWrittenWithLittleMemoryIsFoundWithMore(t *testing.T) {
	const ids = 10_000
	fs := vfs.NewMem()
	for i, budget := range []int{1 << 20, ids / 2, 1 << 20} {
		s := openFiltered(t, fs, dir, budget)
		if i == 0 {
			book(t, s, scatteredID, 0, ids, 0)
		}
		expectNoRowHidden(t, s)
		book(t, s, scatteredID, ids+30*i, ids+30*(i+1), 0)
		succeed(t, errors.Join(flush(s), s.Close()))
	}
}

func TestAFilterThatWasSavedWithMoreMemoryIsNeverHeldWhole(t *testing.T) {
	t.Parallel()
	const ids, budget = 60_000, 30_000
	fs := vfs.NewMem()
	roomy := filterOptions(1 << 20)
	roomy.FilterPieceKeys = 192
	s, err := Open(fs, dir, roomy)
	succeed(t, err)
	book(t, s, scatteredID, 0, ids, 0)
	succeed(t, s.Close())

	s = openFiltered(t, fs, dir, budget)
	pieces, err := (&filter{disk: s.disk, table: idsTable}).read()
	succeed(t, err)
	size := 0
	for _, p := range pieces {
		size += 8 * len(p.words)
	}
	if size > 2*budget {
		t.Errorf("a filter took %d bytes while it was read, with a budget of %d", size, budget)
	}
	expectNoRowHidden(t, s)
}

func TestFiltersYieldTheirMemoryToTheCatalogs(t *testing.T) {
	t.Parallel()
	const ids, both = 20_000, 100_000
	opts := filterOptions(0)
	opts.Catalogs = NewCatalogBudget(both * 4 / 5)
	opts.Filters = NewFilterBudgetBeside(opts.Catalogs, both)
	s, err := Open(vfs.NewMem(), dir, opts)
	succeed(t, err)
	defer s.Close()
	book(t, s, scatteredID, 0, ids, 0)
	expectFiltered(t, s, scatteredID, ids, 2)

	opts.Catalogs.take(both*4/5, opts.Catalogs.Limit())
	book(t, s, scatteredID, ids, ids+1000, 0)
	if got := opts.Filters.Bytes() + opts.Catalogs.Used(); got > both {
		t.Errorf("filters and catalogs take %d bytes of %d", got, both)
	}
	expectFiltered(t, s, scatteredID, ids, 25)
}

// Every signal asks a table that most clusters never write to.
func TestATableThatIsOnlyReadGetsAFilterToo(t *testing.T) {
	for _, rows := range []int{0, 3000} {
		s := memory(t)
		for n := range rows {
			s.Put(numbered(-n-2), nil)
		}
		mustFlush(t, s)
		const rounds, perRound = 4, 1000
		vain := 0
		for round := range rounds {
			vain = s.table(numbered(0)).vainReads
			for n := range perRound {
				s.Get(numbered(round*perRound + n))
			}
			s.Put([]byte{2, 0, 0}, nil)
			mustFlush(t, s)
		}
		if vain = s.tables[1].vainReads - vain; vain > perRound/20 {
			t.Errorf("beside %d rows, %d of %d absent keys were looked for on disk", rows, vain, perRound)
		}
		s.Put(numbered(-1), nil)
		mustFlush(t, s)
		for n := range rows + 1 {
			if _, ok := s.Get(numbered(-n - 1)); !ok {
				t.Fatalf("row %d is hidden", n)
			}
		}
	}
}
