package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxFlushWait is how long a flush waits for its turn. So flushes that hang slow the others, and do not stop them.
	maxFlushWait = time.Second
	// maxCompactionWait is the same for a compaction that a flush is waiting for.
	maxCompactionWait = 10 * time.Second
	// A store that waits for a compaction counts as one level deeper for each turnsPerLevel that go to others.
	turnsPerLevel = 4
)

// Turns bound the flushes and the compactions that some stores run at once, and so the memory, the open files
// and the share of the disk that those take. Nil bounds nothing.
type Turns struct {
	flushing chan struct{}
	// flushesWaiting counts those that have no turn yet.
	flushesWaiting atomic.Int32

	mu sync.Mutex
	// free is how many more compactions may begin, and granted how many turns have gone to stores that waited.
	free, granted int
	waiting       []waiter
	crowded       atomic.Bool

	// needs has the bytes that each store's next compaction may write, and so many compactions may run at once.
	needs       map[*scheduler]int64
	compactions int

	squeezing sync.Mutex
}

type waiter struct {
	*scheduler
	since int // Turns.granted
}

// NewTurns allows so many of each.
func NewTurns(flushes, compactions int) *Turns {
	return &Turns{flushing: make(chan struct{}, flushes), free: compactions, compactions: compactions, needs: map[*scheduler]int64{}}
}

// awaitFlush gives what ends the turn.
func (t *Turns) awaitFlush() (end func()) {
	if t != nil {
		t.flushesWaiting.Add(1)
		defer t.flushesWaiting.Add(-1)
		select {
		case t.flushing <- struct{}{}:
			return func() { <-t.flushing }
		case <-time.After(maxFlushWait):
		}
	}
	return func() {}
}

// awaitSqueeze gives what ends the turn at copying the living part of a file.
func (t *Turns) awaitSqueeze() (end func()) {
	if t == nil {
		return func() {}
	}
	t.squeezing.Lock()
	return t.squeezing.Unlock
}

// take gives a turn at compacting. If there is none, it calls the scheduler's useTurn once there is.
func (t *Turns) take(s *scheduler) bool {
	if t == nil {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return true
	}
	t.waiting = append(t.waiting, waiter{s, t.granted})
	t.crowded.Store(true)
	return false
}

// giveBack passes a turn to the deepest store, whose flushes are the nearest to waiting for it.
func (t *Turns) giveBack() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 || t.free < 0 {
		t.free++
		return
	}
	urgency := func(w waiter) int { return int(w.depth.Load())*turnsPerLevel - w.since }
	next := slices.MaxFunc(t.waiting, func(a, b waiter) int { return cmp.Compare(urgency(a), urgency(b)) })
	t.grant(next)
}

// overdraw gives a store that is still waiting one turn too many, which the next giveBack makes up for.
func (t *Turns) overdraw(s *scheduler) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.waiting, func(w waiter) bool { return w.scheduler == s }); i >= 0 {
		t.free--
		t.grant(t.waiting[i])
	}
}

// grant needs mu.
func (t *Turns) grant(next waiter) {
	t.waiting = slices.DeleteFunc(t.waiting, func(w waiter) bool { return w == next })
	t.granted++
	t.crowded.Store(len(t.waiting) > 0)
	go next.useTurn()
}

// areShort tells whether a store is waiting for a turn at compacting.
func (t *Turns) areShort() bool { return t != nil && t.crowded.Load() }

// holdUpFlush tells whether a store is waiting for a turn at flushing.
func (t *Turns) holdUpFlush() bool { return t != nil && t.flushesWaiting.Load() > 0 }
