package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func memory(t *testing.T) *Store {
	s := NewMemory()
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func mustFlush(t *testing.T, s *Store) {
	t.Helper()
	if err := flush(s); err != nil {
		t.Fatal(err)
	}
}

func numbered(n int) []byte { return binary.BigEndian.AppendUint32([]byte{1}, uint32(n)) }

func TestShortLivedRowLeavesNothingToFlush(t *testing.T) {
	s := memory(t)
	s.Insert(numbered(1), []byte("queued"))
	s.Put(numbered(1), []byte("leased"))
	if s.Dirty() == 0 {
		t.Error("a write left nothing dirty")
	}
	s.Delete(numbered(1))
	if dirty, f := s.Dirty(), s.Freeze(); dirty != 0 || len(f.parts) != 0 {
		t.Errorf("%d dirty bytes in %d tables, want none", dirty, len(f.parts))
	}
}

func TestRewrittenRowTakesNoNewMemory(t *testing.T) {
	s, key, value := memory(t), numbered(1), make([]byte, 500)
	rewrite := func() {
		s.Peek(key)
		s.Put(key, value)
		s.Recycle()
	}
	rewrite()
	if allocations := testing.AllocsPerRun(100, rewrite); allocations > 0 {
		t.Errorf("%v allocations for each write", allocations)
	}
}

func TestScanGoesOnWithoutSeeking(t *testing.T) {
	const length = 100
	s := memory(t)
	for n := range length {
		s.Insert(numbered(2*n), nil)
	}
	mustFlush(t, s)
	for n := range length - 1 {
		var got []string
		for key := range s.Scan(numbered(max(2*n-1, 0)), []byte{2}) {
			if got = append(got, string(key)); len(got) == 2 {
				break
			}
		}
		if got[0] != string(numbered(2*n)) || got[1] != string(numbered(2*n+2)) {
			t.Fatalf("scan %d gave %q", n, got)
		}
	}
	if seeks := s.tables[1].files.ranges.Stats().ForwardSeekCount[pebble.InterfaceCall]; seeks != 1 {
		t.Errorf("%d seeks, want 1", seeks)
	}
}

func TestDigestFollowsWritesAndNothingElse(t *testing.T) {
	plain := memory(t)
	fs := vfs.NewMem()
	busy := open(t, fs, dir)
	for round := range 5 {
		writeRound(plain, round)
		p := busy.Savepoint()
		writeRound(busy, 99)
		busy.RollBack(p)
		writeRound(busy, round)
		busy.Put([]byte{localTable, 1}, []byte("applied index"))
		mustFlush(t, busy)
		busy.Close()
		busy = open(t, fs, dir)
	}
	defer busy.Close()
	busy.Delete([]byte{localTable, 1})
	if plain.Digest() != busy.Digest() || !maps.Equal(contents(plain), contents(busy)) {
		t.Error("the same writes gave different digests, or rows")
	}

	digests := map[uint64]bool{}
	writes := []func(s *Store){
		func(s *Store) { s.Delete(numbered(1)) },
		func(s *Store) { s.Put(numbered(1), nil) },
		func(s *Store) { s.Put(numbered(1), []byte("a")) },
		func(s *Store) { s.Put(numbered(2), []byte("a")) },
	}
	for _, write := range writes {
		s := memory(t)
		write(s)
		digests[s.Digest()] = true
	}
	if len(digests) != len(writes) {
		t.Error("different writes gave the same digest")
	}
}

// Reading the head of a queue must not step over the rows deleted before it again and again, whether
// they are in memory or on disk, nor after a flush that caught a short-lived row at the very head.
func TestQueueHeadIsFoundWithoutWalking(t *testing.T) {
	const length = 5000
	s := memory(t)
	for n := 1; n <= length; n++ {
		s.Insert(numbered(n), nil)
	}
	mustFlush(t, s)
	table, steps := s.tables[1], 0
	for n := 1; n <= length; n++ {
		before := table.walked()
		var head string
		for key := range s.Scan([]byte{1}, []byte{2}) {
			head = string(key)
			break
		}
		steps += table.walked() - before
		if head != string(numbered(n)) {
			t.Fatalf("the head is %q, want row %d", head, n)
		}
		s.Delete(numbered(n))
		if n%100 == 0 {
			s.Insert(numbered(0), nil)
			mustFlush(t, s)
			s.Delete(numbered(0))
		}
	}
	if steps > length*4*longWalk {
		t.Errorf("%d pops stepped over %d rows", length, steps)
	}
}

func TestScanNoFurtherLeavesLaterDeletedRowsAlone(t *testing.T) {
	s := memory(t)
	for n := 100; n < 1000; n++ {
		s.Delete(numbered(n))
	}
	mustFlush(t, s)
	for key := range s.ScanNoFurther(numbered(0), numbered(100)) {
		t.Fatalf("found %q in an empty range", key)
	}
	if steps := s.tables[1].walked(); steps > longWalk {
		t.Errorf("the scan stepped over %d rows", steps)
	}
}

func TestAScanThatEndsInTheFrozenLayerLeavesLaterDeletedRowsAlone(t *testing.T) {
	s := memory(t)
	for n := 100; n < 1000; n++ {
		s.Insert(numbered(n), nil)
	}
	mustFlush(t, s)
	for n := 100; n < 1000; n++ {
		s.Delete(numbered(n))
	}
	s.Insert(numbered(1), nil)
	s.Freeze()
	var head string
	for key := range s.ScanNoFurther(numbered(0), numbered(1000)) {
		head = string(key)
		break
	}
	if steps := s.tables[1].walked(); head != string(numbered(1)) || steps > longWalk {
		t.Errorf("the scan found %q, and stepped over %d rows", head, steps)
	}
}

func TestGrowingTableDoesNotPileUpFiles(t *testing.T) {
	s := memory(t)
	anchor := []byte{1, 0xFF, 0xFF, 0xFF, 0xFF}
	s.Put(anchor, []byte("a row like any other"))
	for n := range 5 * compactionDepth {
		s.Insert(numbered(n), nil)
		mustFlush(t, s)
		awaitCompactions(s)
	}
	if files := s.disk.db.Metrics().Total().TablesCount; files > 2*(compactionDepth+1) {
		t.Errorf("%d files for two tables", files)
	}
	if value, _ := s.Get(anchor); string(value) != "a row like any other" {
		t.Errorf("the row at the anchor became %q", value)
	}
}

func TestARowAtTheAnchorIsKeptThoughEarlierFlushesFoundNone(t *testing.T) {
	s := memory(t)
	anchor := []byte{1, 0xFF, 0xFF, 0xFF, 0xFF}
	for _, key := range [][]byte{numbered(0), anchor, numbered(1)} {
		s.Put(key, []byte("kept"))
		mustFlush(t, s)
	}
	value, closer, err := s.disk.db.Get(anchor) // The store itself might answer from its cache.
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	if string(value) != "kept" {
		t.Errorf("the row at the anchor became %q", value)
	}
}

func TestGapsAreBounded(t *testing.T) {
	s, want := memory(t), rows{}
	for n := range 4 * maxGaps {
		s.Insert(numbered(3*n), nil)
		want[string(numbered(3*n))] = ""
	}
	mustFlush(t, s)
	for n := range 4 * maxGaps {
		for key := range s.Scan(numbered(3*n+1), numbered(3*n+3)) {
			t.Fatalf("found %q in an empty range", key)
		}
		s.Insert(numbered(3*n+2), nil)
		want[string(numbered(3*n+2))] = ""
	}
	mustFlush(t, s)
	if n := len(s.tables[1].gaps.list); n != maxGaps {
		t.Errorf("%d gaps, want %d", n, maxGaps)
	}
	if !maps.Equal(contents(s), want) {
		t.Error("forgetting gaps changed the contents")
	}
}

// Hashes are cut to a few values here, so that keys collide, while two stores share the cache and
// the log wraps many times.
func TestRowCacheIsNeverWrong(t *testing.T) {
	for _, mask := range []uint64{1<<64 - 1, 7<<positionBits | 3} {
		c, hits := NewRowCache(1), 0
		shares, wants := []cacheShare{c.share(), c.share()}, []map[string]string{{}, {}}
		for i := range uint64(200_000) {
			r := xxhash.Sum64(numbered(int(i)))
			key := numbered(int(r % 600))
			hash := xxhash.Sum64(key) & mask
			c, want := shares[r>>20%2], wants[r>>20%2]
			if r>>32%4 == 0 {
				want[string(key)] = fmt.Sprintf("%*d", r>>40%300, i)
				flushed := new(spares).newRow(replaced, key, []byte(want[string(key)]))
				flushed.keep = r>>24%2 == 0
				c.follow(hash, flushed, flushed.keep)
				continue
			}
			value, exists := want[string(key)]
			got, ok, known := c.get(hash, key)
			if !known {
				c.offer(hash, key, []byte(value), exists)
				continue
			}
			hits++
			if ok != exists || string(got) != value {
				t.Fatalf("cached %q = %q, want %q", key, got, value)
			}
		}
		if hits == 0 {
			t.Error("the cache never hit")
		}
	}
}

func TestScanOfOldRowsSortsNoLayer(t *testing.T) {
	s := memory(t)
	for n := range 20 {
		s.Put(numbered(n), nil)
		if n == 9 {
			mustFlush(t, s)
		}
	}
	for key := range s.Scan(numbered(0), numbered(20)) {
		if sorted, old := s.tables[1].active.order != nil, key[4] < 10; sorted == old {
			t.Fatalf("at row %d the active layer is sorted: %v", key[4], sorted)
		}
	}
}

func TestOnlyAnOrderThatAScanHadToMakeOutlivesItsLayer(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		s := memory(t)
		s.Put(numbered(1), nil)
		if ahead {
			s.SortSome(numbered(0), 10)
		}
		for range s.Scan(numbered(0), numbered(2)) {
		}
		mustFlush(t, s)
		if sorted := s.tables[1].active.order != nil; sorted == ahead {
			t.Errorf("sorted ahead of the scan: %v; the next layer is sorted: %v", ahead, sorted)
		}
	}
}

func TestASmallLayerDropsItsOrderBetweenScansUntilItGrows(t *testing.T) {
	s := memory(t)
	sorted := func() bool { return s.tables[1].active.order != nil }
	scan := func() (rows int) {
		for range s.Scan(numbered(0), numbered(10*smallLayer)) {
			rows++
		}
		return rows
	}
	churn := func() {
		for range 2 * smallLayer {
			s.Insert(numbered(2), nil)
			s.Delete(numbered(2))
		}
	}
	s.Put(numbered(1), nil)
	for range 2 {
		if rows := scan(); rows != 1 || !sorted() {
			t.Fatalf("a scan found %d rows, and left the layer sorted: %v", rows, sorted())
		}
		if churn(); sorted() {
			t.Fatal("a small layer keeps an order that nobody uses")
		}
	}
	for n := range smallLayer {
		s.Put(numbered(3+n), nil)
	}
	if churn(); !sorted() {
		t.Error("a large layer has no order, so its next scan would hold up the loop")
	}
}

func TestKeptRowIsNotReadFromDisk(t *testing.T) {
	s, value := memory(t), make([]byte, 2*maxReadRow)
	s.Put(numbered(1), value)
	s.Keep(numbered(1))
	s.Put(numbered(2), value)
	mustFlush(t, s)
	if got, _ := s.Get(numbered(1)); len(got) != len(value) || s.tables[1].files.rows != nil {
		t.Errorf("the kept row has %d bytes, or was read from disk", len(got))
	}
	s.Get(numbered(2))
	if s.tables[1].files.rows == nil {
		t.Error("the other row was not read from disk")
	}
}

// The table grows, then levels off, and outgrows several filters. The first rows are older than any.
func TestFilterSparesVainReadsAndHidesNoRow(t *testing.T) {
	const older, rounds, perRound, kept = 5000, 60, 500, 20
	s := memory(t)
	for n := range older {
		s.Put(numbered(-n-2), nil)
	}
	mustFlush(t, s)
	var vainAtHalf int
	for round := range rounds {
		for n := round * perRound; n < (round+1)*perRound; n++ {
			s.Insert(numbered(n), nil) // which looks for it first
			if round >= kept {
				s.Delete(numbered(n - kept*perRound))
			}
		}
		mustFlush(t, s)
		for key := range s.Scan(tableStart(1), tableStart(2)) {
			if s.tables[1].filter.lacks(xxhash.Sum64(key), key) {
				t.Fatalf("round %d: the filter lacks %q", round, key)
			}
		}
		s.tables[1].gaps = gaps{}
		if round == rounds/2 {
			vainAtHalf = s.tables[1].vainReads
		}
	}
	if vain := s.tables[1].vainReads - vainAtHalf; vain > rounds/2*perRound/20 {
		t.Errorf("%d of %d absent keys were looked for on disk", vain, rounds/2*perRound)
	}
}

func TestMisusePanics(t *testing.T) {
	everything := func(s *Store, body func()) {
		for range s.Scan([]byte{1}, []byte{2}) {
			body()
		}
	}
	for name, misuse := range map[string]func(s *Store){
		"Insert of a key that exists": func(s *Store) { s.Insert(numbered(1), nil) },
		"write during a Scan":         func(s *Store) { everything(s, func() { s.Delete(numbered(1)) }) },
		"Scan during a Scan":          func(s *Store) { everything(s, func() { contents(s) }) },
		"the store's own table":       func(s *Store) { s.Put(stampKey, nil) },
		"two flushes":                 func(s *Store) { s.Freeze(); s.Freeze() },
		"Finish without Write":        func(s *Store) { s.Finish(s.Freeze()) },
		"RollBack after Forget":       func(s *Store) { p := s.Savepoint(); s.Forget(); s.RollBack(p) },
	} {
		t.Run(name, func(t *testing.T) {
			s := memory(t)
			s.Insert(numbered(1), nil)
			defer func() {
				if _, ok := recover().(string); !ok {
					t.Error("no panic with an explanation")
				}
			}()
			misuse(s)
		})
	}
}

// Each flush has a few large values that stay, among many that soon go.
func TestValuesThatStayDoNotPinThoseThatGo(t *testing.T) {
	const rounds, perRound = 120, 64
	s, random := memory(t), rand.NewChaCha8([32]byte{})
	for round := range rounds {
		for i := range perRound {
			value := make([]byte, separateValues)
			_, _ = random.Read(value) // never fails
			s.Put(numbered(round*perRound+i), value)
			if round > 0 && i > 0 {
				s.Delete(numbered((round-1)*perRound + i))
			}
		}
		mustFlush(t, s)
		awaitCompactions(s)
		if size := s.disk.db.Metrics().BlobFiles.LiveSize; size > 3*compactionDepth*perRound*separateValues {
			t.Fatalf("after %d flushes, blob files have %d bytes for %d values", round+1, size, round+perRound)
		}
	}
}

func TestValuesThatGoInOrderAreWrittenOnce(t *testing.T) {
	const rounds, perRound, life = 120, 16, 50
	s := memory(t)
	// Each round's keys lie between those of all the others, so every compaction takes them all.
	key := func(round, i int) []byte { return numbered(i*rounds + round) }
	for round := range rounds {
		for i := range perRound {
			s.Put(key(round, i), make([]byte, separateValues))
			if round >= life {
				s.Delete(key(round-life, i))
			}
		}
		mustFlush(t, s)
		awaitCompactions(s)
	}
	m := s.disk.db.Metrics()
	if copied := m.Total().BlobBytesCompacted - m.Total().BlobBytesFlushed; copied > 0 || m.Compact.Count == 0 {
		t.Errorf("%d compactions copied %d bytes of values", m.Compact.Count, copied)
	}
	if kept := m.BlobFiles.LiveCount; kept > life+2*compactionDepth {
		t.Errorf("%d blob files are kept, and %d are alive", kept, life)
	}
}

// Pebble begins to flush a large batch by itself, which must not race the flush that the store asks for.
func TestARepeatableStoreWritesFilesOfTheSameSizesEveryTime(t *testing.T) {
	fill := func() map[string]int64 {
		fs := vfs.NewMem()
		s, err := Open(fs, "state", Options{Repeatable: true})
		must(err)
		for n := range 12 {
			s.Put(numbered(n), make([]byte, 1+n%4*(40<<10)))
			mustFlush(t, s)
		}
		must(s.Close())
		names, err := fs.List("state")
		must(err)
		sizes := map[string]int64{}
		for _, name := range names {
			info, err := fs.Stat(fs.PathJoin("state", name))
			must(err)
			sizes[name] = info.Size()
		}
		return sizes
	}
	want := fill()
	for range 100 {
		got := fill()
		for name, size := range want {
			if got[name] != size || len(got) != len(want) {
				t.Fatalf("%s had %d bytes, and now has %d; there were %d files, and now are %d", name, size, got[name], len(want), len(got))
			}
		}
	}
}

// Most runs wake early, and the rest after the ring has come round twice. All that are asleep at a time fit in the cache.
func TestRowCacheKeepsLongSleepersWhileOthersComeAndGo(t *testing.T) {
	const budget, rowBytes = 4 << 20, 600
	const round = budget / rowBytes
	c, missed := NewRowCache(budget).share(), 0
	flush := func(k kind, n int) {
		r := new(spares).newRow(k, numbered(n), fmt.Appendf(nil, "%*d", rowBytes, n))
		r.keep = k != deleted
		c.follow(xxhash.Sum64(r.key()), r, r.keep)
	}
	wake := func(n int) {
		value, _, known := c.get(xxhash.Sum64(numbered(n)), numbered(n))
		if !known {
			missed++
		} else if string(value) != fmt.Sprintf("%*d", rowBytes, n) {
			t.Fatalf("row %d is %q", n, value)
		}
		flush(deleted, n)
	}
	for n := range 10 * round {
		flush(inserted, n)
		if early := n - round/4; early >= 0 && early%5 != 0 {
			wake(early)
		}
		if late := n - 2*round; late >= 0 && late%5 == 0 {
			wake(late)
		}
	}
	if missed > round/20 { // A few find their set of slots full.
		t.Errorf("%d of %d rows were no longer cached", missed, 10*round)
	}
}
