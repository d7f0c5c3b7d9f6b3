package lobby

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// partingTime is how long a request that was ended has to tell its client why.
const partingTime = stallTime / 4

var errStalled = api.Errorf(api.Code_CODE_OVERLOADED, "the node is short of memory, and the request has made no progress for %v: try again", stallTime)

// endStalled ends the largest requests that have stalled, until such requests hold at most an eighth of the pool.
// The progress of a connection says nothing about them, since any other request on it counts for that.
func (l *Lobby) endStalled() {
	stalled, pooled := l.stalledRequests()
	slices.SortFunc(stalled, func(a, b stalledRequest) int { return cmp.Compare(b.pooled, a.pooled) })
	for _, s := range stalled {
		if pooled <= l.pool/8 {
			return
		}
		pooled -= s.pooled
		s.cut.begin()
	}
}

// stalledRequest has pooled of its connection's part of the pool.
type stalledRequest struct {
	*Request
	pooled int64
}

// stalledRequests leaves out those that are being ended, and modest tenants'. It closes the connection of one that does not end.
func (l *Lobby) stalledRequests() (stalled []stalledRequest, sum int64) {
	deaf := map[*Guest]bool{}
	for _, s := range l.worstFirst() {
		pooled := l.fromPool(s.held)
		if pooled == 0 || l.isModest(s.tenant) {
			continue
		}
		for _, r := range s.guest.heaviestRequests() {
			share := min(r.pooled, pooled)
			if began := r.cut.began; !began.IsZero() {
				deaf[s.guest] = deaf[s.guest] || time.Since(began) >= stallTime
				pooled -= share
			} else if share > 0 && r.stalledFor() >= stallTime {
				stalled, sum, pooled = append(stalled, stalledRequest{r.Request, share}), sum+share, pooled-share
			}
		}
	}
	if len(deaf) > 0 {
		l.evictWorst(func(s standing) bool { return deaf[s.guest] })
	}
	return stalled, sum
}

// heaviestRequests gives each request with all that it holds, the heaviest first.
func (g *Guest) heaviestRequests() (all []stalledRequest) {
	g.mu.Lock()
	for r := range g.requests {
		all = append(all, stalledRequest{Request: r})
	}
	g.mu.Unlock()
	for i, r := range all { // A request's mu is taken before its guest's.
		r.mu.Lock()
		all[i].pooled = int64(r.total())
		r.mu.Unlock()
	}
	slices.SortFunc(all, func(a, b stalledRequest) int { return cmp.Compare(b.pooled, a.pooled) })
	return all
}

func (g *Guest) addRequest(r *Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.requests == nil {
		g.requests = map[*Request]struct{}{}
	}
	g.requests[r] = struct{}{}
}

func (g *Guest) removeRequest(r *Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.requests, r)
}

func (r *Request) stalledFor() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.movedAt)
}

// cut ends one request of an HTTP/2 connection, whatever it waits for.
type cut struct {
	cancel context.CancelCauseFunc
	// began belongs to the goroutine that watches over the pool.
	began time.Time

	mu sync.Mutex
	// w is nil once the handler has returned, when nothing may touch it.
	w http.ResponseWriter
}

func (c *cut) begin() {
	c.began = time.Now()
	c.cancel(errStalled)
	go func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.w != nil { // If these fail, the connection is closed instead.
			_ = http.NewResponseController(c.w).SetReadDeadline(time.Now())
			_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(partingTime))
		}
	}()
}

func (c *cut) close() {
	c.cancel(nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.w = nil
}
