package worker

import (
	"context"
	"sync/atomic"
)

// credit counts how many more runs a lease may take in. Each lease has its own, so that a partition
// that is down cannot use up the others'. A run lends its credit back during an outside call or a stalled read, and
// takes it again without asking, so free can fall below zero by at most the bounds on those.
type credit struct {
	total int64
	free  atomic.Int64
	// stalled counts the commits that have lent their run's credit back, since the cluster holds up their reads.
	stalled atomic.Int64
	// freed holds a token if free may have risen above zero.
	freed chan struct{}
}

func (c *credit) init(total int) {
	c.total, c.freed = int64(total), make(chan struct{}, 1)
	c.free.Store(c.total)
}

// reserve waits for credit, and takes one claim's share of it, up to most. It returns 0 once ctx has ended.
func (c *credit) reserve(ctx context.Context, most int) int {
	for ctx.Err() == nil {
		free := c.free.Load()
		if free <= 0 {
			select {
			case <-c.freed:
			case <-ctx.Done():
			}
			continue
		}
		share := min(max(free/parkedClaims, 1), int64(most))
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

// stalledPerCredit bounds the runs that stay in memory with a stalled commit.
const stalledPerCredit = 4

// beginStall tells whether there is room for one more such commit. If so, endStall must follow.
func (c *credit) beginStall() bool {
	if c.stalled.Add(1) > stalledPerCredit*c.total {
		c.stalled.Add(-1)
		return false
	}
	return true
}

func (c *credit) endStall() { c.stalled.Add(-1) }

// lend gives the run's credit back while any of its steps waits for something outside of the worker. reclaim undoes it.
func (r *run) lend() {
	if r.lenders.Add(1) == 1 {
		r.lease.credit.add(1)
	}
}

func (r *run) reclaim() {
	if r.lenders.Add(-1) == 0 {
		r.lease.credit.add(-1)
	}
}

// plenty tells whether runs can idle in memory without keeping new ones out.
func (c *credit) plenty() bool {
	return c.free.Load() > c.total/2
}
