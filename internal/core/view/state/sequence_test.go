package state

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/storage/store"
)

const sequenceTables Table = 0xE0

// The index is how many numbers a table's places have.
var sequenced = []Table{Sequenced(sequenceTables, 0), Sequenced(sequenceTables+1, 1), Sequenced(sequenceTables+2, 2)}

func flushStore(t testing.TB, s *store.Store) {
	flush := s.Freeze()
	if err := flush.Write(); err != nil {
		t.Fatal(err)
	}
	s.Finish(flush)
}

func openForSequences(t testing.TB) *Tx {
	s := store.NewMemory()
	t.Cleanup(func() { _ = s.Close() })
	tx := Open(s)
	tx.Begin(Time{Now: 1}, 1)
	return tx
}

// sequenceTrial checks a Tx against a map of rows. log draws what every replica does alike, and local what each does by itself.
type sequenceTrial struct {
	*testing.T
	log, local *rand.Rand
	tx         *Tx
	rows       map[string]string
}

func drawPlace(r *rand.Rand, prefix Key) (Place, string) {
	at, key := Place{Rest: Key([]string{"", "\x00", "a name of some length", "a name of some size"}[r.IntN(4)]).In(r.Uint32N(2))}, slices.Clone(prefix)
	if prefix.Table() > sequenceTables {
		at.Major = r.Uint64N(4)
		key = key.Uint(at.Major)
	}
	if prefix.Table() > sequenceTables+1 {
		at.Minor = r.Uint64N(2)
		key = key.Uint(at.Minor)
	}
	return at, string(key.Bytes(at.Rest...))
}

func drawPrefix(r *rand.Rand) Key { return Key{byte(sequenced[r.IntN(3)]), byte(r.IntN(2))} }

// firstKey gives to if [from, to) is empty.
func (w *sequenceTrial) firstKey(from, to string) string {
	for key := range w.rows {
		if from <= key && key < to {
			to = key
		}
	}
	return to
}

func (w *sequenceTrial) scan(r *rand.Rand, between func()) {
	prefix := drawPrefix(r)
	s, left := w.tx.Sequence(prefix), 1+r.IntN(30)
	from, fromKey := drawPlace(r, prefix)
	to, toKey := drawPlace(r, prefix)
	if r.IntN(2) == 0 {
		to, toKey = LastPlace, string(prefix.End())
	}
	s.Scan(from, to, func(at Place, value []byte) bool {
		got, want := string(s.table.keyOf(s, &at)), w.firstKey(fromKey, toKey)
		if got != want || want == toKey || string(value) != w.rows[want] {
			w.Fatalf("a scan gave %q: %q, and should give %q: %q", got, value, want, w.rows[want])
		}
		between()
		fromKey, left = got+"\x00", left-1
		return left > 0
	})
	if missed := w.firstKey(fromKey, toKey); left > 0 && missed != toKey {
		w.Fatalf("a scan has missed %q", missed)
	}
}

func (w *sequenceTrial) compareRows() {
	got := map[string]string{}
	for key, value := range w.tx.store.Scan(Key{byte(sequenceTables)}, Key{byte(sequenceTables + 3)}) {
		got[string(key)] = string(value)
	}
	if !maps.Equal(got, w.rows) {
		w.Fatalf("the store has %q, and should have %q", got, w.rows)
	}
}

func (w *sequenceTrial) change(depth int) {
	if w.local.IntN(60) == 0 {
		w.compareRows()
	}
	prefix := drawPrefix(w.log)
	at, key := drawPlace(w.log, prefix)
	s, value := w.tx.Sequence(prefix), strings.Repeat(fmt.Sprint(w.log.IntN(10)), 20*w.log.IntN(3))
	old, exists := w.rows[key]
	if w.local.IntN(30) == 0 {
		s.brevity = minBrevity
	}
	switch kind := w.log.IntN(12); {
	case kind < 3 && !exists:
		s.Insert(at, []byte(value))
		w.rows[key] = value
	case kind < 4:
		s.Put(at, []byte(value))
		w.rows[key] = value
	case kind < 8:
		s.Delete(at)
		delete(w.rows, key)
		if end := string(prefix.End()); w.firstKey(key, end) == end && w.local.IntN(2) == 0 {
			s.NoneFrom(at)
		}
	case kind < 9:
		if got, ok := s.Get(at); ok != exists || string(got) != old || (got == nil) != (old == "") {
			w.Fatalf("%q is %q, %v, and should be %q, %v", key, got, ok, old, exists)
		}
	case depth > 2:
	case kind < 10:
		w.scan(w.log, func() { w.change(depth + 2) })
	default:
		before := maps.Clone(w.rows)
		_ = w.tx.Atomically(func() *api.Error {
			for range w.log.IntN(20) {
				w.change(depth + 1)
			}
			if w.log.IntN(2) == 0 {
				return nil
			}
			w.rows = before
			return new(api.Error)
		})
	}
}

func runSequenceTrial(t *testing.T, seed, replica uint64) (digest uint64, work int) {
	w := &sequenceTrial{t, rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, replica)), openForSequences(t), map[string]string{}}
	s := w.tx.store
	for entry := range int64(100) {
		w.tx.Begin(Time{Now: 2 + entry}, 1)
		for range w.log.IntN(20) {
			w.tx.Enter("")
			w.change(0)
		}
		if _, key := drawPlace(w.log, drawPrefix(w.log)); w.log.IntN(10) == 0 { // as a sweep does
			w.tx.Delete(Key(key))
			delete(w.rows, key)
		}
		w.tx.End()
		entryWork, _ := w.tx.EntryWork()
		work += entryWork
		switch w.local.IntN(20) {
		case 0:
			flushStore(t, s)
		case 1:
			w.tx = Open(s)
		case 2:
			s.LimitOverlay([]int{0, 16 << 10, math.MaxInt, math.MaxInt}[w.local.IntN(4)])
		case 3, 4:
			w.scan(w.local, func() {})
		}
	}
	w.compareRows()
	return s.Digest(), work
}

func TestSequencesActAsRowsWhateverIsInMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		digest, work := runSequenceTrial(t, seed, 1)
		if otherDigest, otherWork := runSequenceTrial(t, seed, 2); digest != otherDigest || work != otherWork {
			t.Fatalf("seed %d: one replica has the digest %x and the work %d, and another %x and %d", seed, digest, work, otherDigest, otherWork)
		}
	}
}

func TestAShortLivedRowCostsTheStoreNothing(t *testing.T) {
	tx := openForSequences(t)
	prefix, value, n := Key{byte(sequenced[1])}, []byte("value"), uint64(10)
	tx.Sequence(prefix).NoneFrom(Place{})
	pass := func() {
		tx.Enter("")
		n++
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, value)
		tx.Sequence(prefix).Delete(Place{Major: n - 10, Rest: NoSlot})
	}
	if allocations := testing.AllocsPerRun(1000, pass); allocations != 0 || tx.store.Dirty() != 0 {
		t.Errorf("a row took %v allocations, and the store holds %d bytes", allocations, tx.store.Dirty())
	}
}

func TestADeletionAndItsUndoReadNothing(t *testing.T) {
	t.Parallel()
	tx, prefix, at := openForSequences(t), Key{byte(sequenced[1])}, Place{Major: 1, Rest: NoSlot}
	tx.Sequence(prefix).Put(at, []byte("value"))
	flushStore(t, tx.store)
	before := tx.store.ReadTime()
	_ = tx.Atomically(func() *api.Error {
		tx.Sequence(prefix).Delete(at)
		tx.sequences.WriteBack(prefix[0])
		return new(api.Error)
	})
	read := tx.store.ReadTime() - before
	if value, _ := tx.Sequence(prefix).Get(at); string(value) != "value" || read != 0 || tx.store.Dirty() != 0 {
		t.Errorf("the row is %q after %v of reads, and the store holds %d bytes", value, read, tx.store.Dirty())
	}
}

func TestALongSequenceStaysWithinItsMemory(t *testing.T) {
	t.Parallel()
	const rows = 4 * maxStoredRows
	tx := openForSequences(t)
	prefix, table := Key{byte(sequenced[1])}, tx.sequences.byTable[sequenced[1]]
	table.limit, table.limitAt = maxSequenceBytes, tx.Now
	tx.Sequence(prefix).NoneFrom(Place{})
	for n := range uint64(rows) {
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, nil)
		tx.Enter("")
	}
	var n uint64
	s := tx.Sequence(prefix)
	if table.fresh > maxFreshRows || s.stored > 2*maxStoredRows {
		t.Errorf("%d fresh rows and %d stored ones are in memory", table.fresh, s.stored)
	}
	s.Scan(Place{}, LastPlace, func(at Place, _ []byte) bool {
		n++
		return at.Major == n-1 && s.stored <= 2*maxStoredRows
	})
	if n != rows {
		t.Errorf("a scan ended at row %d of %d, with %d stored ones in memory", n, rows, s.stored)
	}
}

func TestASequenceKeepsItsRowsFreshOnlyWhileTheyAreShortLived(t *testing.T) {
	t.Parallel()
	const life = 100
	tx := openForSequences(t)
	prefix, table := Key{byte(sequenced[1])}, tx.sequences.byTable[sequenced[1]]
	table.limit, table.limitAt = maxSequenceBytes, tx.Now
	var n uint64
	for ; n < 2*maxFreshRows+life; n++ {
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, nil)
		tx.Enter("")
	}
	if table.fresh > maxFreshRows/sampledRows+1 {
		t.Errorf("%d lasting rows are fresh", table.fresh)
	}
	flushStore(t, tx.store)
	for ; n < 3*maxFreshRows; n++ {
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, nil)
		tx.Sequence(prefix).Delete(Place{Major: n - life, Rest: NoSlot})
		tx.Enter("")
	}
	if table.fresh != life {
		t.Errorf("%d of %d short-lived rows are fresh", table.fresh, life)
	}
}

func TestALargeItemLeavesATableNoMoreMemoryThanItsShare(t *testing.T) {
	t.Parallel()
	const rows, limit = 500, 8 << 10
	tx := openForSequences(t)
	prefix, table := Key{byte(sequenced[1])}, tx.sequences.byTable[sequenced[1]]
	table.limit, table.limitAt = limit, tx.Now
	for n := range uint64(rows) {
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, make([]byte, 200))
	}
	tx.Enter("")
	kept, found := 0, 0
	for i := range table.rows {
		kept += table.rows[i].weight()
	}
	tx.Sequence(prefix).Scan(Place{}, LastPlace, func(Place, []byte) bool {
		found++
		return true
	})
	if kept > (maxRoomFactor+1)*limit || found != rows {
		t.Errorf("the table has kept %d bytes, and has %d of %d rows", kept, found, rows)
	}
}

func TestTheDigestCoversEveryPartOfASequencesRow(t *testing.T) {
	t.Parallel()
	seen := map[uint64]int{}
	for changed := range 7 {
		var part [7]byte
		part[changed] = 1
		tx := openForSequences(t)
		s, at := tx.Sequence(Key{byte(sequenced[2]), part[0]}), Place{uint64(part[1]), uint64(part[2]), Key{0, part[3]}}
		if s.Insert(at, part[4:5]); part[5] == 1 {
			s.Delete(at)
		}
		seen[tx.store.Digest()] = changed
	}
	if len(seen) != 7 {
		t.Errorf("only the changes %v have digests of their own", slices.Sorted(maps.Values(seen)))
	}
}
