package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFetchedRowCostsTheLoopNoRead(t *testing.T) {
	s := memory(t)
	for i := range 100 {
		s.Put(numbered(2*i), make([]byte, 500))
	}
	mustFlush(t, s)
	for i := range 200 {
		s.Want(numbered(i))
	}
	f := s.StartFetch()
	f.Read()
	f.Finish()
	s.Put(numbered(200), nil)
	mustFlush(t, s) // which voids only the rows that it writes
	before := s.ReadTime()
	for i := range 200 {
		if value, ok := s.Get(numbered(i)); ok != (i%2 == 0) || ok && len(value) != 500 {
			t.Errorf("row %d has %d bytes, and exists: %v", i, len(value), ok)
		}
	}
	if s.ReadTime() != before {
		t.Error("the loop has read the files")
	}
}

func TestALoopThatOvertakesAFetchReadsItsRowsInBatches(t *testing.T) {
	const rows = 4 * overtakenRows
	for _, started := range []bool{false, true} {
		s := memory(t)
		for i := range rows {
			s.Put(numbered(i), fmt.Appendf(nil, "%500d", i))
		}
		mustFlush(t, s)
		wait := s.Awaiting(func() {
			for i := range rows {
				s.Want(numbered(i))
			}
		})
		var f *Fetch
		if started {
			f = s.StartFetch()
		}
		alone := 0
		for i := range rows {
			before := s.ahead.find(numbered(i))
			if value, _ := s.Get(numbered(i)); string(value) != fmt.Sprintf("%500d", i) {
				t.Fatalf("row %d is %q", i, value)
			}
			if before.fetch != nil {
				alone++
			}
		}
		if alone > 1+rows/overtakenRows {
			t.Errorf("the loop waited for the disk %d times", alone)
		}
		if !started {
			f = s.StartFetch()
		}
		f.Read()
		if f.Finish(); !wait.Over() {
			t.Error("those who wait for the fetch still do")
		}
	}
}

func TestAFetchedRowOutlastsThoseThatWereReadOrWantedEarlier(t *testing.T) {
	const rowBytes, rows = 4000, 3 * leastAheadBytes / 4000
	for _, othersAreRead := range []bool{true, false} {
		s := memory(t)
		s.cache.budget = generationShare * leastAheadBytes
		for i := range rows {
			s.Put(numbered(i), make([]byte, rowBytes))
		}
		mustFlush(t, s)
		for i := range rows {
			s.Want(numbered(i))
			if finishFetches(s); othersAreRead && i > 0 {
				s.Get(numbered(i))
			} else if !othersAreRead && s.Want(numbered(0)) {
				t.Fatal("a row that is wanted again and again is fetched again")
			}
		}
		before := s.ReadTime()
		if s.Get(numbered(0)); s.ReadTime() != before {
			t.Errorf("the loop has read the first row (others are read: %v)", othersAreRead)
		}
	}
}

func TestARowDoesNotWaitForStuckRanges(t *testing.T) {
	s := memory(t)
	for i := range fetchesPerLane + 1 {
		if s.WantRange(numbered(i), numbered(100), 1); s.Wants() {
			s.StartFetch()
		}
	}
	wait := s.Awaiting(func() { s.Want(numbered(1)) })
	if wait.Over() {
		t.Fatal("the wait is over before its fetch")
	}
	f := s.StartFetch()
	if len(f.rows) != 1 {
		t.Fatalf("the fetch has %d rows and ranges", len(f.rows))
	}
	f.Read()
	if f.Finish(); !wait.Over() {
		t.Error("the row has not come")
	}
}

func TestAFetchMayOutliveItsStore(t *testing.T) {
	s := NewMemory()
	s.Want(numbered(1))
	f := s.StartFetch()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	f.Read()
	if f.rows[0].known {
		t.Error("it has read a closed store")
	}
	f.Finish()
}

func TestFetchesAmidWritesAndFlushesChangeNoAnswer(t *testing.T) {
	s, want, dice := memory(t), map[int]string{}, rand.New(rand.NewPCG(1, 2))
	// The first has the remaining stages of a flush, and the others those of a fetch.
	var stages [4][]func()
	for i := range 20_000 {
		n, lane := dice.IntN(6), dice.IntN(len(stages))
		switch op := dice.IntN(12); {
		case op == 0:
			want[n] = fmt.Sprintf("%300d", i) // too large for the row cache
			s.Put(numbered(n), []byte(want[n]))
		case op == 1:
			delete(want, n)
			s.Delete(numbered(n))
		case op < 5:
			s.Want(numbered(n))
		case op < 8:
			if got, _ := s.Get(numbered(n)); string(got) != want[n] {
				t.Fatalf("at %d, row %d is %q, and not %q", i, n, got, want[n])
			}
		case len(stages[lane]) > 0:
			stages[lane][0]()
			stages[lane] = stages[lane][1:]
		case lane == 0:
			f := s.Freeze()
			stages[lane] = []func(){func() { must(f.Write()) }, func() { s.Finish(f) }}
		case s.Wants():
			f := s.StartFetch()
			stages[lane] = []func(){f.Read, f.Finish}
		}
	}
}

// requireNoReadsAfterAFetch fetches one claim's worth of rows, which the block cache is too small for, and then reads them.
func requireNoReadsAfterAFetch(t *testing.T, rowBytes int) {
	const rows = 128
	s, c := counted(t, 256<<10)
	for i := range rows {
		s.Put(numbered(i), incompressible(rowBytes))
	}
	mustFlush(t, s)
	for i := range rows {
		s.Want(numbered(i))
	}
	finishFetches(s)
	for i := range rows {
		s.Get(numbered(i))
	}
	if reads := c.Tables[1].Reads[OnLoop][Found].Disk.Reads.Load(); reads > 0 {
		t.Errorf("the loop went to the disk %d times for %d rows that had been fetched", reads, rows)
	}
}

func TestFetchedRowsOutlastTheBlockCache(t *testing.T) { requireNoReadsAfterAFetch(t, maxKeptRow) }

// The runs of an entry's signals are wanted when it is logged. In a backlog, claims want thousands of others before it is applied.
func TestRowsThatWereReadAheadOutlastABacklogsClaims(t *testing.T) {
	const signaled, claimed = 500, 6000
	s := memory(t)
	s.cache.budget = 1 << 30
	for i := range signaled + claimed {
		s.Put(numbered(i), make([]byte, 600))
	}
	mustFlush(t, s)
	for i := range signaled + claimed {
		if s.Want(numbered(i)); i%100 == 99 {
			finishFetches(s)
		}
	}
	alone := 0
	for i := range signaled {
		before := s.ReadTime()
		if s.Get(numbered(i)); s.ReadTime() != before {
			alone++
		}
	}
	if alone > 0 {
		t.Errorf("with memory to spare, the loop read %d of the entry's %d rows one by one", alone, signaled)
	}
}

func TestLargeFetchedRowsOutlastTheBlockCache(t *testing.T) {
	requireNoReadsAfterAFetch(t, maxKeptRow+1)
}

func TestAnEntrysRowsStayUntilItIsAppliedWithinABudget(t *testing.T) {
	const named, others, rowBytes = 500, 12_000, 600
	s := memory(t)
	s.cache.budget = 1 << 20
	for i := range named + others {
		s.Put(numbered(i), make([]byte, rowBytes))
	}
	mustFlush(t, s)
	want := func(entry uint64, from, to int) {
		for i := from; i < to; i++ {
			if s.AwaitingFor(entry, func() { s.Want(numbered(i)) }); i%100 == 99 {
				finishFetches(s)
			}
		}
	}
	held := func() (rows int) {
		for i := range named {
			if s.ahead.find(numbered(i)) != nil {
				rows++
			}
		}
		return rows
	}
	want(7, 0, named)
	for _, entry := range []uint64{0, 8} {
		if want(entry, named, named+others); held() != named {
			t.Errorf("entry 7 has %d rows left after those of entry %d", held(), entry)
		}
		if rows := len(s.ahead.young) + len(s.ahead.old); rows*(rowBytes+aheadOverhead) > 3*leastAheadBytes+100*rowBytes {
			t.Errorf("it holds %d rows", rows)
		}
	}
	s.Pass(7)
	if want(0, named, named+others); held() > 0 {
		t.Errorf("%d rows outlast their entry", held())
	}
}

func TestLargeFetchedRowsKeepToABudget(t *testing.T) {
	const rows, rowBytes = 200, 64 << 10
	s := memory(t)
	s.cache.budget = 1 << 20
	for i := range rows {
		s.Put(numbered(i), make([]byte, rowBytes))
	}
	mustFlush(t, s)
	for i := range rows {
		s.Want(numbered(i))
	}
	finishFetches(s)
	held := 0
	for i := range rows {
		held += len(s.ahead.find(numbered(i)).value)
	}
	if held < leastAheadBytes || held > leastAheadBytes+rowBytes {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestManyStoresLargeFetchedRowsKeepToOneBudget(t *testing.T) {
	const stores, rows, budget = 16, 8, 4 << 20
	for _, rowBytes := range []int{100 << 10, 700 << 10} {
		cache, held := NewRowCache(budget), 0
		var all []*Store
		for range stores {
			s, err := Open(vfs.NewMem(), "store", Options{RowCache: cache, Strict: true})
			must(err)
			t.Cleanup(func() { must(s.Close()) })
			all = append(all, s)
		}
		for _, s := range all {
			for i := range rows {
				s.Put(numbered(i), make([]byte, rowBytes))
			}
			mustFlush(t, s)
			for i := range rows {
				s.Want(numbered(i))
			}
			finishFetches(s)
			for i := range rows {
				held += len(s.ahead.find(numbered(i)).value)
			}
			if value, _ := s.Get(numbered(rows - 1)); len(value) != rowBytes {
				t.Fatalf("a row of %d bytes has %d", rowBytes, len(value))
			}
		}
		if held > 2*budget {
			t.Errorf("they hold %d bytes in rows of %d", held, rowBytes)
		}
	}
}
