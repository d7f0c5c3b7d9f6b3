package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/gossip"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/transport"
)

// saveEvery spaces out the saves of a layout that changes often, unless this node's own part in it
// or a token changes. A node that restarts with an older one has the newest from the first peer that it meets.
const saveEvery = 10 * time.Second

// member is a node that belongs to a cluster.
//
// A new layout takes effect at once in memory, and is passed on. The disk follows behind (keepDisk),
// so a slow one delays no other node.
type member struct {
	node   *Node
	id     uint32
	layout atomic.Pointer[api.Layout]

	gateway  *gateway.Gateway
	replicas *replicas
	gossip   *gossip.Gossip
	keyring  *access.Keyring
	// public carries the unary API's requests, and trusted the node's own to the directory.
	public, trusted *driver.Driver
	applicants      chan *applicant
	running         sync.WaitGroup
	// introduced is closed once the node has asked around whether it is still part of the cluster.
	introduced chan struct{}

	// mu orders changes of the layout. Each closes and replaces outdated.
	mu       sync.Mutex
	outdated chan struct{}

	// saving is held while the layout is written to the disk.
	saving sync.Mutex
}

func (n *Node) become(identity *nodepb.Identity) (err error) {
	if err := n.folder.RestoreStaged(identity); err != nil {
		return err
	}
	layout := identity.Layout
	m := &member{node: n, id: identity.Node, applicants: make(chan *applicant, maxApplicants), outdated: make(chan struct{})}
	m.introduced = make(chan struct{})
	m.layout.Store(layout)
	m.gateway, m.replicas = gateway.New(layout, m.dialLink), newReplicas(m)
	m.keyring = access.NewKeyring(layout, m.fetchLayout)
	m.gossip = gossip.New(gossip.Config{Addr: n.Addr(), Seeds: n.cfg.Join, Client: n.peers.HTTP(0), Layout: m.layout.Load, Learn: m.setLayout})
	if m.public, err = m.connect(false); err == nil {
		m.trusted, err = m.connect(true)
	}
	if err != nil {
		m.close()
		return err
	}
	_, _, _ = m.replicas.settle(n.ctx) // keep does so again, and minds the outcome
	n.member.Store(m)
	m.running.Go(func() { m.keepDisk(n.ctx, layout) })
	for _, duty := range []func(context.Context){m.replicas.keep, m.introduce, m.gossip.Run, m.followDirectory, m.admitAll, m.register, m.checkSeeds} {
		m.running.Go(func() { duty(n.ctx) })
	}
	n.logger.Info("the node is part of a cluster", "cluster", layout.ClusterId, "node", m.id, "replicas", len(m.replicas.all()))
	return nil
}

// introduce comes before any replica here answers a client. Two nodes that were given up, and that come back
// together, are a majority of their old groups.
func (m *member) introduce(ctx context.Context) {
	layout := m.layout.Load()
	var peers []string
	for _, p := range layout.PartitionsOn(m.id) {
		for _, id := range p.Hosts() {
			peers = append(peers, layout.Addr(id))
		}
	}
	if m.gossip.Introduce(ctx, peers); ctx.Err() == nil {
		close(m.introduced)
	}
}

// link is hosted.Link, once the node has been introduced.
func (m *member) link(ctx context.Context, hosted *hosting.Hosted, follower bool, accept func() (*transport.Conn, error)) error {
	select {
	case <-m.introduced:
		return hosted.Link(ctx, follower, accept)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// connect makes a client of the node's own gateway.
func (m *member) connect(trusted bool) (*driver.Driver, error) {
	return driver.Connect(m.node.ctx, driver.Options{
		Addrs: []string{m.node.Addr()},
		Dial: func(context.Context, string) (*transport.Conn, error) {
			near, far := transport.Pipe()
			go m.gateway.Serve(context.Background(), far, gateway.Client{Trusted: trusted, Refusals: &m.node.refusals})
			return near, nil
		},
	})
}

// change edits the layout in the directory, and spreads the result.
func (m *member) change(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	layout, err := directory.Change(ctx, m.trusted, edit)
	if err == nil {
		m.setLayout(layout)
	}
	return layout, err
}

// setLayout ignores a layout that is no news.
func (m *member) setLayout(layout *api.Layout) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if layout.Version <= m.layout.Load().Version {
		return
	}
	m.layout.Store(layout)
	m.keyring.SetLayout(layout)
	m.gossip.Spread()
	m.gateway.SetLayout(layout)
	m.replicas.setLayout(layout)
	close(m.outdated)
	m.outdated = make(chan struct{})
	if err := m.node.checkPlace(m.id, layout); err != nil {
		m.node.cancel(err)
	}
}

// watchLayout gives the layout, and a channel that is closed when there is a newer one.
func (m *member) watchLayout() (*api.Layout, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.layout.Load(), m.outdated
}

// awaitLayout reports whether a layout came to fit before ctx ended.
func (m *member) awaitLayout(ctx context.Context, fits func(*api.Layout) bool) bool {
	for ctx.Err() == nil {
		layout, outdated := m.watchLayout()
		if fits(layout) {
			return true
		}
		select {
		case <-outdated:
		case <-ctx.Done():
		}
	}
	return false
}

// followDirectory watches the directory while this node is one of its own. All others hear by gossip.
func (m *member) followDirectory(ctx context.Context) {
	inside := func(layout *api.Layout) bool { return layout.Partition(directory.ID).IsOn(m.id) }
	for m.awaitLayout(ctx, inside) {
		following, stop := context.WithCancel(ctx)
		m.running.Go(func() { directory.Follow(following, m.trusted, m.setLayout) })
		m.awaitLayout(ctx, func(layout *api.Layout) bool { return !inside(layout) })
		stop()
	}
}

func (m *member) saveLayout() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	return m.node.folder.SaveIdentity(&nodepb.Identity{Node: m.id, Layout: m.layout.Load()})
}

// keepDisk saves newer layouts than the one that is on the disk, and the last when ctx ends.
func (m *member) keepDisk(ctx context.Context, saved *api.Layout) {
	save := func() {
		layout := m.layout.Load()
		if layout == saved {
			return
		}
		if err := m.saveLayout(); err != nil {
			m.node.logger.Warn("cannot save the layout, and will fetch it again after a restart", "error", err)
		}
		saved = layout
	}
	defer save()
	for m.awaitLayout(ctx, func(layout *api.Layout) bool { return layout != saved }) {
		save()
		own := m.urgentPart(saved)
		rest, cancel := context.WithTimeout(ctx, saveEvery)
		m.awaitLayout(rest, func(layout *api.Layout) bool { return !proto.Equal(m.urgentPart(layout), own) })
		cancel()
	}
}

// urgentPart is what a restart should not forget.
func (m *member) urgentPart(layout *api.Layout) *api.Layout {
	return &api.Layout{Partitions: layout.PartitionsOn(m.id), Tokens: layout.Tokens}
}

func (m *member) close() {
	for _, d := range []*driver.Driver{m.public, m.trusted} {
		if d != nil {
			d.Close()
		}
	}
	m.running.Wait()
	m.gateway.Close()
	m.replicas.close()
}

// gossiping is the node as the Gossip service.
type gossiping struct{ *Node }

func (g gossiping) Compare(_ context.Context, theirs *nodepb.Version) (*api.Layout, error) {
	m := g.member.Load()
	if m == nil {
		g.calledBy(theirs.Addr)
		return nil, errEmpty
	}
	return m.gossip.Answer(theirs), nil
}
