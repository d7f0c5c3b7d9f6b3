package worker

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

const (
	// fewPartitions is how many a worker serves whether they need it or not. In a small cluster that is all.
	fewPartitions = 8
	// busyRuns is how many runs make a lease worth its next renewal.
	busyRuns = 16
	// moveEvery is how often a worker joins one more partition.
	moveEvery = time.Second
)

// tour decides which partitions a worker serves. If every worker served them all, leases would grow
// with the square of the cluster. Workers know nothing of each other, and yet share them out:
//
//   - Every moveEvery a worker joins the next partition, in a random order of its own.
//   - It calls a lease spare when that brings little work, and the partition then ends it if it has a
//     full crew of newer ones. So a quiet partition has its last few visitors, a busy one keeps all
//     who come, and no partition loses a worker that it needs, except by a fault.
//   - A worker that joins a short-handed partition has learned that workers are few, or that some
//     have died. It offers itself to all others at once, and those that are short-handed take it.
type tour struct {
	*worker
	stop        context.CancelFunc
	crew        uint64
	shortHanded chan struct{}

	// These belong to run.
	known     map[uint32]bool
	ahead     []*api.Partition
	offeredAt time.Time

	mu sync.Mutex
	// served has the partitions that have a goroutine in serve.
	served  map[uint32]bool
	failure error
}

func newTour(w *worker, stop context.CancelFunc) *tour {
	t := &tour{worker: w, stop: stop, shortHanded: make(chan struct{}, 1), known: map[uint32]bool{}, served: map[uint32]bool{}}
	for _, source := range w.Sources {
		t.crew ^= xxhash.Sum64(api.Encode(source))
	}
	return t
}

func (t *tour) run(ctx context.Context) error {
	moves := time.NewTicker(moveEvery)
	defer moves.Stop()
	for ctx.Err() == nil {
		layout, changed := t.Driver.FollowLayout()
		all := partitionsOf(layout, t.Namespace)
		t.joinNew(ctx, all)
		for range min(fewPartitions, len(all)) - t.count() {
			t.move(ctx, all)
		}
		select {
		case <-moves.C:
			t.move(ctx, all)
		case <-t.shortHanded:
			t.offer(ctx, all)
		case <-changed:
		case <-ctx.Done():
		}
	}
	t.running.Wait()
	return t.failure
}

// partitionsOf are those in which a namespace can have runs.
func partitionsOf(layout *api.Layout, namespace string) []*api.Partition {
	if api.SingleRoute(namespace) {
		return []*api.Partition{layout.Owner(api.RouteSlot(namespace, ""))}
	}
	return layout.DataPartitions()
}

// joinNew joins the partitions that splits have made. The leases which they inherit claim nothing.
func (t *tour) joinNew(ctx context.Context, all []*api.Partition) {
	first := len(t.known) == 0
	for _, p := range all {
		if !first && !t.known[p.Id] {
			t.join(ctx, p, false)
		}
		t.known[p.Id] = true
	}
}

// move joins the next partition that the worker does not serve, if there is one.
func (t *tour) move(ctx context.Context, all []*api.Partition) {
	for range 2 * len(all) {
		if len(t.ahead) == 0 {
			t.ahead = slices.Clone(all)
			rand.Shuffle(len(all), func(i, j int) { t.ahead[i], t.ahead[j] = t.ahead[j], t.ahead[i] })
		}
		next := t.ahead[0]
		t.ahead = t.ahead[1:]
		if t.join(ctx, next, false) {
			return
		}
	}
}

// offer asks every partition whether it is short-handed.
func (t *tour) offer(ctx context.Context, all []*api.Partition) {
	if time.Since(t.offeredAt) < moveEvery/2 {
		return
	}
	t.offeredAt = time.Now()
	for _, p := range all {
		t.join(ctx, p, true)
	}
}

// join begins to serve a partition, unless the worker does so already. If spare, the partition may decline.
func (t *tour) join(ctx context.Context, p *api.Partition, spare bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.served[p.Id] {
		return false
	}
	t.served[p.Id] = true
	t.running.Go(func() {
		err := t.serve(ctx, p, spare)
		t.mu.Lock()
		defer t.mu.Unlock()
		if err != nil && t.failure == nil {
			t.failure = err
			t.stop()
		}
		delete(t.served, p.Id)
	})
	return true
}

func (t *tour) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.served)
}

// serve holds one lease after another on a partition, until that has enough other workers.
func (t *tour) serve(ctx context.Context, p *api.Partition, spare bool) error {
	for {
		err := t.holdLease(ctx, p.Slot, spare)
		if ctx.Err() != nil || errors.Is(err, errSpare) {
			return nil
		}
		spare = false
		if errors.Is(err, errSplit) {
			continue
		}
		code := driver.Refusal(err).GetCode()
		if code == api.Code_CODE_INVALID || code == api.Code_CODE_TOO_LARGE || code == api.Code_CODE_DENIED || errors.Is(err, driver.ErrClosed) {
			return err
		}
		t.Logger.Warn("keelson: the worker's lease has ended, and its runs will be claimed anew", "partition", p.Id, "error", err)
		if code != api.Code_CODE_LEASE_LOST {
			sleep(ctx, renewEvery)
		}
	}
}

// holdLease opens a lease, and returns why it claims no more.
func (t *tour) holdLease(ctx context.Context, slot uint32, spare bool) error {
	l, shortHanded, err := t.openLease(ctx, slot, &api.Renew{
		Worker: t.Name, Workflows: slices.Sorted(maps.Keys(t.Handlers)), Crew: t.crew, Spare: spare,
	})
	if err != nil {
		return err
	}
	if shortHanded && !spare {
		nudge(t.shortHanded)
	}
	t.running.Go(func() { l.work(ctx, func() bool { return t.count() > fewPartitions }) })
	select {
	case <-l.split:
		return errSplit
	case <-l.ctx.Done():
		return l.cause()
	}
}
