// Package gateway lets any node answer for every partition. It takes calls, sorts them by slot and
// forwards them in batches, without looking inside them.
package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

// Target is the replica that a link should reach.
type Target struct {
	Partition uint32
	// Follower links carry stale reads. Any replica that serves will take one.
	Follower bool
}

// Dial asks a node for a link. The node grants it only while its replica fits the target, waiting a
// little for that to come about, and closes it when that ends.
type Dial func(ctx context.Context, node uint32, to Target) (*transport.Conn, error)

// Sender is where calls come from.
type Sender interface {
	// Answer must not block or keep the slice.
	Answer([]*api.Answer)
}

// Gateway is safe for concurrent use.
type Gateway struct {
	dial   Dial
	layout atomic.Pointer[api.Layout]

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	routes  map[Target]*route
	clients map[*transport.Conn]struct{}
}

// New links to a partition when it first has a call for it.
func New(layout *api.Layout, dial Dial) *Gateway {
	g := &Gateway{dial: dial, routes: map[Target]*route{}, clients: map[*transport.Conn]struct{}{}}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.layout.Store(layout)
	return g
}

// SetLayout takes a newer layout, and tells every client.
func (g *Gateway) SetLayout(layout *api.Layout) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.layout.Store(layout)
	for conn := range g.clients {
		Answers{conn}.Answer([]*api.Answer{{Layout: layout}})
	}
}

// Close ends every link and every client's connection.
func (g *Gateway) Close() {
	g.mu.Lock()
	g.cancel()
	g.mu.Unlock()
	g.running.Wait()
}

// Forward sends calls on. Each gets one answer, unless it is withdrawn or the gateway closes.
func (g *Gateway) Forward(from Sender, calls []*api.Call) {
	layout := g.layout.Load()
	var batches grouped[Target, *pending]
	for _, call := range calls {
		to := Target{Partition: layout.Owner(call.Slot).Id, Follower: call.Stale}
		batches.add(to, &pending{call: call, from: from, tag: call.Tag})
	}
	for _, batch := range batches {
		g.forward(batch.key, batch.items)
	}
}

func (g *Gateway) forward(to Target, batch []*pending) {
	for g.ctx.Err() == nil && !g.route(to).add(batch) {
	}
}

func (g *Gateway) route(to Target) *route {
	g.mu.RLock()
	r := g.routes[to]
	g.mu.RUnlock()
	if r != nil {
		return r
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if r = g.routes[to]; r == nil {
		r = &route{gateway: g, to: to, pending: map[uint64]*pending{}}
		if g.ctx.Err() == nil {
			g.routes[to] = r
			g.running.Go(r.run)
		}
	}
	return r
}

// grouped sorts the items of one batch into a few groups, in the order of their first items.
type grouped[K comparable, V any] []group[K, V]

type group[K comparable, V any] struct {
	key   K
	items []V
}

func (g *grouped[K, V]) add(key K, item V) {
	for i := range *g {
		if group := &(*g)[i]; group.key == key {
			group.items = append(group.items, item)
			return
		}
	}
	*g = append(*g, group[K, V]{key, append(make([]V, 0, 8), item)})
}
