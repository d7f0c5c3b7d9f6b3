package lobby

import "keelson.dev/keelson/api"

// A call that waits keeps its memory for long, and is then replaced by another. If such calls could fill the pool or a
// connection, whatever would end their wait could not be sent. So they have only a part of each, and further ones are refused.

// maxWaits is for one HTTP/2 connection, which has some more calls besides.
const maxWaits = 600

var (
	errConnectionWaits = api.Errorf(api.Code_CODE_OVERLOADED, "%d calls are waiting on this connection, which is the limit: use another", maxWaits)
	errWaits           = api.Errorf(api.Code_CODE_OVERLOADED, "the node has no memory for more calls that wait: try again")
)

// CountsWaits is false while the guest's waits cannot matter, since it has none of the pool or that is nearly empty.
func (g *Guest) CountsWaits() bool {
	l := g.lobby
	if l.pooled.Load() <= l.pool/16 {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return l.fromPool(g.held) > 0
}

// BeginWait says that some of the guest's memory is for a call that waits, or reports false if waits have their part.
// A tenant that is alone may use nine sixteenths of the pool so, and several get equal shares of a little more.
func (g *Guest) BeginWait(bytes int) bool {
	l, more := g.lobby, int64(bytes)
	g.mu.Lock()
	defer g.mu.Unlock()
	if own := g.tenant.waits.Load(); g.gone || own > 0 && l.waits.Load()+own+2*more > l.pool+l.pool/8 {
		return false
	}
	g.addWaits(more)
	return true
}

// EndWait undoes BeginWait.
func (g *Guest) EndWait(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.gone {
		g.addWaits(-int64(bytes))
	}
}

// addWaits is for a caller who holds g.mu.
func (g *Guest) addWaits(bytes int64) {
	g.waits += bytes
	g.tenant.waits.Add(bytes)
	g.lobby.waits.Add(bytes)
}

// Waits says that the request may take long, or refuses it. It must come before the request has any effect. r may be nil.
func (r *Request) Waits() error {
	if r == nil || r.socket == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waits || r.ended {
		return nil
	}
	if !r.socket.countWait() {
		return errConnectionWaits
	}
	r.waits = true
	return r.countForWaits(r.total())
}

// countForWaits is for memory that the request keeps until it ends. The caller holds mu.
func (r *Request) countForWaits(bytes int) error {
	if !r.waits || r.extra || r.ended || bytes == 0 || !r.guest.CountsWaits() {
		return nil
	}
	if !r.guest.BeginWait(bytes) {
		return errWaits
	}
	r.forWaits += bytes
	return nil
}

// endWait is for a caller who holds mu.
func (r *Request) endWait() {
	if r.waits {
		r.socket.uncountWait()
		r.guest.EndWait(r.forWaits)
	}
}

// countWait reports false if the connection has all of its maxWaits.
func (s *socket) countWait() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waits == maxWaits {
		return false
	}
	s.waits++
	return true
}

func (s *socket) uncountWait() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits--
}
