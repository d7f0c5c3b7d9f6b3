package lobby

import "time"

// A gRPC channel has one connection, and queues the calls that pass its limit. So a low limit lets waits hold up all other calls.
// But a call that has arrived takes memory, also while it waits for more. So a high limit turns bursts into overload.
//
// Therefore only a connection's first pooledCalls take from the pool. The extra ones have an annex, which is as much larger than
// the pool as they are more. Calls of any size that fit the pool in lots of pooledCalls thus fit however many are sent, over any
// number of connections. The two together are over four fifths of the budget, which is why the limit can be no higher.
const pooledCalls, extraCalls = 250, 366

func (l *Lobby) annex() int64 { return l.pool * extraCalls / pooledCalls }

// countCall reports false if the connection has all of its pooledCalls.
func (s *socket) countCall() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls == pooledCalls {
		return false
	}
	s.calls++
	return true
}

func (s *socket) uncountCall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls--
}

// holdInAnnex is Hold for an extra call, which must give the memory back even if the guest has left.
func (g *Guest) holdInAnnex(bytes int) {
	g.lobby.annexed.Add(int64(bytes))
	g.holdForStranger(bytes)
	if bytes <= 0 {
		g.Hold(0) // It is progress.
	}
}

// tryReserveInAnnex is TryReserve for an annex of some size. It has no connection closed to make room.
func (g *Guest) tryReserveInAnnex(bytes int, size int64) bool {
	l, more := g.lobby, int64(bytes)
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.annexed.Add(more) > size || g.gone || l.held.Load()+more > l.budget-l.budget/8 {
		l.annexed.Add(-more)
		return false
	}
	g.forStrangers += more
	l.add(more)
	return true
}

// tryAnnex reports whether an extra call has got the bytes. One that finds no room joins the pool, whose
// rules decide who waits and who must make way. The caller holds mu.
func (r *Request) tryAnnex(bytes int) bool {
	if !r.extra || r.ended {
		return false
	}
	if r.guest.tryReserveInAnnex(bytes, r.guest.lobby.annex()) {
		return true
	}
	r.hold(-r.total())
	r.joinPool()
	return false
}

// reserveInAnnex is tryAnnex for one of the request's accounts.
func (r *Request) reserveInAnnex(bytes int, account *int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.tryAnnex(bytes) {
		return false
	}
	*account += bytes
	r.movedAt = time.Now()
	return true
}
