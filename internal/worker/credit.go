package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// credit counts how many more runs a lease may take in. Each lease has its own, so that a partition
// that is down cannot use up the others'. A run lends its credit back during an outside call, and
// takes it again without asking, so free can fall below zero by at most the bound on calls.
type credit struct {
	total int64
	free  atomic.Int64
	// freed holds a token if free may have risen above zero.
	freed chan struct{}
}

func (c *credit) init(total int) {
	c.total, c.freed = int64(total), make(chan struct{}, 1)
	c.free.Store(c.total)
}

// reserve waits for credit, and takes one claim's share of it. It returns 0 once ctx has ended.
func (c *credit) reserve(ctx context.Context) int {
	for ctx.Err() == nil {
		free := c.free.Load()
		if free <= 0 {
			select {
			case <-c.freed:
			case <-ctx.Done():
			}
			continue
		}
		share := min(max(free/parkedClaims, 1), claimLimit)
		if c.free.CompareAndSwap(free, free-share) {
			c.add(0) // The other claim may have missed the token.
			return int(share)
		}
	}
	return 0
}

func (c *credit) add(n int) {
	if c.free.Add(int64(n)) > 0 {
		nudge(c.freed)
	}
}

// plenty tells whether runs can idle in memory without keeping new ones out.
func (c *credit) plenty() bool {
	return c.free.Load() > c.total/2
}

// callSlots bounds the outside calls in progress. Calls of one name may take only half of what the
// others leave, so that a service that hangs keeps no other from being called.
type callSlots struct {
	mu   sync.Mutex
	free int
	used map[string]int
}

func (c *callSlots) take(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.used[name] >= c.free {
		return false
	}
	c.free--
	c.used[name]++
	return true
}

func (c *callSlots) give(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free++
	c.used[name]--
	if c.used[name] == 0 {
		delete(c.used, name)
	}
}

// runCount is a wait group whose wait has a limit, since a workflow's code may never return.
type runCount struct {
	mu      sync.Mutex
	n       int
	emptied chan struct{}
}

func (c *runCount) add(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.n += n
	if c.n == 0 && c.emptied != nil {
		close(c.emptied)
		c.emptied = nil
	}
}

// none is closed when there are no runs.
func (c *runCount) none() <-chan struct{} {
	defer c.add(0)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.emptied == nil {
		c.emptied = make(chan struct{})
	}
	return c.emptied
}

func (c *runCount) awaitNone(limit time.Duration) {
	select {
	case <-c.none():
	case <-time.After(limit):
	}
}
