package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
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
	if w := r.Workload; r.Addr != "" && (w.NodeMemoryMB > 0 || w.CachesSharedBy > 0) {
		return errors.New("node_memory_mb and caches_shared_by need nodes that the benchmark starts itself: leave out --addr, or those fields")
	}
	return nil
}

// checkFilled is for somebody else's cluster, which must hold the workload's clones and nothing else.
func (r *run) checkFilled(ctx context.Context) error {
	if r.Addr == "" || !r.Workload.Filled() {
		return nil
	}
	runs, err := r.source.Client.CountRuns(ctx)
	if want := r.schedule.Clones() + r.schedule.Ended; err == nil && runs != want {
		return fmt.Errorf("the namespace %s has %d runs, and the workload begins with %d: give a new cluster those with `tidewell fill`", r.source.Namespace, runs, want)
	}
	return err
}

// KeepEvicting keeps the files of a node's folder out of the page cache until ctx ends.
func KeepEvicting(ctx context.Context, dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	for n := (&cluster.Node{Dir: dir}); ctx.Err() == nil; wait.For(ctx, evictEvery) {
		if err := n.EvictFiles(); err != nil {
			return err
		}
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
