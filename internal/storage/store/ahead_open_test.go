//go:build open

package store

import "testing"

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
