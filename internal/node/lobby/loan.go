package lobby

import "time"

// Reads that wait are small, last long and are always replaced, so a pool that is full of them never has room for one large
// request or answer. Such a one may therefore overdraw the pool. That is bounded, since a tenant that has more than
// the pool gets no loan, and nobody does once twice the pool is out. Past the budget, connections are closed as ever.
const (
	// A waiter may borrow after loanTime, if it wants leastLoan or more.
	loanTime  = stallTime / 4
	leastLoan = 64 << 10
)

func (l *Lobby) lendsTo(t *tenant) bool {
	return t.pooled.Load() <= l.pool && l.pooled.Load() <= 2*l.pool
}

// FitsAnswer is Fits for an answer, which cannot wait in line, and so may borrow at once.
func (g *Guest) FitsAnswer(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fits(int64(bytes)) || g.lobby.lendsTo(g.tenant)
}

// lendToWaiter serves the one that has waited longest, of those that may borrow.
func (l *Lobby) lendToWaiter() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var oldest *waiter
	for t := range l.queued {
		if !l.lendsTo(t) || l.pooled.Load() > l.pool && t.pooled.Load() > 0 { // It has had its part of the reserve.
			continue
		}
		for _, w := range t.waiters {
			if w.mayBorrow && (oldest == nil || w.since < oldest.since) {
				oldest = w
			}
		}
	}
	if oldest == nil || time.Since(l.began)-oldest.since < loanTime {
		return
	}
	g := oldest.guest
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.gone {
		g.add(oldest.bytes)
		l.dequeue(oldest)
		close(oldest.granted)
	}
}
