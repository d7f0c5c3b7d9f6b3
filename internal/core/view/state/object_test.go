package state_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/store"
)

// diary has the shape of a run: a header, and a body that grows at its end.
type diary struct {
	header uint64
	body   []byte
}

func (d *diary) SizeVT() int { return 8 + len(d.body) }

func (d *diary) MarshalToSizedBufferVT(row []byte) (int, error) {
	binary.BigEndian.PutUint64(row, d.header)
	return 8 + copy(row[8:], d.body), nil
}

func (d *diary) UnmarshalVTUnsafe(row []byte) error {
	d.header, d.body = binary.BigEndian.Uint64(row), slices.Clip(row[8:])
	return nil
}

func (d *diary) row() string {
	return string(binary.BigEndian.AppendUint64(nil, d.header)) + string(d.body)
}

func diaryKey(table state.Key, id state.ID) state.Key {
	return table.Name(id.Namespace).Name(id.Name).Uint(id.Number).In(id.Slot)
}

func sumOfDiary(now, before *diary) state.Sum {
	return state.Sum(now.header).Bytes(now.body[len(before.body):])
}

const (
	diaryTables state.Table = 0xF0
	// The third kind has a Life and an Index, which both go by the header.
	livingTable = diaryTables + 2
	diaryIndex  = diaryTables + 3
)

func (d *diary) phase() state.Phase  { return state.Phase(d.header % 5 % 3) }
func (d *diary) listedUnder() uint64 { return d.header / 5 % 3 }

// indexKey is empty for a row that is not listed.
func indexKey(key, row string) state.Key {
	var d diary
	if key[0] != byte(livingTable) || row == "" || d.UnmarshalVTUnsafe([]byte(row)) != nil || d.listedUnder() == 0 {
		return nil
	}
	k := state.Key(key)
	return state.Key{byte(diaryIndex)}.Name(k.Namespace()).Uint(d.listedUnder()).Bytes(k.Parts()...).In(k.Slot())
}

var diaries = []*state.Kind[diary]{
	state.NewKind(diaryTables, diaryKey, sumOfDiary), state.NewKind(diaryTables+1, diaryKey, sumOfDiary),
	state.NewKind(livingTable, diaryKey, sumOfDiary).Living(state.Life[diary]{
		Phase: (*diary).phase, Index: state.Index[diary]{Table: diaryIndex, Number: (*diary).listedUnder},
	}),
}

func write(o *state.Object[diary], header uint64, body string) {
	o.Edit()
	o.Value.header, o.Value.body = header, append(o.Value.body, body...)
	o.Save()
}

// objectTrial checks a Tx against a map of rows. log draws what every replica does alike, and local what each does by itself.
type objectTrial struct {
	*testing.T
	log, local *rand.Rand
	fs         vfs.FS
	dir        string
	store      *store.Store
	tx         *state.Tx
	rows       map[string]string
}

func (w *objectTrial) check(err error) {
	if err != nil {
		w.Fatal(err)
	}
}

func (w *objectTrial) use(s *store.Store, err error) {
	w.check(err)
	w.store, w.tx = s, state.Open(s)
	if w.local.IntN(2) == 0 {
		diaries[0].Collide(w.tx)
		diaries[2].Collide(w.tx)
	}
}

func anyDiary(r *rand.Rand) (kind *state.Kind[diary], id state.ID, key string) {
	table := r.IntN(len(diaries))
	id = state.ID{Namespace: "ab"[:1+r.IntN(2)], Name: "bc"[r.IntN(2):], Number: r.Uint64N(3), Slot: r.Uint32N(2)}
	return diaries[table], id, string(diaryKey(state.Key{byte(diaryTables) + byte(table)}, id))
}

// writeDirectly deletes the row if the new one is empty. Like a sweep, it has to see to the index itself.
func (w *objectTrial) writeDirectly(key, row string) {
	if old := indexKey(key, w.rows[key]); old != nil {
		w.tx.Delete(old)
	}
	if listed := indexKey(key, row); listed != nil {
		w.tx.Insert(listed, nil)
	}
	if row == "" {
		w.tx.Delete(state.Key(key))
		delete(w.rows, key)
	} else {
		w.tx.Put(state.Key(key), []byte(row))
		w.rows[key] = row
	}
}

func (w *objectTrial) discard() {
	w.change(0)
	kind, id, key := anyDiary(w.log)
	_ = w.tx.Atomically(func() *api.Error {
		if kind.Discard(w.tx, id); w.log.IntN(3) == 0 || indexKey(key, w.rows[key]) != nil {
			return new(api.Error)
		}
		delete(w.rows, key)
		return nil
	})
}

func (w *objectTrial) get(r *rand.Rand) *state.Object[diary] {
	kind, id, key := anyDiary(r)
	o := kind.Get(w.tx, id)
	want, exists := w.rows[key]
	if !exists {
		want = new(diary).row()
	}
	if string(o.Key()) != key || o.Exists() != exists || o.Value.row() != want {
		w.Fatalf("%+v is %q: %q, %v, and should be %q, %v", id, o.Key(), o.Value.row(), o.Exists(), want, exists)
	}
	return o
}

func (w *objectTrial) readRows(r *rand.Rand, key state.Key) {
	if r.IntN(2) == 0 {
		if got, _ := w.tx.Get(key); string(got) != w.rows[string(key)] {
			w.Fatalf("the row %q is %q, and should be %q", key, got, w.rows[string(key)])
		}
		return
	}
	got := map[string]string{}
	for scanned, value := range w.tx.Scan(state.Key{byte(diaryTables)}, state.Key{byte(diaryIndex + 1)}) {
		w.tx.Get(key) // This may write back the other table in the middle of the scan.
		got[string(scanned)] = string(value)
	}
	want := maps.Clone(w.rows)
	for key, row := range w.rows {
		if listed := indexKey(key, row); listed != nil {
			want[string(listed)] = ""
		}
	}
	if !maps.Equal(got, want) {
		w.Fatalf("a scan gave %q, and should give %q", got, want)
	}
}

func (w *objectTrial) change(depth int) {
	o := w.get(w.log)
	switch w.log.IntN(9) {
	case 0:
		o.Delete()
		delete(w.rows, string(o.Key()))
	case 1:
		w.readRows(w.log, o.Key())
	case 2, 3:
		if depth < 3 {
			w.atomically(depth + 1)
		}
	case 4: // An edit stays open across a failure that has saved the same object.
		o.Edit()
		o.Value.body = append(o.Value.body, 'o')
		want := o.Value.row()
		_ = w.tx.Atomically(func() *api.Error {
			write(o, 0, "undone")
			w.tx.Get(o.Key())
			return new(api.Error)
		})
		w.readRows(w.log, o.Key())
		o.Save()
		w.rows[string(o.Key())] = want
	default:
		write(o, w.log.Uint64(), fmt.Sprint(w.log.IntN(1000)))
		w.rows[string(o.Key())] = o.Value.row()
	}
}

// atomically may panic, which only the outermost recovers from.
func (w *objectTrial) atomically(depth int) {
	const bug = "a planted bug"
	before, digest := maps.Clone(w.rows), w.store.Digest()
	err := w.tx.Atomically(func() (err *api.Error) {
		if depth == 1 {
			defer func() {
				if cause := recover(); cause == bug {
					err = new(api.Error)
				} else if cause != nil {
					panic(cause)
				}
			}()
		}
		for range w.log.IntN(6) {
			w.change(depth)
		}
		switch w.log.IntN(8) {
		case 0:
			w.abandonEdit()
			panic(bug)
		case 1, 2:
			return new(api.Error)
		}
		return nil
	})
	if err == nil {
		return
	}
	if w.rows = before; w.store.Digest() != digest {
		w.Fatal("a failure has changed the digest")
	}
}

func (w *objectTrial) abandonEdit() {
	o := w.get(w.log)
	o.Edit()
	o.Value.header, o.Value.body = 13, append(o.Value.body, "never saved"...)
}

func (w *objectTrial) item() {
	w.tx.Enter("")
	switch w.log.IntN(20) {
	case 0:
		w.writeDirectly(string(w.get(w.log).Key()), "")
	case 1:
		key, d := w.get(w.log).Key(), &diary{header: w.log.Uint64()}
		w.writeDirectly(string(key), d.row())
	case 2:
		w.abandonEdit()
	case 3:
		w.discard()
	default:
		w.change(0)
		w.change(0)
	}
}

var trialOptions = store.Options{Strict: true, Repeatable: true}

// disturb comes between entries.
func (w *objectTrial) disturb() {
	switch w.local.IntN(40) {
	case 0:
		flush := w.store.Freeze()
		w.check(flush.Write())
		w.store.Finish(flush)
		if w.local.IntN(2) == 0 {
			w.check(w.store.Close())
			w.use(store.Open(w.fs, w.dir, trialOptions))
		}
	case 1:
		clone, parent := w.store.Clone(), fmt.Sprint(w.local.Uint64())
		w.dir = parent + "/state"
		w.check(w.fs.MkdirAll(parent, 0o700))
		w.check(clone.Checkpoint(w.dir, new(durable.Batch)))
		w.check(w.store.Close())
		w.use(clone.Open(w.fs, w.dir, trialOptions))
	case 2:
		w.use(w.store, nil)
	case 3, 4, 5, 6:
		w.store.LimitOverlay([]int{0, 600, 2000, 8000, math.MaxInt}[w.local.IntN(5)])
	case 9, 10, 11:
		diaries[w.local.IntN(2)].ForgetMisses(w.tx)
	case 7, 8:
		w.tx.Enter("")
		w.readRows(w.local, w.get(w.local).Key())
	default:
		w.tx.Enter("")
		w.get(w.local)
	}
}

// playObjects gives what each entry has come to.
func playObjects(t *testing.T, seed, replica uint64) (outcomes []string) {
	w := &objectTrial{
		T: t, log: rand.New(rand.NewPCG(seed, 0)), local: rand.New(rand.NewPCG(seed, replica)),
		fs: vfs.NewMem(), dir: "state", rows: map[string]string{},
	}
	w.use(store.Open(w.fs, w.dir, trialOptions))
	for range 400 {
		w.tx.Begin(statetest.Start, 1)
		for range w.log.IntN(6) {
			w.item()
		}
		w.tx.End()
		if clean, dirty := w.tx.ObjectBytes(); clean < 0 || dirty < 0 || clean+dirty > w.store.OverlayBytes() {
			t.Fatalf("objects take %d and %d bytes, and may take %d", clean, dirty, w.store.OverlayBytes())
		}
		work, _ := w.tx.EntryWork()
		outcomes = append(outcomes, fmt.Sprint("digest ", w.store.Digest(), ", work ", work, ", inserted ", w.tx.Inserted()))
		w.disturb()
	}
	w.check(w.store.Close())
	return outcomes
}

func TestObjectsAreTheirRowsWhateverIsCached(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			one, other := playObjects(t, seed, 1), playObjects(t, seed, 2)
			for i := range one {
				if one[i] != other[i] {
					t.Fatalf("entry %d has %s on one replica, and %s on the other", i, one[i], other[i])
				}
			}
		})
	}
}

func TestTheDigestTellsChangesOfObjectsApart(t *testing.T) {
	t.Parallel()
	seen := map[uint64]int{}
	for i, change := range []func(a, b *state.Object[diary]){
		func(_, _ *state.Object[diary]) {},
		func(a, _ *state.Object[diary]) { a.Delete() },
		func(a, _ *state.Object[diary]) { write(a, 0, "") },
		func(_, b *state.Object[diary]) { write(b, 0, "") },
		func(a, _ *state.Object[diary]) { write(a, 1, "") },
		func(a, _ *state.Object[diary]) { write(a, 0, "x") },
		func(a, _ *state.Object[diary]) { write(a, 0, "y") },
	} {
		s := store.NewMemory()
		tx := state.Open(s)
		change(diaries[0].Get(tx, tx.ID("a")), diaries[0].Get(tx, tx.ID("b")))
		if earlier, ok := seen[s.Digest()]; ok {
			t.Errorf("changes %d and %d have one digest", earlier, i)
		}
		seen[s.Digest()] = i
		s.Close()
	}
}

func TestACachedObjectIsChangedWithoutAllocating(t *testing.T) {
	tx := statetest.New(t)
	if n := testing.AllocsPerRun(100, func() {
		tx.Enter("a")
		write(diaries[0].Get(tx, tx.ID("b")), tx.Next(), "")
	}); n != 0 {
		t.Errorf("a change takes %v allocations", n)
	}
}

func TestLittleIsLeftForAFlushToWriteBack(t *testing.T) {
	t.Parallel()
	s, err := store.Open(vfs.NewMem(), "state", store.Options{RowCache: store.NewRowCache(1 << 30)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	tx := state.Open(s)
	for n := range uint64(20_000) {
		write(diaries[n%2].Get(tx, state.ID{Number: n / 4}), n, "body")
		tx.Enter("")
	}
	if clean, dirty := tx.ObjectBytes(); dirty == 0 || dirty > 2*state.MaxDirtyBytes || clean < dirty {
		t.Errorf("%d bytes are dirty, and %d clean", dirty, clean)
	}
}

func TestOnlyActiveObjectsOfALifeStayAndOnlySoMany(t *testing.T) {
	t.Parallel()
	s, err := store.Open(vfs.NewMem(), "state", store.Options{RowCache: store.NewRowCache(1 << 30)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	tx := state.Open(s)
	writeAll := func(count uint64, phase state.Phase, body string) {
		for n := range count {
			write(diaries[2].Get(tx, state.ID{Number: n}), 5+uint64(phase), body)
			tx.Enter("")
		}
	}
	if writeAll(100, state.Active, ""); s.Dirty() != 0 {
		t.Errorf("active objects have written %d bytes", s.Dirty())
	}
	writeAll(100, state.Resting, "")
	if clean, dirty := tx.ObjectBytes(); clean+dirty != 0 {
		t.Errorf("resting objects take %d bytes", clean+dirty)
	}
	writeAll(100, state.Active, strings.Repeat("x", state.MaxActiveBytes/90))
	if clean, dirty := tx.ObjectBytes(); clean != 0 || dirty > state.MaxActiveBytes {
		t.Errorf("%d bytes are dirty, and %d clean", dirty, clean)
	}
}

func TestLargeObjectsAtTheEndsOfEntriesStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	s, err := store.Open(vfs.NewMem(), "state", store.Options{RowCache: store.NewRowCache(32 << 20)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	tx, large := state.Open(s), strings.Repeat("x", api.MaxValueBytes)
	for _, limit := range []int{s.OverlayBytes(), 0} {
		s.LimitOverlay(limit)
		for range 16 {
			tx.Begin(statetest.Start, 1)
			a, b := state.ID{Number: tx.Next()}, state.ID{Number: tx.Next()}
			diaries[0].Get(tx, a)
			diaries[0].Get(tx, b)
			tx.Enter("")
			write(diaries[0].Get(tx, a), 1, large)
			write(diaries[0].Get(tx, b), 1, large)
			tx.End()
		}
		if clean, dirty := tx.ObjectBytes(); clean+dirty > limit {
			t.Errorf("objects take %d bytes, and may take %d", clean+dirty, limit)
		}
	}
}

func TestRowsThatAreUsedOnceAreNotCached(t *testing.T) {
	t.Parallel()
	tx := statetest.New(t)
	for n := range uint64(100) {
		write(diaries[0].Get(tx, state.ID{Number: n}), n, "body")
		tx.Enter("")
	}
	if clean, dirty := tx.ObjectBytes(); clean+dirty != 0 || statetest.Rows(tx, diaryTables, diaryTables) != 100 {
		t.Errorf("%d bytes are cached, or rows are missing", clean+dirty)
	}
}

func TestASweepTakesTheObjectsOfTheOtherHalf(t *testing.T) {
	t.Parallel()
	tx := statetest.New(t)
	kept, ceded := state.ID{Slot: 1}, state.ID{Slot: api.Slots - 1}
	write(diaries[0].Get(tx, kept), 1, "")
	write(diaries[0].Get(tx, ceded), 2, "")
	tx.Cede(&viewpb.Split{Partition: 2, Slot: api.Slots / 2, SlotEnd: api.Slots})
	for tx.SweepIsDue() {
		tx.Sweep(state.SweepEnd, false, func(*state.Tx, state.Key) {})
	}
	if diaries[0].Get(tx, kept).Value.header != 1 || diaries[0].Get(tx, ceded).Exists() || statetest.Rows(tx, diaryTables, diaryTables) != 1 {
		t.Error("the sweep has not left exactly the object of the partition's own slot")
	}
}

func TestMisuseOfAnObjectPanics(t *testing.T) {
	t.Parallel()
	within := func(tx *state.Tx, do func()) { _ = tx.Atomically(func() *api.Error { do(); return nil }) }
	misuses := map[string]func(*state.Tx, *state.Object[diary]){
		"a Save follows an Edit":     func(_ *state.Tx, o *state.Object[diary]) { o.Save() },
		"within the same Atomically": func(tx *state.Tx, o *state.Object[diary]) { o.Edit(); within(tx, o.Save) },
		"only through them":          func(tx *state.Tx, o *state.Object[diary]) { within(tx, func() { tx.Delete(o.Key()) }) },
		"across a direct write":      func(tx *state.Tx, o *state.Object[diary]) { tx.Delete(o.Key()); o.Edit() },
		"during a Scan": func(tx *state.Tx, o *state.Object[diary]) {
			for range tx.Scan(o.Key(), o.Key().End()) {
				o.Delete()
			}
		},
	}
	if invariant.Costly {
		misuses["only after an Edit"] = func(_ *state.Tx, o *state.Object[diary]) { o.Value.header++; o.Edit() }
		misuses["what it points to never does"] = func(_ *state.Tx, o *state.Object[diary]) { o.Edit(); o.Value.body[0]++; o.Save() }
	}
	for want, misuse := range misuses {
		t.Run(want, func(t *testing.T) {
			tx := statetest.New(t)
			o := diaries[0].Get(tx, tx.ID("a"))
			write(o, 1, "body")
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("the panic is %s", got)
				}
			}()
			misuse(tx, o)
		})
	}
}

// BenchmarkWriteBack gives the time for which a flush or a scan holds up the loop, when as many objects are dirty as can be.
func BenchmarkWriteBack(b *testing.B) {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	tx := state.Open(s)
	for b.Loop() {
		b.StopTimer()
		for range 8000 {
			write(diaries[0].Get(tx, state.ID{Number: tx.Next() / 2 % 100_000}), 1, "body")
			tx.Enter("")
		}
		b.StartTimer()
		tx.Get(state.Key{byte(diaryTables)})
	}
}
