package store

import (
	"runtime"
	"sync"
	"testing"
)

func TestAFetchMakesHeadwayByItsOwnReadsOrThoseThatItQueuesBehind(t *testing.T) {
	fetch := func() *Fetch {
		s := memory(t)
		s.WantRange(numbered(0), numbered(100), 1)
		return s.StartFetch()
	}
	hung, queued, other := fetch(), fetch(), fetch()
	for range cap(rangeReaders.busy) {
		rangeReaders.busy <- struct{}{}
	}
	var reading sync.WaitGroup
	other.store.disk.repeatable = true // It then reads although the pool is full.
	for reading.Go(queued.Read); queued.queued.Load() == 0; {
		runtime.Gosched()
	}
	before := [...]int64{hung.Headway(), queued.Headway(), other.Headway()}
	other.Read()
	if hung.Headway() != before[0] || queued.Headway() == before[1] || other.Headway() == before[2] {
		t.Errorf("headways went from %v to %d, %d and %d", before, hung.Headway(), queued.Headway(), other.Headway())
	}
	for range cap(rangeReaders.busy) {
		<-rangeReaders.busy
	}
	reading.Wait()
}

func TestAFetchKeepsItsIteratorsUntilAFlushHasEnded(t *testing.T) {
	s := memory(t)
	fetch := func(n int, meanwhile func()) (kept *fetchedTables) {
		t.Helper()
		s.Want(numbered(n))
		f := s.StartFetch()
		f.Read()
		meanwhile()
		f.Finish()
		if value, _ := s.Get(numbered(n)); len(value) != n {
			t.Errorf("row %d has %d bytes", n, len(value))
		}
		if len(s.idle.readers) > 0 {
			kept = s.idle.readers[0]
		}
		return kept
	}
	for n := 500; n < 503; n++ {
		s.Put(numbered(n), make([]byte, n))
	}
	mustFlush(t, s)
	if first := fetch(500, func() {}); first == nil || fetch(501, func() {}) != first {
		t.Error("the second fetch did not read with the first one's iterators")
	}
	late := s.idle.take()
	s.Put(numbered(503), make([]byte, 503))
	if fetch(502, func() { mustFlush(t, s) }) != nil {
		t.Error("iterators have outlasted a flush")
	}
	s.idle.put(late)
	fetch(503, func() {})
}
