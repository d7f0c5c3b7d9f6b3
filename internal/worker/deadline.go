package worker

import (
	"context"
	"sync"
	"time"

	"keelson.dev/keelson/internal/driver"
)

// lazyDeadline is context.WithDeadline, made only once somebody asks for more than the deadline.
// Most attempts never do, and a timer for each would cost more than their code.
type lazyDeadline struct {
	parent   context.Context // has no deadline
	deadline time.Time
	// slow is the shortest wait that is held against Keelson. Quicker requests are the code's own work, however many it makes.
	slow time.Duration

	mu     sync.Mutex
	made   context.Context
	cancel context.CancelFunc
	ended  bool
	// waited is for how long Keelson has kept slow requests under the context waiting, of which the last ended at waitEnded.
	waited    time.Duration
	waitEnded time.Time
}

func (c *lazyDeadline) Deadline() (time.Time, bool) { return c.deadline, true }
func (c *lazyDeadline) Done() <-chan struct{}       { return c.context().Done() }
func (c *lazyDeadline) Err() error                  { return c.context().Err() }

// Value makes the context its own driver.Stopwatch.
func (c *lazyDeadline) Value(key any) any {
	if key == (driver.StopwatchKey{}) {
		return c
	}
	return c.context().Value(key)
}

// Waited counts no time twice, though waits may overlap.
func (c *lazyDeadline) Waited(d time.Duration) {
	if d < c.slow {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waited = max(c.waited+min(d, time.Since(c.waitEnded)), d)
	c.waitEnded = time.Now()
}

func (c *lazyDeadline) context() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.made == nil {
		c.made, c.cancel = context.WithDeadline(c.parent, c.deadline)
		if c.ended {
			c.cancel()
		}
	}
	return c.made
}

func (c *lazyDeadline) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	if c.made != nil {
		c.cancel()
	}
}
