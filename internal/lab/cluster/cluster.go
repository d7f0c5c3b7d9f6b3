// Package cluster runs a Keelson cluster as real processes on this machine, and does harm to it.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/cli/dev"
	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// pollEvery is how often a wait looks again.
	pollEvery = 25 * time.Millisecond
	// askTimeout bounds a question to a node.
	askTimeout = 2 * time.Second
)

// Options describe a cluster.
type Options struct {
	// Dir is an empty folder for the nodes' data and logs. The caller removes it.
	Dir        string
	Nodes      int // 0 means 3
	Partitions int // 0 means 1
	Replicas   int // 0 means 3, or 1 if there are fewer than three nodes
	// Program is the keelson that nodes run unless they name their own. Empty means the one from this source.
	Program string
	// Faulty runs internal/lab/cmd/faultynode in place of keelson. Faults of the network, the disk
	// and the clock need it. Killing, pausing and changing a dead node's files do not.
	Faulty bool
	// ShortLog makes faulty nodes flush often and keep little log, so that snapshots are common.
	ShortLog bool
	// Empty leaves the nodes unfounded.
	Empty bool
	// WillGrow starts the founders with the address of the first node that will be added, as a cluster of one node needs.
	WillGrow bool
	// Zones are given to the founders in turn.
	Zones []string
	// LeaderZones are those of them in which partitions should be led.
	LeaderZones []string
	// Network adds delays between the nodes, and between them and the clients that AddClient names. It needs
	// Linux. Unless it is zero, the nodes are faultynode too, but take no orders without Faulty.
	Network delay.Network
	// MemoryMB is the memory that each node is told it has. 0 leaves them to find out.
	MemoryMB int
	// Cores are those that the nodes share, on Linux. None means those of this process.
	Cores []int
	// CachesSharedBy is node.Config's. Unless it is 0, the nodes are faultynode too.
	CachesSharedBy int
	// Rows are the values of --follower-rows, of which a node draws one at each start. None leaves the flag out.
	Rows []string
	// Secure turns on TLS and tokens.
	Secure bool
}

// Zone is that of the node with this index, or "" if there are none.
func (o Options) Zone(node int) string {
	if len(o.Zones) == 0 {
		return ""
	}
	return o.Zones[node%len(o.Zones)]
}

// environment gives one of so many nodes its share of the cores.
func (o Options) environment(nodes int) []string {
	nodes = max(nodes, o.Nodes)
	if len(o.Cores) > 0 { // As many would crowd this process's cores as these do theirs.
		nodes = max(nodes*runtime.GOMAXPROCS(0)/len(o.Cores), 1)
	}
	return dev.NodeEnvironment(nodes)
}

func (o Options) needsFaultyNode() bool {
	return o.Faulty || o.CachesSharedBy > 0 || o.Network != delay.Network{}
}

// Cluster is safe for concurrent use.
type Cluster struct {
	// Nodes and Layout are those of the founding, and never change. Members and NewestLayout do.
	Nodes       []*Node
	Layout      *api.Layout
	Credentials Credentials

	opts      Options
	program   string
	http      *http.Client     // the operator's
	orders    *http.Client     // for faulty nodes' control ports, which have no TLS
	authority *trust.Authority // nil unless it is secure

	mu     sync.Mutex
	all    []*Node     // every node that there has been
	newest *api.Layout // as far as any node has told
	// next is the port of the first node that will be added, if the cluster WillGrow and that is yet to come.
	next *process.Port
}

// Start returns once the new cluster is healthy. The caller must Close it.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	opts.Nodes = cmp.Or(opts.Nodes, 3)
	c := &Cluster{opts: opts, http: new(http.Client), orders: trust.Client{}.HTTP(http.DefaultMaxIdleConnsPerHost)}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	opts := c.opts
	program := process.Keelson
	if opts.needsFaultyNode() {
		program = process.FaultyNode
	}
	if c.program = opts.Program; c.program == "" {
		if c.program, err = process.Program(program); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(opts.Dir, 0o755); err != nil {
		return err
	}
	var operator trust.Client
	if opts.Secure {
		if operator.Certs, err = c.makeAuthority(); err != nil {
			return err
		}
	}
	c.http = operator.HTTP(http.DefaultMaxIdleConnsPerHost)
	for i := range opts.Nodes {
		n, err := c.newNode(opts.Zone(i))
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	if opts.WillGrow {
		if c.next, err = process.ReservePort(); err != nil {
			return err
		}
	}
	if err := parallel.Each(c.Nodes, func(n *Node) error { return n.Start(ctx) }); err != nil || opts.Empty {
		return err
	}
	return c.found(ctx)
}

func (c *Cluster) found(ctx context.Context) (err error) {
	founding := &api.Init{Addrs: addrsOf(c.Nodes), Partitions: uint32(c.opts.Partitions), Replicas: uint32(c.opts.Replicas)}
	founding.LeaderZones = c.opts.LeaderZones
	if c.Layout, err = c.Nodes[0].Admin.Init(ctx, founding); err != nil {
		return fmt.Errorf("found the cluster: %w", err)
	}
	c.learn(c.Layout)
	if err := c.AwaitHealthy(ctx); err != nil || !c.opts.Secure {
		return err
	}
	return c.makeToken(ctx)
}

// seeds are what a node is given for --join.
func (c *Cluster) seeds() (addrs []string) {
	if c.knownLayout() != nil {
		addrs = c.Addrs()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next != nil {
		addrs = append(addrs, c.next.Addr)
	}
	return addrs
}

func (c *Cluster) newNode(zone string) (_ *Node, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	port := c.next
	if c.next = nil; port == nil {
		if port, err = process.ReservePort(); err != nil {
			return nil, err
		}
	}
	name := "node" + strconv.Itoa(len(c.all)+1)
	n := &Node{
		Process: &process.Process{
			Name: name, Env: c.opts.environment(len(c.all) + 1), Log: filepath.Join(c.opts.Dir, name+".log"), MayEnd: true, Cores: c.opts.Cores,
		},
		Addr:    port.Addr,
		Dir:     filepath.Join(c.opts.Dir, name),
		Admin:   apiconnect.NewClusterClient(c.http, trust.URL(port.Addr)),
		cluster: c,
		Zone:    zone,
		port:    port,
	}
	c.all = append(c.all, n)
	if c.opts.Secure {
		if n.certs, err = c.authority.Issue(trust.Holder{Role: trust.Node, Names: []string{name}}, trust.DefaultLifetime); err != nil {
			return nil, err
		}
	}
	if c.opts.Faulty {
		n.control, err = process.ReservePort()
	}
	return n, err
}

// AddNode starts one more node, and returns once it has joined. zone may be empty. If ctx ends
// first, the node is returned with the error, and keeps trying.
func (c *Cluster) AddNode(ctx context.Context, zone string) (*Node, error) {
	n, err := c.newNode(zone)
	if err != nil {
		return nil, err
	}
	if err := n.Start(ctx); err != nil {
		return n, err
	}
	return n, c.await(ctx, func() error {
		if err := n.fetchLayout(ctx); err != nil {
			return fmt.Errorf("%s has not joined: %w", n.Name, err)
		}
		return nil
	})
}

// AddSpare sets an address aside for a node that may Join later, so that cuts can include it already.
func (c *Cluster) AddSpare(zone string) (*Node, error) {
	n, err := c.newNode(zone)
	if err == nil {
		n.spare.Store(true)
	}
	return n, err
}

// AddClient makes the Network, and faults that cut clients off, apply to the connections that a process
// opens from now on. Any other process, such as this one, reaches the nodes without delay.
func (c *Cluster) AddClient(pid int, zone string) error {
	return c.clients().Add(pid, c.zoneNumber(zone))
}

func (c *Cluster) clients() delay.Clients { return delay.Clients(filepath.Join(c.opts.Dir, "clients")) }

// zoneNumber is 0 for no zone, and for any that no founder is in.
func (c *Cluster) zoneNumber(zone string) int { return slices.Index(c.opts.Zones, zone) + 1 }

// Close kills every node. Its error tells of nodes that had crashed.
func (c *Cluster) Close() error {
	defer c.http.CloseIdleConnections()
	defer c.orders.CloseIdleConnections()
	if c.next != nil {
		c.next.Release()
	}
	return errors.Join(c.Crash(), parallel.Each(c.All(), (*Node).close))
}

// Crash tells of nodes that have ended by themselves, other than for having been removed.
func (c *Cluster) Crash() error {
	var errs []error
	for _, n := range c.All() {
		errs = append(errs, n.Crash())
	}
	return errors.Join(errs...)
}

// All are the nodes that there have been, also those that are still joining or were removed.
func (c *Cluster) All() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.all)
}

// Usage is that of all nodes together.
func (c *Cluster) Usage() (sum process.Usage) {
	for _, n := range c.All() {
		sum = sum.Plus(n.Usage())
	}
	return sum
}

// await polls until check passes, ctx ends or a node has crashed.
func (c *Cluster) await(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if crash := c.Crash(); crash != nil {
			return crash
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		case <-time.After(pollEvery):
		}
	}
}
