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
