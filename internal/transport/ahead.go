package transport

import (
	"context"
	"runtime"
	"time"
)

// Each write wakes a gateway, and a leader for each partition that it has something for. Messages that
// are sent ahead come in bursts for one partition, so those writes are cheap. The rest pay for them by
// gathering longer. journal/reserving-sooner.md has the numbers.
const (
	// overtakenGatherTime replaces gatherTime until overtakenFor after a message was sent ahead.
	overtakenGatherTime = 1500 * time.Microsecond
	overtakenFor        = 10 * time.Millisecond
)

// SendAhead is SendWait for messages that are in a hurry. They wait only for those of the goroutines
// that are ready to run. They stay in order among themselves, but may overtake all others.
func (c *Conn) SendAhead(ctx context.Context, msgs ...Message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.awaitBelow(ctx, MaxQueuedBytes/2); err != nil {
		return err
	}
	first := len(c.ahead) == 0
	err := c.enqueueIn(&c.ahead, msgs)
	if first && len(c.ahead) > 0 {
		go c.writeAhead(c.gathering)
	}
	return err
}

// writeAhead lets the others of a burst join in. On a quiet Conn that would only wake a thread.
func (c *Conn) writeAhead(busy bool) {
	if busy {
		runtime.Gosched()
	}
	c.write(c.claimAhead(), 0)
}

// claimAhead is claim for ahead. If there is a writer already, it has that one take everything next, so
// that a slow peer's other messages are not overtaken for ever.
func (c *Conn) claimAhead() (batch []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overtakenAt = time.Now()
	switch {
	case len(c.ahead) == 0: // the connection has failed
	case c.writing:
		c.replace(&c.out, append(c.out, c.ahead...))
		c.ahead, c.hurry = c.ahead[:0], true
	default:
		batch = c.ahead
		c.ahead, c.spare, c.writing = c.spare, nil, true
	}
	return batch
}

// timeToGather is for a caller who holds mu.
func (c *Conn) timeToGather() time.Duration {
	if time.Since(c.overtakenAt) < overtakenFor {
		return overtakenGatherTime
	}
	return gatherTime
}
