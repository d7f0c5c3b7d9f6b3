// Package mesh keeps one link to each peer node, which all of the two nodes' partitions share.
//
// A link carries small Raft messages (link.go) and relay batches (relay.go), each in a frame that names its partition (frame.go).
// Its reader never enters a replica or waits for one, and whatever is large goes another way. So no group holds up another.
// journal/design/one-link.md has the measurements.
package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// sinceFormat is the first in which every node knows these links.
	sinceFormat    = 9
	manyPartitions = 32
	// MaxBytes is the most that one message should put in front of those of other partitions.
	MaxBytes = 64 << 10
)

// Config is what a Mesh needs from its node.
type Config struct {
	Node uint32
	// Dial connects to another node, which then calls Serve.
	Dial func(ctx context.Context, node uint32) (*transport.Conn, error)
	// Forward is the gateway's.
	Forward func(gateway.Sender, []*api.Call)
	Rounds  *beat.Rounds
	// Receipts lets tests put faults before the answers that go out on a connection. It may be nil.
	Receipts func(gateway.Sender) gateway.Sender
}

// Group is a replica while it is open. Its methods must not block.
type Group interface {
	// Deliver takes a message of so many bytes.
	Deliver(from uint32, m *replicapb.Message, bytes int)
	// Lost says that the link to a node has failed or fallen quiet, or that the node's replica is closed. The node need not be in the group.
	Lost(node uint32)
}

// Mesh is safe for concurrent use.
type Mesh struct {
	cfg     Config
	plan    atomic.Pointer[plan]
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.RWMutex
	groups map[uint32]Group
	links  map[uint32]*link
	// destinations are by partition.
	destinations sync.Map
}

// plan is what follows from a layout.
type plan struct {
	layout *api.Layout
	// shared counts the data partitions that this node has in common with each, itself included.
	shared map[uint32]int
}

// New dials a node when there is first something to send to it.
func New(cfg Config, layout *api.Layout) *Mesh {
	m := &Mesh{cfg: cfg, groups: map[uint32]Group{}, links: map[uint32]*link{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.SetLayout(layout)
	return m
}

// SetLayout takes a newer layout. Nothing more is taken from a node that it has removed.
func (m *Mesh) SetLayout(layout *api.Layout) {
	p := &plan{layout: layout, shared: map[uint32]int{}}
	for _, partition := range layout.DataPartitions() {
		if layout.Format >= sinceFormat && partition.IsOn(m.cfg.Node) {
			for _, node := range partition.Hosts() {
				p.shared[node]++
			}
		}
	}
	m.plan.Store(p)
}

// Shares tells whether groups should reach a node by Send. One that has the node to itself does better
// with a connection of its own, whose reader can take its turns. It is false of a nil Mesh.
func (m *Mesh) Shares(node uint32) bool { return m != nil && m.plan.Load().shared[node] > 1 }

// HasManyPartitions is true of a node whose links are never quiet, even if all groups rest. They then find a silent peer as soon as Raft would.
func (m *Mesh) HasManyPartitions() bool {
	return m != nil && m.plan.Load().shared[m.cfg.Node] >= manyPartitions
}

// Close ends every link.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
}

// start reports false if the Mesh is closed.
func (m *Mesh) start(work func()) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.ctx.Err() == nil {
		m.running.Go(work)
	}
	return m.ctx.Err() == nil
}

// Open has a partition's messages delivered until it is closed. Its peers then hear of that at once.
func (m *Mesh) Open(partition uint32, g Group) (closed func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.groups[partition] = g
	return func() {
		m.mu.Lock()
		delete(m.groups, partition)
		links := slices.Collect(maps.Values(m.links))
		m.mu.Unlock()
		for _, l := range links {
			if c := l.current.Load(); c != nil {
				c.sendOrClose(&frame{kind: absentFrame, partition: partition})
			}
		}
	}
}

func (m *Mesh) group(partition uint32) Group {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.groups[partition]
}

func (m *Mesh) partitions() []uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.groups))
}

// lose tells some groups that a node is lost to them, all in one round.
func (m *Mesh) lose(node uint32, partitions []uint32) {
	var seat beat.Seat
	m.cfg.Rounds.Join(&seat)
	defer m.cfg.Rounds.Leave(&seat)
	for _, partition := range partitions {
		if g := m.group(partition); g != nil {
			g.Lost(node)
		}
	}
}

func (m *Mesh) link(node uint32) *link {
	m.mu.RLock()
	l := m.links[node]
	m.mu.RUnlock()
	if l != nil {
		return l
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links[node] == nil {
		m.links[node] = &link{Mesh: m, node: node}
	}
	return m.links[node]
}
