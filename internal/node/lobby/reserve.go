package lobby

import (
	"context"
	"net"
	"slices"
	"sort"
	"time"
)

// waiter is a call of Reserve that has found no room.
type waiter struct {
	guest *Guest
	bytes int64
	// total is what its guest would hold with those bytes, as of when it took its place in the line.
	total     int64
	since     time.Duration
	granted   chan struct{}
	mayBorrow bool
}

// fits tells whether the guest may have more. The caller holds g.mu.
//
// A guest must leave as much of the pool free as it would then have of it, up to a quarter. So the heaviest guests
// are the first to be stopped, and what they leave is enough for any guest that is lighter. A request that is too
// large for that rule can still have the pool to itself. A tenant that holds little has the reserve besides.
func (g *Guest) fits(bytes int64) bool {
	l := g.lobby
	before, after := l.fromPool(g.held), l.fromPool(g.held+bytes)
	if after == 0 {
		return true
	}
	pooled := l.pooled.Load()
	if pooled == 0 || pooled+after-before+min(after, l.pool/4) <= l.pool || l.fitsInReserve(g.tenant, after-before) {
		return true
	}
	l.noteShortage()
	return false
}

// Fits tells whether the guest could reserve so much now. It is for memory that will be counted by Hold at once.
func (g *Guest) Fits(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fits(int64(bytes))
}

// Most is about how much a guest can reserve, bit by bit, if nobody else has any.
func (g *Guest) Most() int { return int(lightBytes + g.lobby.pool - g.lobby.pool/4) }

// Scarce tells whether memory has lately been short.
func (g *Guest) Scarce() bool { return g.lobby.relieving.Load() }

// TryReserve is Hold if there is room, and otherwise reports false.
func (g *Guest) TryReserve(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gone || !g.fits(int64(bytes)) {
		return false
	}
	g.add(int64(bytes))
	return true
}

// Reserve waits until there is room, and then holds the bytes. It fails if ctx ends or the guest leaves first.
func (g *Guest) Reserve(ctx context.Context, bytes int) error {
	return g.reserve(ctx, bytes, bytes >= leastLoan)
}

// ReserveForMany is Reserve for a batch of small calls. They may wait for long, and so get no loan.
func (g *Guest) ReserveForMany(ctx context.Context, bytes int) error {
	return g.reserve(ctx, bytes, false)
}

func (g *Guest) reserve(ctx context.Context, bytes int, mayBorrow bool) error {
	l := g.lobby
	if l.awaitBudget(); g.TryReserve(bytes) {
		return nil
	}
	w := &waiter{guest: g, bytes: int64(bytes), since: time.Since(l.began), granted: make(chan struct{}), mayBorrow: mayBorrow}
	g.mu.Lock()
	w.total = g.held + w.bytes
	g.mu.Unlock()
	l.mu.Lock()
	l.enqueue(w)
	g.waiters = append(g.waiters, w)
	l.waiting.Add(1)
	l.mu.Unlock()
	l.admitWaiters(g) // Memory may have been given back since the first try.

	err := net.ErrClosed
	select {
	case <-w.granted:
		return nil
	case <-g.left:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if !l.stopWaiting(w) {
		return nil
	}
	l.admitWaiters(g)
	return err
}

// stopWaiting reports false if it comes too late, and the waiter has got its memory.
func (l *Lobby) stopWaiting(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dequeue(w)
}

// dequeue reports whether the waiter was in line. The caller holds l.mu.
func (l *Lobby) dequeue(w *waiter) bool {
	t := w.guest.tenant
	i := slices.Index(t.waiters, w)
	if i >= 0 {
		t.waiters = slices.Delete(t.waiters, i, i+1)
		l.forget(w)
	}
	return i >= 0
}

// enqueue puts a waiter behind all of its tenant's that are no heavier. The caller holds l.mu.
func (l *Lobby) enqueue(w *waiter) {
	t := w.guest.tenant
	t.waiters = slices.Insert(t.waiters, sort.Search(len(t.waiters), func(i int) bool { return t.waiters[i].total > w.total }), w)
	l.queued[t] = struct{}{}
}

// forget is for a waiter that has been taken out of the line. The caller holds l.mu.
func (l *Lobby) forget(w *waiter) {
	w.guest.waiters = slices.DeleteFunc(w.guest.waiters, func(other *waiter) bool { return other == w })
	l.waiting.Add(-1)
	if t := w.guest.tenant; len(t.waiters) == 0 {
		delete(l.queued, t)
	}
}

// moveUp gives a guest's waiters new places, if it holds much less than it did. A connection whose calls have all been answered
// would otherwise stay behind a flood for as long as that lasts. A move takes time in proportion to the line, so it
// is not made for a small change. The caller holds l.mu.
func (l *Lobby) moveUp(g *Guest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, w := range g.waiters {
		if total := g.held + w.bytes; l.fromPool(total) < l.fromPool(w.total)/2 {
			i := slices.Index(g.tenant.waiters, w)
			g.tenant.waiters, w.total = slices.Delete(g.tenant.waiters, i, i+1), total
			l.enqueue(w)
		}
	}
}

// admitWaiters gives memory to each tenant's lightest waiters, for as long as there is room. g is the guest that has changed.
func (l *Lobby) admitWaiters(g *Guest) {
	if l.waiting.Load() == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.moveUp(g)
	for t := range l.queued {
		for len(t.waiters) > 0 && t.waiters[0].guest.TryReserve(int(t.waiters[0].bytes)) {
			w := t.waiters[0]
			t.waiters[0], t.waiters = nil, t.waiters[1:]
			close(w.granted)
			l.forget(w)
		}
	}
}
