// Package lobby bounds the memory that all of a node's clients hold together.
package lobby

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// connectionBytes is about what an open connection costs in stacks and small buffers.
const connectionBytes = 32 << 10

// Lobby keeps the sum of what its guests hold within a budget. A guest is one connection.
//
// Nobody is turned away at the door: idle connections could then lock out the clients with work to
// do, and other nodes too. Instead, when the budget is passed, connections are closed in the order of
// their bytes times the time since they last made progress. Whoever trickles a request in, leaves
// answers unread or only sits there goes first, and a busy client last. Closing is always safe,
// since any connection may break.
type Lobby struct {
	budget int64
	// fee is what a guest holds just by being there.
	fee     int
	onEvict func(guests int)
	began   time.Time
	held    atomic.Int64
	evicted atomic.Uint64
	// evicting is set while one goroutine makes room.
	evicting atomic.Bool

	mu     sync.Mutex
	guests map[*Guest]struct{}
}

// New makes a lobby, which tells onEvict each time that it has made room.
func New(budget int64, onEvict func(guests int)) *Lobby {
	// Connections may use only half of the process's file descriptors, since the disk needs some too.
	fee := int(max(connectionBytes, 2*budget/openFiles()))
	return &Lobby{budget: budget, fee: fee, onEvict: onEvict, began: time.Now(), guests: map[*Guest]struct{}{}}
}

// Usage is a lobby at one moment.
type Usage struct {
	Guests       int
	Held, Budget int64
	// Evicted counts from the start.
	Evicted uint64
}

// Usage is for metrics.
func (l *Lobby) Usage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Usage{len(l.guests), l.held.Load(), l.budget, l.evicted.Load()}
}

// Guest is safe for concurrent use.
type Guest struct {
	lobby *Lobby
	evict func()

	mu      sync.Mutex
	held    int64
	movedAt time.Duration
	gone    bool
}

// Enter adds a guest. evict must close its connection, and not block.
func (l *Lobby) Enter(evict func()) *Guest {
	g := &Guest{lobby: l, evict: evict, movedAt: time.Since(l.began)}
	l.mu.Lock()
	l.guests[g] = struct{}{}
	l.mu.Unlock()
	g.Hold(l.fee)
	return g
}

// Hold changes what the guest holds. Anything but an increase counts as progress. It never blocks.
func (g *Guest) Hold(bytes int) {
	l := g.lobby
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gone {
		return
	}
	g.held += int64(bytes)
	if bytes <= 0 {
		g.movedAt = time.Since(l.began)
	}
	if bytes != 0 && l.held.Add(int64(bytes)) > l.budget && l.evicting.CompareAndSwap(false, true) {
		go l.makeRoom()
	}
}

// Leave stops counting the guest. It may be called again.
func (g *Guest) Leave() {
	g.lobby.mu.Lock()
	delete(g.lobby.guests, g)
	g.lobby.mu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lobby.held.Add(-g.held)
	g.held, g.gone = 0, true
}

// makeRoom frees an eighth of the budget, so that guests are not sorted for each newcomer.
func (l *Lobby) makeRoom() {
	for {
		var evicted int
		for _, g := range l.worstFirst() {
			if l.held.Load() <= l.budget-l.budget/8 {
				break
			}
			g.Leave()
			g.evict()
			evicted++
		}
		l.evicted.Add(uint64(evicted))
		l.onEvict(evicted)
		l.evicting.Store(false)
		// Whoever passed the budget meanwhile has left that to this goroutine.
		if l.held.Load() <= l.budget || !l.evicting.CompareAndSwap(false, true) {
			return
		}
	}
}

func (l *Lobby) worstFirst() []*Guest {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.began)
	guests, cost := make([]*Guest, 0, len(l.guests)), make(map[*Guest]float64, len(l.guests))
	for g := range l.guests {
		g.mu.Lock()
		guests, cost[g] = append(guests, g), float64(g.held)*(now-g.movedAt).Seconds()
		g.mu.Unlock()
	}
	slices.SortFunc(guests, func(a, b *Guest) int { return cmp.Compare(cost[b], cost[a]) })
	return guests
}
