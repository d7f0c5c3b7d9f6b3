package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// scheduler lets Pebble run one compaction at a time, when the store has one of the node's Turns, and none once the guard
// has failed. Pebble's own wakes ten times a second, in every idle store.
//
// Its exported methods make it a pebble.CompactionScheduler, and the handle of the running compaction.
type scheduler struct {
	guard *guard
	node  *Turns
	depth atomic.Int32 // of level 0, as of the last flush

	need func() int64 // disk.compactionBytes
	// output is that of the running compaction, and failed that of one which could not write it.
	output, failed atomic.Pointer[output]

	blobs *blobRewriter // nil in a store that never rewrites any
	space *space
	// No compaction begins while it is resting, for want of room.
	resting atomic.Bool
	rests   sync.WaitGroup
	closed  chan struct{}

	offering sync.Mutex             // held across calls of db, which take mu
	db       pebble.DBForCompaction // nil once it is closing

	mu         sync.Mutex
	changed    sync.Cond // at the end of a compaction
	compacting bool      // or waiting for the node
	refused    bool      // Pebble asked for a turn during this one
	turns      int
	yielded    time.Duration // by flushes, since the last compaction
}

// newScheduler returns one whose first turn is taken: no compaction runs before seekTurn.
func newScheduler(g *guard, node *Turns) *scheduler {
	s := &scheduler{guard: g, node: node, compacting: true, space: new(space), closed: make(chan struct{})}
	s.changed.L = &s.mu
	s.output.Store(new(output))
	return s
}

// awaitCompaction waits for the running compaction to end. It returns false if there is none.
func (s *scheduler) awaitCompaction() bool {
	if s.node != nil {
		defer time.AfterFunc(maxCompactionWait, func() { s.node.overdraw(s) }).Stop()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	running := s.compacting
	for n := s.turns; s.compacting && s.turns == n; {
		s.changed.Wait()
	}
	return running
}

// yield gives a compaction some time, if one runs or waits.
func (s *scheduler) yield(wait time.Duration) {
	if !s.busy() {
		return
	}
	time.Sleep(wait)
	s.mu.Lock()
	s.yielded += wait
	overdue := s.yielded >= maxCompactionWait
	s.mu.Unlock()
	if overdue && s.node != nil {
		s.node.overdraw(s)
	}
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
	s.node.noteNeed(s, 0)
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.compacting || s.resting.Load() || s.guard.err() != nil {
		s.refused = true
		return false, nil
	}
	if s.compacting = true; !s.node.take(s) {
		return false, nil
	}
	return true, s
}

// Done gives the node's turn back, since another store may need it more.
func (s *scheduler) Done() {
	s.noteNeed()
	s.afterRewrite()
	if last := s.output.Swap(new(output)); last.gaveUp.Load() {
		s.restUntil(last.freeBefore.Load() / 2 * 3)
	}
	s.node.giveBack()
	s.seekTurn()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turns, s.yielded = s.turns+1, 0
	s.changed.Broadcast()
}

// afterRewrite brings the store's size up to date, since no flush may follow.
func (s *scheduler) afterRewrite() {
	s.offering.Lock()
	defer s.offering.Unlock()
	if s.db != nil && s.blobs != nil && s.blobs.ended.Swap(false) {
		s.blobs.disk.noteFreed()
		s.blobs.disk.tidier.noteFlush(nil)
	}
}

func (s *scheduler) seekTurn() {
	if s.node.take(s) {
		s.useTurn()
	}
}

// useTurn offers it to the next compaction. Once refused, Pebble asks no more until it has declined such an offer.
func (s *scheduler) useTurn() {
	for !s.offer() {
		if s.release() {
			s.node.giveBack()
			return
		}
	}
}

func (s *scheduler) offer() (accepted bool) {
	s.offering.Lock()
	defer s.offering.Unlock()
	return s.db != nil && s.guard.err() == nil && !s.resting.Load() && s.db.Schedule(s)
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
