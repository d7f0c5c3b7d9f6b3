// Package gossip spreads the layout from node to node, without the directory.
package gossip

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// fanOut is how many nodes each one tells, and so how many tell it.
	fanOut = 4
	// waveGap separates a node's waves. Layouts that come in between are passed on as one.
	waveGap = 100 * time.Millisecond
	// chatEvery is the mean time between calls to a node chosen at random.
	chatEvery = 4 * time.Second
	callTime  = time.Second
	// maxCalls bounds the nodes that are being called at once. Any more are left to chance.
	maxCalls = 32
)

// Config is what gossip needs from its node.
type Config struct {
	Addr string
	// Seeds are called along with the layout's nodes, which may all have gone.
	Seeds  []string
	Client *http.Client
	Layout func() *api.Layout
	// Learn gets another node's layout, if that is no ancestor of this one's. It calls Spread if it takes it up.
	Learn func(addr string, layout *api.Layout)
	// Diverged tells whether a node's layout is already known to be of another history, and so not worth fetching.
	Diverged func(addr string, timeline, version uint64) bool
}

// Gossip has one message: a node tells another which layout it has. If the callee's descends from that, it answers
// with its own. If the caller's is unknown to it, it calls back, but only one caller at a time. So a layout
// reaches each node about once, however many tell it. A node calls:
//
//   - its neighbours, when it starts and when it has a new layout. That is the quick way.
//   - whoever shows another version when it dials a link. So no node goes on using a wrong one.
//   - now and then any node. That finds those who were away, even if they know of nobody who is left.
type Gossip struct {
	cfg     Config
	changed chan struct{}
	// ahead holds the last node that named an unknown layout, and behind those with an older one.
	ahead  chan *nodepb.Version
	behind chan string

	running sync.WaitGroup
	mu      sync.Mutex
	// calling says of each node that is being called whether to do so once more.
	calling map[string]bool
}

// New calls nobody until Run.
func New(cfg Config) *Gossip {
	return &Gossip{
		cfg: cfg, changed: make(chan struct{}, 1), ahead: make(chan *nodepb.Version, 1), behind: make(chan string, maxCalls),
		calling: map[string]bool{},
	}
}

// Spread says that the node has a new layout.
func (g *Gossip) Spread() { offer(g.changed, struct{}{}) }

// Heard says which layout another node of the cluster has.
func (g *Gossip) Heard(addr string, timeline, version uint64) {
	theirs := &nodepb.Version{Addr: addr, Timeline: timeline, Version: version}
	switch own := g.cfg.Layout(); {
	case g.isUnknown(theirs):
		g.callBack(theirs)
	case version < own.Version && own.Includes(timeline, version):
		offer(g.behind, addr)
	}
}

// isUnknown is true of a layout that is either newer than the node's own or of another history, until it has been fetched.
func (g *Gossip) isUnknown(theirs *nodepb.Version) bool {
	return !g.cfg.Diverged(theirs.Addr, theirs.Timeline, theirs.Version) && !g.cfg.Layout().Includes(theirs.Timeline, theirs.Version)
}

func (g *Gossip) callBack(theirs *nodepb.Version) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.ahead:
	default:
	}
	g.ahead <- theirs
}

// VersionOf names the layout of the node at addr.
func VersionOf(addr string, layout *api.Layout) *nodepb.Version {
	return &nodepb.Version{ClusterId: layout.ClusterId, Timeline: layout.Timeline, Version: layout.Version, Addr: addr}
}

// Answer is the callee's side of a call.
func (g *Gossip) Answer(theirs *nodepb.Version) *nodepb.Comparison {
	own := g.cfg.Layout()
	if theirs.ClusterId != own.ClusterId { // A stranger learns nothing.
		return new(nodepb.Comparison)
	}
	answer := &nodepb.Comparison{Version: VersionOf(g.cfg.Addr, own)}
	if theirs.Fetch || theirs.Version < own.Version && own.Includes(theirs.Timeline, theirs.Version) {
		answer.Layout = own
	}
	if g.isUnknown(theirs) {
		g.callBack(theirs)
	}
	return answer
}

// AnswerRemoved shows a node whose key is revoked that it is out, and does not call it back.
// The layout must be whole, since that node may pass it on to one that is behind.
func (g *Gossip) AnswerRemoved(theirs *nodepb.Version) *nodepb.Comparison {
	own := g.cfg.Layout()
	if theirs.ClusterId != own.ClusterId {
		return new(nodepb.Comparison)
	}
	return &nodepb.Comparison{Version: VersionOf(g.cfg.Addr, own), Layout: own}
}

func offer[T any](to chan<- T, item T) {
	select {
	case to <- item:
	default:
	}
}

// Run returns when ctx ends.
func (g *Gossip) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer g.running.Wait()
	defer cancel() // Otherwise a panic would wait for ever, and never end the process.
	g.running.Go(func() { g.fetch(ctx) })
	g.Spread()
	changed, chat := g.changed, time.After(rand.N(chatEvery))
	var gap <-chan time.Time
	for {
		select {
		case <-changed:
			for _, addr := range neighbours(g.cfg.Layout(), g.cfg.Addr) {
				g.tell(ctx, addr)
			}
			changed, gap = nil, time.After(waveGap)
		case <-gap:
			changed = g.changed
		case addr := <-g.behind:
			g.tell(ctx, addr)
		case <-chat:
			g.tell(ctx, g.anyone())
			chat = time.After(chatEvery/2 + rand.N(chatEvery))
		case <-ctx.Done():
			return
		}
	}
}

// Introduce calls the neighbours, some other nodes and the seeds, up to maxCalls, and returns once each has answered or failed to.
func (g *Gossip) Introduce(ctx context.Context, addrs []string) {
	called := map[string]bool{g.cfg.Addr: true}
	var all sync.WaitGroup
	for _, addr := range slices.Concat(neighbours(g.cfg.Layout(), g.cfg.Addr), addrs, g.cfg.Seeds) {
		if !called[addr] && len(called) <= maxCalls {
			called[addr] = true
			all.Go(func() { g.Call(ctx, addr) })
		}
	}
	all.Wait()
}

// neighbours makes the nodes a de Bruijn graph: the one at place i tells those from fanOut*i on. From
// anywhere, a wave reaches n nodes in log(n) hops, by fanOut different ways.
func neighbours(layout *api.Layout, own string) (addrs []string) {
	nodes := layout.Nodes
	place := max(slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Addr == own }), 0)
	for i := 0; i < len(nodes) && len(addrs) < fanOut; i++ {
		if addr := nodes[(place*fanOut+i)%len(nodes)].Addr; addr != own {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (g *Gossip) anyone() string {
	nodes := g.cfg.Layout().Nodes
	i := rand.N(len(nodes) + len(g.cfg.Seeds))
	if i < len(nodes) {
		return nodes[i].Addr
	}
	return g.cfg.Seeds[i-len(nodes)]
}

// fetch calls back the nodes that are ahead.
func (g *Gossip) fetch(ctx context.Context) {
	for {
		select {
		case theirs := <-g.ahead:
			if g.isUnknown(theirs) {
				g.Call(ctx, theirs.Addr)
			}
		case <-ctx.Done():
			return
		}
	}
}

// tell calls a node in the background, after any call to it that is under way.
func (g *Gossip) tell(ctx context.Context, addr string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, busy := g.calling[addr]; busy {
		g.calling[addr] = true
	} else if addr != g.cfg.Addr && len(g.calling) < maxCalls {
		g.calling[addr] = false
		g.running.Go(func() {
			for again := true; again; again = g.hangUp(addr) {
				g.Call(ctx, addr)
			}
		})
	}
}

// hangUp ends a call, and tells whether another is due.
func (g *Gossip) hangUp(addr string) (again bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	again = g.calling[addr]
	if again {
		g.calling[addr] = false
	} else {
		delete(g.calling, addr)
	}
	return again
}

// Call compares layouts with one node, and reports whether this one now has that node's layout or a descendant of it.
// Gossip itself ignores failure, since there are other ways to every node, and later calls.
func (g *Gossip) Call(ctx context.Context, addr string) (agrees bool) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	client, own := nodepbconnect.NewGossipClient(g.cfg.Client, trust.URL(addr)), VersionOf(g.cfg.Addr, g.cfg.Layout())
	answer, err := client.Compare(ctx, own)
	if err == nil && answer.Version != nil && answer.Layout == nil && g.isUnknown(answer.Version) {
		own.Fetch = true
		answer, err = client.Compare(ctx, own)
	}
	if err != nil || answer.Version.GetClusterId() != own.ClusterId {
		return false
	}
	if answer.Layout != nil {
		g.cfg.Learn(answer.Version.Addr, answer.Layout)
	}
	return g.cfg.Layout().Includes(answer.Version.Timeline, answer.Version.Version)
}
