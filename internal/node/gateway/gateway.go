// Package gateway lets any node answer for every partition. It takes calls, sorts them by slot and
// forwards them in batches, without decoding them.
//
// intake.go reads a client's calls, or lets the node's clock do so (rest.go), and served.go counts their memory.
// Forward sorts them, and a route (route.go) keeps each until it is answered.
// link.go finds and keeps a route's way to the leader. wire.go is either end of a connection,
// and local.go takes its place for a replica in this process.
package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/wire/transport"
)

// Target is the replica that a link should reach.
type Target struct {
	Partition uint32
	// Follower links carry stale reads. Any replica that serves will take one.
	Follower bool
	// Direct links carry the calls that clients have sent to this node because it leads. They go to no other node.
	Direct bool
}

// Link is a gateway's end of its way to one replica.
type Link interface {
	// Close may be called again, from any goroutine.
	Close() error
	// send does not block, and keeps only the calls' bodies. It closes a link that has no room for them.
	send([]*api.Call)
	// listen passes answers on until the link has ended. It is called once. isIdle tells whether none is awaited.
	listen(deliver func([]*api.Answer), isIdle func() bool)
}

// Dial asks a node for a link. The node grants it only while its replica fits the target, waiting a
// little for that to come about, and closes it when that ends. For a direct target, it does not wait.
type Dial func(ctx context.Context, node uint32, to Target) (Link, error)

// Sender is where calls come from.
type Sender interface {
	// Answer must not block, or keep the slice or its answers.
	Answer([]*api.Answer)
}

// Gateway is safe for concurrent use.
type Gateway struct {
	// Now is the node's wall clock. It may be replaced before the first client comes.
	Now func() time.Time
	// Clock is the beat of the node's busy leaders, by which their clients are read.
	Clock beat.Clock
	// Spares are shared by the connections on which the node answers calls.
	Spares transport.Spares
	// logTimeMs is the latest that NoteLogTime was told.
	logTimeMs atomic.Int64

	node   uint32
	dial   Dial
	layout atomic.Pointer[api.Layout]
	// lastClient numbers the clients' connections.
	lastClient atomic.Uint64
	// hasOrphans is set from NoteCallerGone until the look that it has asked for.
	hasOrphans atomic.Bool

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	routes  map[Target]*route
	clients map[*transport.Conn]Client
	// public is the layout as clients may see it.
	public *api.Layout
}

// New makes the gateway of a node. It links to a partition when it first has a call for it.
func New(node uint32, layout *api.Layout, dial Dial) *Gateway {
	g := &Gateway{Now: time.Now, node: node, dial: dial, routes: map[Target]*route{}, clients: map[*transport.Conn]Client{}, public: layout.Public()}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.layout.Store(layout)
	return g
}

// NoteLogTime takes a time that a partition has reached. So clients learn of a slow clock even if they share it with this node.
func (g *Gateway) NoteLogTime(ms int64) {
	for known := g.logTimeMs.Load(); ms > known && !g.logTimeMs.CompareAndSwap(known, ms); {
		known = g.logTimeMs.Load()
	}
}

// SetLayout takes a newer layout. Every client has it before any answer that was routed by it.
func (g *Gateway) SetLayout(layout *api.Layout) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.public = layout.Public()
	for conn, client := range g.clients {
		Answers{conn}.Answer([]*api.Answer{{Layout: client.sees(layout, g.public)}})
	}
	g.layout.Store(layout)
	for _, r := range g.routes {
		r.follow(layout)
	}
}

// WarnClients tells the SDKs that this node may be cut off from the others. By themselves they would be slow to
// notice, since a leader goes on answering reads that are only hints, and their other calls go by direct links.
func (g *Gateway) WarnClients() {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for conn, client := range g.clients {
		if client.Memory != nil { // The node's own clients have nowhere else to go.
			Answers{conn}.Answer([]*api.Answer{{CutOff: true}})
		}
	}
}

// CloseClients ends every client's connection, so that each looks for a node again.
func (g *Gateway) CloseClients() {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for conn := range g.clients {
		go conn.Close()
	}
}

// Close ends every link and every client's connection.
func (g *Gateway) Close() {
	g.mu.Lock()
	g.cancel()
	g.mu.Unlock()
	g.running.Wait()
}

var sorters = sync.Pool{New: func() any { return new(grouped[Target, *api.Call]) }}

// Forward sends calls on. Each gets one answer, unless it is withdrawn or the gateway closes. It
// changes their tags, and keeps only their bodies.
func (g *Gateway) Forward(from Sender, calls []*api.Call) {
	layout, batches := g.layout.Load(), sorters.Get().(*grouped[Target, *api.Call])
	defer sorters.Put(batches)
	for _, call := range calls {
		batches.add(Target{Partition: layout.Owner(call.Slot).Id, Follower: call.Stale, Direct: call.Direct && !call.Stale}, call)
	}
	batches.drain(func(to Target, batch []*api.Call) {
		for g.ctx.Err() == nil && !g.route(to).add(from, batch) {
			// That route has just ended, so the next will be a new one.
		}
	})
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
		r = &route{gateway: g, to: to, hosts: g.layout.Load().Partition(to.Partition).Hosts()}
		if g.ctx.Err() == nil {
			g.routes[to] = r
			if to.Direct {
				g.running.Go(r.runDirect)
			} else {
				g.running.Go(r.run)
			}
		}
	}
	return r
}
