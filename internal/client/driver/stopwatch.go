package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// usualWait is how much of each wait is the price of making a request, and so is not held against the cluster.
// Without it, code that does nothing but poll would hardly ever use up its time.
const usualWait = 10 * time.Millisecond

// A Stopwatch measures for how long the cluster has held up the requests under a context, which has it under StopwatchKey.
// That is the time in which one is outstanding and none has begun within usualWait, so overlapping waits count once.
// Requests that ask to wait, such as a parked pop, do not count.
type Stopwatch struct {
	mu        sync.Mutex
	waits     int
	lastBegan time.Time
	earlier   time.Duration
	waiters   *atomic.Int32
}

// StopwatchKey is the key of a context's *Stopwatch. With a nil one, nothing is measured.
type StopwatchKey struct{}

// Read gives the time that has been measured, and how much of it belongs to a stall that is still going on.
func (s *Stopwatch) Read(now time.Time) (total, stall time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stall = s.stall(now)
	return s.earlier + stall, stall
}

func (s *Stopwatch) stall(now time.Time) time.Duration {
	if s.waits == 0 {
		return 0
	}
	return max(now.Sub(s.lastBegan)-usualWait, 0)
}

// beginWait is called by whatever waits for the cluster, which defers endWait on the result.
func (d *Driver) beginWait(ctx context.Context) *Stopwatch {
	s, ok := ctx.Value(StopwatchKey{}).(*Stopwatch)
	if !ok && d.opts.CallersStopwatch != nil {
		s = d.opts.CallersStopwatch()
	}
	if s == nil {
		return nil
	}
	return s.beginWait()
}

// AtLeast takes the total of a stopwatch that is nearer to the caller, and so has seen the requests' way there and back too.
func (s *Stopwatch) AtLeast(total time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.earlier = max(s.earlier, total-s.stall(time.Now()))
}

// CountIn has waiters be one more while a request is outstanding, until the next call. It gives the time of the stalls that have ended.
func (s *Stopwatch) CountIn(waiters *atomic.Int32) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := int32(min(s.waits, 1))
	s.countLocked(-waiting)
	s.waiters = waiters
	s.countLocked(waiting)
	return s.earlier
}

func (s *Stopwatch) countLocked(change int32) {
	if s.waiters != nil && change != 0 {
		s.waiters.Add(change)
	}
}

// Wait counts a wait that no Driver sees, until end is called.
func (s *Stopwatch) Wait() (end func()) { return s.beginWait().endWait }

func (s *Stopwatch) beginWait() *Stopwatch {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.earlier += s.stall(now)
	if s.waits == 0 {
		s.countLocked(1)
	}
	s.waits, s.lastBegan = s.waits+1, now
	return s
}

func (s *Stopwatch) endWait() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waits == 1 {
		s.earlier += s.stall(time.Now())
		s.countLocked(-1)
	}
	s.waits--
}

// withCallersStopwatch is for requests that other goroutines make on the caller's behalf.
func (d *Driver) withCallersStopwatch(ctx context.Context) context.Context {
	if d.opts.CallersStopwatch == nil || ctx.Value(StopwatchKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, StopwatchKey{}, d.opts.CallersStopwatch())
}
