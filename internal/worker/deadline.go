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

	mu     sync.Mutex
	made   context.Context
	cancel context.CancelFunc
	ended  bool
	// longestWait is the longest that Keelson has kept a request under the context waiting.
	longestWait time.Duration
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

func (c *lazyDeadline) Waited(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.longestWait = max(c.longestWait, d)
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
