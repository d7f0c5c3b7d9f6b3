// Package lobby bounds the memory that all of a node's clients hold together.
//
// lobby.go keeps the accounts, reserve.go makes clients wait for memory, and evict.go closes those that will not
// give it back. loan.go lets what is large through a pool full of waits.
// tenant.go keeps one token or namespace from shutting out another, and waits.go a client's waits from shutting out its writes.
// socket.go, http.go, body.go and replies.go apply all that to HTTP and gRPC requests,
// stalled.go ends single requests, and annex.go lets a connection carry more of them.
package lobby

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionBytes is about what an open connection costs in stacks and small buffers.
	connectionBytes = 32 << 10
	// lightBytes is what a guest may hold on top of that without competing with others for it.
	lightBytes = 192 << 10
)

// Lobby keeps the sum of what its guests hold within a budget. A guest is one connection.
//
// Nobody is turned away at the door: idle connections could then lock out the clients with work to
// do, and other nodes too. Instead, when the budget is passed, connections are closed in the order of
// their bytes times the time since they last made progress. Whoever trickles a request in, leaves
// answers unread or only sits there goes first, and a busy client last. Closing is always safe,
// since any connection may break.
//
// Closing alone would come too late for large requests and answers, which can be allocated faster than
// connections are closed. So a guest that wants more than lightBytes is heavy, and must reserve
// its memory beforehand, from a pool that is a third of the budget. A stranger's request, which has shown no
// credentials, gets none of the pool, and is no progress.
type Lobby struct {
	budget, pool int64
	onEvict      func(guests int)
	began        time.Time
	// life ends the goroutine that runs while memory is scarce.
	life context.Context
	// held is what all guests hold, and pooled is the part of that which comes from the pool.
	held, pooled atomic.Int64
	// count is that of the guests, and most its bound.
	count, most atomic.Int64
	// annexed is the part that extra calls hold.
	annexed atomic.Int64
	// waits is the part that is counted for calls that wait.
	waits atomic.Int64
	// finishing holds a token while a request may overdraw the pool: see Request.Await.
	finishing chan struct{}
	// holders counts the tenants that have some of the pool.
	holders atomic.Int64
	evicted atomic.Uint64
	// evicting is set while a goroutine makes room in the background, and relieving while one watches over the pool.
	evicting, relieving atomic.Bool
	makingRoom          sync.Mutex
	// short is set whenever the pool has no room for a guest, or the budget is passed.
	short atomic.Bool
	// waiting counts the waiters of all tenants, and can be read without the lock.
	waiting atomic.Int64

	// mu is taken before that of any guest.
	mu      sync.Mutex
	guests  map[*Guest]struct{}
	tenants map[string]*tenant
	// queued has the tenants that have waiters.
	queued map[*tenant]struct{}
	// settled is what all guests have by Settle.
	settled int64
}

// New makes a lobby, which tells onEvict each time that it has made room.
func New(life context.Context, budget int64, onEvict func(guests int)) *Lobby {
	l := &Lobby{
		budget: budget, pool: budget / 3, onEvict: onEvict, began: time.Now(), life: life, finishing: make(chan struct{}, 1),
		guests: map[*Guest]struct{}{}, tenants: map[string]*tenant{}, queued: map[*tenant]struct{}{},
	}
	l.most.Store(math.MaxInt64)
	return l
}

// LimitGuests is for the file descriptors that their connections take. It closes those that are too many.
func (l *Lobby) LimitGuests(most int64) {
	l.most.Store(most)
	l.awaitBudget()
}

// isOver tells whether the lobby has passed either of its bounds, less some eighths of each.
func (l *Lobby) isOver(eighths int64) bool {
	most := l.most.Load()
	return l.held.Load() > l.budget-l.budget/8*eighths || l.count.Load() > most-most/8*eighths
}

// Usage is a lobby at one moment.
type Usage struct {
	// Waiting counts the requests that wait for memory.
	Guests, Waiting int
	Held, Budget    int64
	// Evicted counts from the start.
	Evicted uint64
}

// Usage is for metrics.
func (l *Lobby) Usage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Usage{len(l.guests), int(l.waiting.Load()), l.held.Load(), l.budget, l.evicted.Load()}
}

// Guest is safe for concurrent use.
type Guest struct {
	lobby *Lobby
	evict func()
	// left is closed by Leave.
	left chan struct{}
	// waiters are those of the lobby's that are this guest's. The lobby's mu guards them, and settled.
	waiters []*waiter
	settled int64

	mu sync.Mutex
	// tenant is changed under the lobby's mu too.
	tenant *tenant
	// forStrangers is what strangers' requests, extra calls and bodies that were read ahead hold besides held. It counts toward the budget, but not the pool.
	held, forStrangers int64
	// waits is the part of held that BeginWait has counted.
	waits   int64
	movedAt time.Duration
	gone    bool
	// requests are those under way that share the connection, and can be ended one by one.
	requests map[*Request]struct{}
}

// Enter adds a guest. evict must close its connection, and not block.
func (l *Lobby) Enter(evict func()) *Guest {
	g := &Guest{lobby: l, evict: evict, left: make(chan struct{}), movedAt: time.Since(l.began)}
	l.mu.Lock()
	l.guests[g], g.tenant = struct{}{}, l.joinTenant("")
	l.mu.Unlock()
	l.count.Add(1)
	g.Hold(connectionBytes)
	return g
}

// Hold changes what the guest holds, whether or not there is room. It is for memory that is small or that replaces
// a reservation, and for giving memory back. Anything but an increase counts as progress. It never blocks.
func (g *Guest) Hold(bytes int) { g.change(int64(bytes), bytes <= 0) }

// Release gives memory back without counting that as progress. It is for what the node has finished with by
// itself, as when it has answered a call: the client may never read the answer.
func (g *Guest) Release(bytes int) { g.change(-int64(bytes), false) }

func (g *Guest) change(bytes int64, progress bool) {
	g.mu.Lock()
	if progress {
		g.movedAt = time.Since(g.lobby.began)
	}
	g.add(bytes)
	g.mu.Unlock()
	if bytes < 0 {
		g.lobby.admitWaiters(g)
	}
}

// add keeps the guest's and the lobby's accounts. The caller holds g.mu.
func (g *Guest) add(bytes int64) {
	if g.gone || bytes == 0 {
		return
	}
	l := g.lobby
	before, after := l.fromPool(g.held), l.fromPool(g.held+bytes)
	g.held += bytes
	if before != after {
		l.addPooled(g.tenant, after-before)
	}
	if before == 0 && after > 0 {
		g.movedAt = time.Since(l.began) // The time for which it was idle is not time for which its request has been stuck.
	}
	l.add(bytes)
}

// Settle counts memory that the guest needs for as long as it stays, and that must not come from the pool of its requests.
// It reports false if all of that together would pass a third of the budget. One guest may always settle.
func (g *Guest) Settle(bytes int) bool {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, isThere := l.guests[g]; !isThere || l.settled > 0 && l.settled+int64(bytes) > l.budget/3 {
		return false
	}
	g.settled, l.settled = g.settled+int64(bytes), l.settled+int64(bytes)
	l.add(int64(bytes))
	return true
}

// holdForStranger is Hold or Release for a stranger's request.
func (g *Guest) holdForStranger(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.gone {
		g.forStrangers += int64(bytes)
		g.lobby.add(int64(bytes))
	}
}

func (l *Lobby) add(bytes int64) {
	if l.held.Add(bytes); l.isOver(0) && l.evicting.CompareAndSwap(false, true) {
		go func() {
			l.makeRoom()
			l.evicting.Store(false)
			l.awaitBudget() // Whoever passed the budget just now has left that to this goroutine.
		}()
	}
}

// fromPool is how much of a guest's memory comes from the pool.
func (l *Lobby) fromPool(held int64) int64 { return max(held-connectionBytes-lightBytes, 0) }

// Leave stops counting the guest. It may be called again.
func (g *Guest) Leave() { g.leave() }

// leave reports whether the guest was still there.
func (g *Guest) leave() (wasThere bool) {
	l := g.lobby
	l.mu.Lock()
	delete(l.guests, g)
	g.mu.Lock()
	if wasThere = !g.gone; wasThere {
		l.count.Add(-1)
		g.add(-g.held)
		g.addWaits(-g.waits)
		l.add(-g.forStrangers - g.settled)
		l.settled -= g.settled
		l.leaveTenant(g.tenant)
		g.gone = true
		close(g.left)
	}
	g.mu.Unlock()
	l.mu.Unlock()
	l.admitWaiters(g)
	return wasThere
}
