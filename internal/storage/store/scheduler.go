package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// scheduler lets Pebble run one compaction at a time, and none once the guard has failed. Pebble's
// own wakes ten times a second, in every idle store.
//
// Its exported methods make it a pebble.CompactionScheduler, and the handle of the running compaction.
type scheduler struct {
	guard *guard

	offering sync.Mutex             // held across calls of db, which take mu
	db       pebble.DBForCompaction // nil once it is closing

	mu         sync.Mutex
	changed    sync.Cond // at the end of a compaction
	compacting bool
	refused    bool // Pebble asked for a turn during this one
	turns      int
}

// newScheduler returns one whose first turn is taken: no compaction runs before Done.
func newScheduler(g *guard) *scheduler {
	s := &scheduler{guard: g, compacting: true}
	s.changed.L = &s.mu
	return s
}

// awaitCompaction waits for the running compaction to end. It returns false if there is none.
func (s *scheduler) awaitCompaction() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	running := s.compacting
	for n := s.turns; s.compacting && s.turns == n; {
		s.changed.Wait()
	}
	return running
}

func (s *scheduler) busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.compacting
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	s.offering.Lock()
	defer s.offering.Unlock()
	s.db = nil
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.compacting || s.guard.err() != nil {
		s.refused = true
		return false, nil
	}
	s.compacting = true
	return true, s
}

// Done offers the turn to the next compaction. Once refused, Pebble asks no more until it has
// declined such an offer.
func (s *scheduler) Done() {
	for !s.offer() {
		if s.release() {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turns++
	s.changed.Broadcast()
}

func (s *scheduler) offer() (accepted bool) {
	s.offering.Lock()
	defer s.offering.Unlock()
	return s.db != nil && s.guard.err() == nil && s.db.Schedule(s)
}

// release ends the turn, unless Pebble has been refused since the last try.
func (s *scheduler) release() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compacting, s.refused = s.refused, false
	s.changed.Broadcast()
	return !s.compacting
}

func (s *scheduler) UpdateGetAllowedWithoutPermission()                {}
func (s *scheduler) Started()                                          {}
func (s *scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
