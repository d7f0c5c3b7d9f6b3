package node

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/transport"
	"keelson.dev/keelson/internal/witness"
)

// A node's replicas share two caches, which take memory as they fill. That of rows holds the runs
// that have gone to sleep in the last minutes, so that waking one needs no read from disk.
const (
	blockCacheBytes = 64 << 20
	rowCacheBytes   = 384 << 20
)

// member is a node that belongs to a cluster.
type member struct {
	node   *Node
	id     uint32
	layout atomic.Pointer[api.Layout]

	gateway    *gateway.Gateway
	replicas   map[uint32]*hosting.Hosted
	witnesses  []io.Closer
	blockCache *pebble.Cache
	rowCache   *store.RowCache
	// started is closed once replicas is complete.
	started chan struct{}

	// public carries the unary API's requests, and trusted the node's own to the directory.
	public, trusted *driver.Driver
	following       sync.WaitGroup
	saving          sync.Mutex
}

func (n *Node) become(identity *nodepb.Identity) (err error) {
	layout := identity.Layout
	m := &member{
		node: n, id: identity.Node, replicas: map[uint32]*hosting.Hosted{},
		blockCache: pebble.NewCache(blockCacheBytes), rowCache: store.NewRowCache(rowCacheBytes), started: make(chan struct{}),
	}
	m.layout.Store(layout)
	m.gateway = gateway.New(layout, m.dialLink)
	for _, p := range layout.Partitions {
		if slices.Contains(p.Nodes, m.id) {
			m.replicas[p.Id] = m.host(p, layout)
		}
	}
	close(m.started)
	if m.public, err = m.connect(false); err == nil {
		m.trusted, err = m.connect(true)
	}
	if err != nil {
		m.close()
		return err
	}
	m.following.Go(func() { directory.Follow(n.ctx, m.trusted, m.setLayout) })
	if hosted := m.replicas[directory.ID]; hosted != nil {
		m.following.Go(func() { m.control(hosted) })
	}
	n.member.Store(m)
	n.logger.Info("the node is part of a cluster", "cluster", layout.ClusterId, "node", m.id, "replicas", len(m.replicas))
	return nil
}

func (m *member) host(p *api.Partition, layout *api.Layout) *hosting.Hosted {
	cfg := m.node.cfg
	replicaCfg := replica.Config{
		Group: p.Id, Node: m.id, Peers: p.Nodes, FS: cfg.FS, Dir: replicaDir(cfg.FS, cfg.Dir, p.Id),
		Logger: m.node.logger, Store: store.Options{BlockCache: m.blockCache, RowCache: m.rowCache, Logger: m.node.logger},
	}
	if cfg.WitnessDir != "" {
		file, err := witness.Open(filepath.Join(cfg.WitnessDir, fmt.Sprintf("%s-%d-%d", layout.ClusterId, m.id, p.Id)))
		if err != nil {
			m.node.logger.Warn("without a witness, this replica must hear from all its peers at every start", "error", err)
		} else {
			replicaCfg.Witness, m.witnesses = file, append(m.witnesses, file)
		}
	}
	if cfg.Tune != nil {
		cfg.Tune(&replicaCfg)
	}
	return hosting.Start(hosting.Config{
		Replica: replicaCfg, Now: cfg.Now, Gateway: m.gateway,
		DialPeer: func(ctx context.Context, node uint32) (*transport.Conn, error) {
			return m.dial(ctx, node, p.Id, peerLink)
		},
	}, layout)
}

// connect makes a client of the node's own gateway.
func (m *member) connect(trusted bool) (*driver.Driver, error) {
	return driver.Connect(m.node.ctx, driver.Options{
		Addrs: []string{m.node.Addr()},
		Dial: func(context.Context, string) (*transport.Conn, error) {
			near, far := transport.Pipe()
			go m.gateway.Serve(far, trusted)
			return near, nil
		},
	})
}

func (m *member) setLayout(layout *api.Layout) {
	m.saving.Lock()
	defer m.saving.Unlock()
	if layout.Version <= m.layout.Load().Version {
		return
	}
	if err := saveIdentity(m.node.cfg.FS, m.node.cfg.Dir, &nodepb.Identity{Node: m.id, Layout: layout}); err != nil {
		m.node.logger.Warn("cannot save the layout, and will fetch it again after a restart", "error", err)
	}
	m.layout.Store(layout)
	m.gateway.SetLayout(layout)
	for _, hosted := range m.replicas {
		hosted.SetLayout(layout)
	}
}

func (m *member) close() {
	for _, d := range []*driver.Driver{m.public, m.trusted} {
		if d != nil {
			d.Close()
		}
	}
	m.following.Wait()
	m.gateway.Close()
	for _, hosted := range m.replicas {
		hosted.Close()
	}
	for _, file := range m.witnesses {
		file.Close()
	}
	m.blockCache.Unref()
}
