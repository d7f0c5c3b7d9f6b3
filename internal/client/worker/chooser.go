package worker

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

const (
	// fewPartitions is how many a worker serves whether they need it or not. In a small cluster that is all.
	fewPartitions = 8
	// leastPartitions takes its place for crowdMemory after a partition has turned the worker away. It also does for the worker's
	// first second, since those who start together are not yet seen as a crowd.
	leastPartitions = 2
	crowdMemory     = 30 * time.Second
	// busyRuns is how many runs a second make a lease worth keeping.
	busyRuns = 16
	// joinEvery is how often a worker joins one more partition.
	joinEvery = time.Second
	// visitsSince is the first format with Renew.visit.
	visitsSince = 13
)

// coming is why a worker comes to a partition.
type coming int

const (
	toStay  coming = iota // The partition must take it.
	toVisit               // The partition takes it, unless a crowd waits for work there.
	toHelp                // The partition takes it if it is short-handed.
)

// chooser decides which partitions a worker serves. If every worker served them all, leases would grow
// with the square of the cluster. Workers know nothing of each other, and yet share them out:
//
//   - Every joinEvery a worker visits the next partition, in a random order of its own. One at which a crowd waits for work turns
//     most away, at no cost to its log. So the tour need hardly slow down for a large crew, which may vanish at any moment.
//   - A worker that is turned away has learned that workers are many, makes do with fewer partitions, and leaves out a visit.
//   - It calls a lease spare when that brings little work, and the partition then ends it if it has a
//     full crew of newer ones. So a quiet partition has the last few who came, a busy one keeps all
//     who come, and no partition loses a worker that it needs, except by a fault.
//   - A worker that joins a short-handed partition has learned that workers are few, or that some
//     have died. It offers itself to all others at once, and those that are short-handed take it.
//   - The few that it serves in any case are those led in its own zone, if there are enough. Its tour stays random,
//     since that is how the partitions of a zone whose workers have all died are found.
type chooser struct {
	*worker
	stop        context.CancelFunc
	crew        uint64
	codeID      uint64
	shortHanded chan struct{}

	// These are used only by the goroutine of chooser.run.
	known     map[uint32]bool
	upcoming  []*api.Partition
	offeredAt time.Time

	mu sync.Mutex
	// served has the partitions that have a goroutine in serve.
	served  map[uint32]bool
	failure error
	// modestUntil is until when it makes do with leastPartitions.
	modestUntil time.Time
	// turnedAway is set from a visit that was declined until the next is due.
	turnedAway atomic.Bool
}

func newChooser(w *worker, stop context.CancelFunc) *chooser {
	c := &chooser{worker: w, stop: stop, shortHanded: make(chan struct{}, 1), known: map[uint32]bool{}, served: map[uint32]bool{}}
	c.codeID, c.modestUntil = rand.Uint64(), time.Now().Add(joinEvery)
	for _, source := range w.Sources {
		c.crew ^= xxhash.Sum64(api.Encode(source))
	}
	return c
}

func (c *chooser) run(ctx context.Context) error {
	joins := time.NewTicker(joinEvery)
	defer joins.Stop()
	for ctx.Err() == nil {
		layout, changed := c.Driver.FollowLayout()
		all := partitionsOf(layout, c.Namespace)
		c.joinNew(ctx, all)
		c.joinNear(ctx, layout, all)
		for range c.lacking(all) {
			c.joinNext(ctx, all, c.toFillUp(all))
		}
		select {
		case <-joins.C:
			c.executions.watchAll() // It shares this tick, so that an idle worker wakes no more often.
			c.branches.tick()
			if !c.turnedAway.Swap(false) {
				c.joinNext(ctx, all, toVisit)
			}
		case <-c.shortHanded:
			c.offerToAll(ctx, all)
		case <-changed:
		case <-ctx.Done():
		}
	}
	c.running.Wait()
	return c.failure
}

// partitionsOf are those in which a namespace can have runs.
func partitionsOf(layout *api.Layout, namespace string) []*api.Partition {
	if api.SingleRoute(namespace) {
		return []*api.Partition{layout.Owner(api.RouteSlot(namespace, ""))}
	}
	return layout.DataPartitions()
}

// joinNew joins the partitions that splits have made. The leases which they inherit claim nothing.
func (c *chooser) joinNew(ctx context.Context, all []*api.Partition) {
	first := len(c.known) == 0
	for _, p := range all {
		if !first && !c.known[p.Id] {
			c.join(ctx, p, toStay)
		}
		c.known[p.Id] = true
	}
}

// joinNear joins partitions that are led in the worker's zone, while it serves fewer than it should. Where it
// has not heard from the leader yet, it goes by the first of the partition's nodes, which led at first.
func (c *chooser) joinNear(ctx context.Context, layout *api.Layout, all []*api.Partition) {
	zone := c.Driver.Zone()
	if zone == "" || c.lacking(all) <= 0 {
		return
	}
	for _, i := range rand.Perm(len(all)) {
		p := all[i]
		if len(p.Nodes) > 0 && c.lacking(all) > 0 && cmp.Or(c.Driver.LeaderZone(p.Id), layout.Zone(p.Nodes[0])) == zone {
			c.join(ctx, p, c.toFillUp(all))
		}
	}
}

// fewLocked is how many partitions the worker serves whether they need it or not.
func (c *chooser) fewLocked() int {
	if time.Now().Before(c.modestUntil) {
		return leastPartitions
	}
	return fewPartitions
}

// lacking is how many more it should serve.
func (c *chooser) lacking(all []*api.Partition) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(all) <= fewPartitions {
		return len(all) - len(c.served)
	}
	return c.fewLocked() - len(c.served)
}

// toFillUp is how the worker comes to a partition while it serves too few.
func (c *chooser) toFillUp(all []*api.Partition) coming {
	if len(all) <= fewPartitions || c.servedCount() < leastPartitions {
		return toStay
	}
	return toVisit
}

// canSpare tells whether the worker has enough other partitions to do without one. Only near ones make up for a near one.
func (c *chooser) canSpare(partition uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	others, near := 0, c.isNear(partition)
	for id := range c.served {
		if id != partition && (!near || c.isNear(id)) {
			if others++; others == c.fewLocked() {
				return true
			}
		}
	}
	return false
}

// isNear tells whether a partition was led in the worker's zone when it last answered.
func (w *worker) isNear(partition uint32) bool {
	return w.Driver.Zone() != "" && w.Driver.LeaderZone(partition) == w.Driver.Zone()
}

// joinNext joins the next partition that the worker does not serve, if there is one.
func (c *chooser) joinNext(ctx context.Context, all []*api.Partition, why coming) {
	for range 2 * len(all) {
		if len(c.upcoming) == 0 {
			c.upcoming = slices.Clone(all)
			rand.Shuffle(len(all), func(i, j int) { c.upcoming[i], c.upcoming[j] = c.upcoming[j], c.upcoming[i] })
		}
		next := c.upcoming[0]
		c.upcoming = c.upcoming[1:]
		if c.join(ctx, next, why) {
			return
		}
	}
}

// offerToAll asks every partition whether it is short-handed.
func (c *chooser) offerToAll(ctx context.Context, all []*api.Partition) {
	if time.Since(c.offeredAt) < joinEvery/2 {
		return
	}
	c.offeredAt = time.Now()
	for _, p := range all {
		c.join(ctx, p, toHelp)
	}
}

// join begins to serve a partition, unless the worker does so already.
func (c *chooser) join(ctx context.Context, p *api.Partition, why coming) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served[p.Id] {
		return false
	}
	c.served[p.Id] = true
	c.running.Go(c.contained(func() {
		err := c.serve(ctx, p, why)
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil && c.failure == nil {
			c.failure = err
			c.stop()
		}
		delete(c.served, p.Id)
	}))
	return true
}

func (c *chooser) servedCount() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.served)
}

// serve holds one lease after another on a partition, until that has enough other workers.
func (c *chooser) serve(ctx context.Context, p *api.Partition, why coming) error {
	for {
		err := c.holdLease(ctx, p, why)
		if ctx.Err() != nil || errors.Is(err, errSpare) {
			return nil
		}
		why = toStay
		if errors.Is(err, errSplit) {
			continue
		}
		if endsWorker(err) {
			return err
		}
		c.Logger.Warn("keelson: the worker's lease has ended, and its runs will be claimed anew", "partition", p.Id, "error", err)
		if driver.Refusal(err).GetCode() != api.Code_CODE_LEASE_LOST {
			sleep(ctx, renewEvery)
		}
	}
}

// holdLease opens a lease, and returns why it claims no more.
func (c *chooser) holdLease(ctx context.Context, p *api.Partition, why coming) error {
	l, shortHanded, err := c.openLease(ctx, p, &api.Renew{
		Worker: c.Name, Workflows: slices.Sorted(maps.Keys(c.Handlers)), Crew: c.crew, CodeId: c.codeID,
		Spare: why == toHelp, Visit: why == toVisit && c.Driver.HasFormat(visitsSince),
	})
	if why == toVisit && errors.Is(err, errSpare) {
		c.turnedAway.Store(true)
		c.mu.Lock()
		c.modestUntil = time.Now().Add(crowdMemory)
		c.mu.Unlock()
	}
	if err != nil {
		return err
	}
	if shortHanded && why != toHelp {
		nudge(c.shortHanded)
	}
	c.running.Go(c.contained(func() { l.work(ctx, func() bool { return c.canSpare(p.Id) }) }))
	select {
	case <-l.split:
		return errSplit
	case <-l.ctx.Done():
		return l.cause()
	}
}
