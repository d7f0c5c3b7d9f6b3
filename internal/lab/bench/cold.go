package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// evictEvery is about how long a page of the nodes' files may stay in the page cache under node_memory_mb.
	evictEvery = 200 * time.Millisecond
	// settleTimeout is how long the set-up waits for one more sleeper to reach its wait.
	settleTimeout = 2 * time.Minute
)

func (r *run) checkCold() error {
	if w := r.Workload; r.Addr != "" && (w.NodeMemoryMB > 0 || w.CachesSharedBy > 0 || w.Filled()) {
		return errors.New("node_memory_mb, caches_shared_by, ended and sleeping.cloned need nodes that the benchmark starts itself: leave out --addr, or those fields")
	}
	return nil
}

// keepCold keeps the nodes' files out of the page cache until ctx ends, if their memory is limited.
// Then it reads them back in, since the audit would otherwise wait for the disk millions of times.
func (r *run) keepCold(ctx context.Context) {
	if r.Workload.NodeMemoryMB == 0 {
		return
	}
	for ; ctx.Err() == nil; wait.For(ctx, evictEvery) {
		for _, n := range r.cluster.Nodes {
			if err := n.EvictFiles(); err != nil {
				r.abort(err)
			}
		}
	}
	if errors.Is(context.Cause(ctx), errDrained) {
		_ = parallel.Each(r.cluster.Nodes, (*cluster.Node).WarmFiles) // the audit is only slower without
	}
}

// auditMemory holds each node to node_memory_mb.
func (r *run) auditMemory() {
	if r.Workload.NodeMemoryMB == 0 {
		return
	}
	for _, n := range r.cluster.Nodes {
		r.audit.NoteMemory(n.Name, n.Usage().PeakRSSBytes)
	}
}

// awaitSleepers returns when each sleeper has reached its wait, or found a truck full.
func (c *crew) awaitSleepers(ctx context.Context) error {
	all, settled := c.run.Workload.Sleeping.Count, c.run.Workload.Clones()
	for moved := time.Now(); settled < all; {
		before, began := settled, time.Now()
		err := c.await(ctx, func() bool {
			settled = c.counts.asleep + c.counts.ended
			return settled >= all || time.Since(began) > footprintEvery
		})
		switch {
		case err != nil:
			return err
		case settled > before:
			moved = time.Now()
		case time.Since(moved) > settleTimeout:
			return fmt.Errorf("%d of %d bookings are asleep, and no more have come for %s", settled, all, settleTimeout)
		}
		if err := c.run.crash(); err != nil {
			return err
		}
		c.run.say("%d of %d sleeping bookings are placed.", settled, all)
	}
	return nil
}
