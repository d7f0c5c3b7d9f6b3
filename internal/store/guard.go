package store

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// guard turns Pebble's failures into one lasting error. Left alone, Pebble exits the process if it
// cannot write its manifest or finds corruption, and retries a failed compaction in a tight loop.
//
// After the first failure the guard starts no compaction and lets nothing on disk change, or Pebble
// would delete files that the manifest still names. So the directory stays as a crash would have
// left it, which Open can recover.
//
// It is Pebble's Logger and its CompactionScheduler, which runs one compaction at a time. (Pebble's
// own scheduler also wakes ten times a second, in every idle store.)
type guard struct {
	log     *slog.Logger
	failure atomic.Pointer[error]
	failed  chan struct{} // closed once failure is set

	offering sync.Mutex             // held across calls of db, which take mu
	db       pebble.DBForCompaction // nil once it is closing

	mu         sync.Mutex
	changed    sync.Cond // at the end of a compaction
	compacting bool
	refused    bool // Pebble asked for a turn during this one
	turns      int
}

// newGuard returns a guard whose first turn is taken: no compaction runs before Done.
func newGuard(log *slog.Logger) *guard {
	g := &guard{log: log, failed: make(chan struct{}), compacting: true}
	g.changed.L = &g.mu
	return g
}

func (g *guard) err() error {
	if err := g.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *guard) fail(err error) {
	if g.failure.CompareAndSwap(nil, &err) {
		close(g.failed)
		g.log.Error("store failed", "error", err)
	}
}

// awaitCompaction waits for the running compaction to end. It returns false if there is none.
func (g *guard) awaitCompaction() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	running := g.compacting
	for n := g.turns; g.compacting && g.turns == n; {
		g.changed.Wait()
	}
	return running
}

func (g *guard) Infof(string, ...any) {}

func (g *guard) Errorf(format string, args ...any) {
	if g.err() == nil {
		g.log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (g *guard) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			g.fail(err)
		}
	}
	g.fail(fmt.Errorf(format, args...))
}

func (g *guard) Register(_ int, db pebble.DBForCompaction) { g.db = db }

func (g *guard) Unregister() {
	g.offering.Lock()
	defer g.offering.Unlock()
	g.db = nil
}

func (g *guard) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.compacting || g.err() != nil {
		g.refused = true
		return false, nil
	}
	g.compacting = true
	return true, g
}

// Done offers the turn to the next compaction. Once refused, Pebble asks no more until it has
// declined such an offer.
func (g *guard) Done() {
	for !g.offer() {
		if g.release() {
			return
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turns++
	g.changed.Broadcast()
}

func (g *guard) offer() (accepted bool) {
	g.offering.Lock()
	defer g.offering.Unlock()
	return g.db != nil && g.err() == nil && g.db.Schedule(g)
}

// release ends the turn, unless Pebble has been refused since the last try.
func (g *guard) release() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.compacting, g.refused = g.refused, false
	g.changed.Broadcast()
	return !g.compacting
}

func (g *guard) UpdateGetAllowedWithoutPermission()                {}
func (g *guard) Started()                                          {}
func (g *guard) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (g *guard) CumulativeStats(pebble.CompactionGrantHandleStats) {}
