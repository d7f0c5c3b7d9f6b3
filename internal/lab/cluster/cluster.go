// Package cluster runs a Keelson cluster as real processes on this machine, and does harm to it.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/dev"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/trust"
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
	// Faulty runs internal/lab/cmd/faultynode in place of keelson. Faults of the network, the disk
	// and the clock need it. Killing, pausing and changing a dead node's files do not.
	Faulty bool
	// ShortLog makes faulty nodes flush often and keep little log, so that snapshots are common.
	ShortLog bool
	// Empty leaves the nodes unfounded.
	Empty bool
	// Zones are given to the founders in turn.
	Zones []string
	// Secure turns on TLS and tokens.
	Secure bool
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
}

// Start returns once the new cluster is healthy. The caller must Close it.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	c := &Cluster{opts: opts, http: new(http.Client), orders: trust.Client{}.HTTP(http.DefaultMaxIdleConnsPerHost)}
	if err := c.start(ctx, opts); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, opts Options) (err error) {
	program := process.Keelson
	if opts.Faulty {
		program = process.FaultyNode
	}
	if c.program, err = process.Program(program); err != nil {
		return err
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
	for i := range cmp.Or(opts.Nodes, 3) {
		zone := ""
		if len(opts.Zones) > 0 {
			zone = opts.Zones[i%len(opts.Zones)]
		}
		n, err := c.newNode(zone)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	if err := process.Each(c.Nodes, func(n *Node) error { return n.Start(ctx) }); err != nil || opts.Empty {
		return err
	}
	founding := &api.Init{Addrs: addrsOf(c.Nodes), Partitions: uint32(opts.Partitions), Replicas: uint32(opts.Replicas)}
	if c.Layout, err = c.Nodes[0].Admin.Init(ctx, founding); err != nil {
		return fmt.Errorf("found the cluster: %w", err)
	}
	c.learn(c.Layout)
	if err := c.AwaitHealthy(ctx); err != nil || !opts.Secure {
		return err
	}
	return c.makeToken(ctx)
}

func (c *Cluster) newNode(zone string) (*Node, error) {
	port, err := process.ReservePort()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	name := "node" + strconv.Itoa(len(c.all)+1)
	n := &Node{
		Process: &process.Process{
			Name: name, Env: dev.NodeEnvironment(max(cmp.Or(c.opts.Nodes, 3), len(c.all)+1)), Log: filepath.Join(c.opts.Dir, name+".log"), MayEnd: true,
		},
		Addr:    port.Addr,
		Dir:     filepath.Join(c.opts.Dir, name),
		Admin:   apiconnect.NewClusterClient(c.http, trust.URL(port.Addr)),
		cluster: c,
		zone:    zone,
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
		if err := n.tellLayout(ctx); err != nil {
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

// Close kills every node. Its error tells of nodes that had crashed.
func (c *Cluster) Close() error {
	defer c.http.CloseIdleConnections()
	defer c.orders.CloseIdleConnections()
	return errors.Join(c.Crash(), process.Each(c.All(), (*Node).close))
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

// Members are the nodes of the newest layout that has been seen.
func (c *Cluster) Members() []*Node {
	return slices.DeleteFunc(c.All(), func(n *Node) bool { return n.ID() == 0 })
}

// Addrs are the addresses of the Members.
func (c *Cluster) Addrs() []string { return addrsOf(c.Members()) }

func addrsOf(nodes []*Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// NewestLayout asks the nodes that are up. A newer one is also fetched whenever a status shows it.
func (c *Cluster) NewestLayout(ctx context.Context) *api.Layout {
	_ = process.Each(c.All(), func(n *Node) error { return n.tellLayout(ctx) }) // some may be down
	return c.seen()
}

func (c *Cluster) seen() *api.Layout {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

func (c *Cluster) learn(layout *api.Layout) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if layout.GetVersion() > c.newest.GetVersion() {
		c.newest = layout
	}
}

// Usage is that of all nodes together.
func (c *Cluster) Usage() (sum process.Usage) {
	for _, n := range c.All() {
		sum = sum.Plus(n.Usage())
	}
	return sum
}

// Hosts are the nodes that have a replica of a partition, in the newest layout that has been seen.
// Partitions count from 1, and 0 is the directory.
func (c *Cluster) Hosts(partition uint32) []*Node {
	hosts := c.seen().Partition(partition).Hosts()
	return slices.DeleteFunc(c.All(), func(n *Node) bool { return !slices.Contains(hosts, n.ID()) })
}

// Replicas is what the hosts that answer say of their replica of a partition.
func (c *Cluster) Replicas(ctx context.Context, partition uint32) map[*Node]*api.ReplicaStatus {
	var mu sync.Mutex
	replicas := map[*Node]*api.ReplicaStatus{}
	_ = process.Each(c.Hosts(partition), func(n *Node) error {
		status, err := n.Status(ctx)
		mu.Lock()
		defer mu.Unlock()
		for _, r := range status.GetReplicas() {
			if r.Partition == partition {
				replicas[n] = r
			}
		}
		return err
	})
	return replicas
}

// Leader waits for a node that leads a partition, in the highest term that any leader reports.
func (c *Cluster) Leader(ctx context.Context, partition uint32) (*Node, error) {
	return c.awaitRole(ctx, partition, "leader")
}

// Follower waits for a node that follows a partition's leader.
func (c *Cluster) Follower(ctx context.Context, partition uint32) (*Node, error) {
	return c.awaitRole(ctx, partition, "follower")
}

func (c *Cluster) awaitRole(ctx context.Context, partition uint32, role string) (found *Node, err error) {
	err = c.await(ctx, func() error {
		replicas := c.Replicas(ctx, partition)
		for _, n := range c.All() {
			if r := replicas[n]; r.GetRole() == role && r.Problem == "" && (found == nil || r.Term > replicas[found].Term) {
				found = n
			}
		}
		if found == nil {
			return fmt.Errorf("partition %d has no %s", partition, role)
		}
		return nil
	})
	return found, err
}

// AwaitHealthy waits until every partition has one leader, and all its other replicas follow as
// voters, under one and the same layout. So it also waits for moves to end.
func (c *Cluster) AwaitHealthy(ctx context.Context) error {
	return c.await(ctx, func() error {
		layout := c.seen()
		err := process.Each(layout.Partitions, func(p *api.Partition) error { return c.checkHealth(ctx, p) })
		if err != nil {
			c.NewestLayout(ctx) // all of a partition's hosts may have changed
		}
		if err == nil && c.seen() != layout {
			return errors.New("the layout is still changing")
		}
		return err
	})
}

func (c *Cluster) checkHealth(ctx context.Context, p *api.Partition) error {
	roles, problems := map[string]int{}, ""
	for n, r := range c.Replicas(ctx, p.Id) {
		roles[r.Role]++
		if r.Problem != "" {
			problems += fmt.Sprintf("; %s: %s", n.Name, r.Problem)
		}
	}
	if len(p.Leaving)+len(p.Arriving) > 0 {
		problems += fmt.Sprintf("; nodes %v are leaving, and %v arriving", p.Leaving, p.Arriving)
	}
	if roles["leader"] != 1 || roles["follower"] != len(p.Nodes)-1 || problems != "" {
		return fmt.Errorf("the %d replicas of partition %d are %v%s", len(p.Nodes), p.Id, roles, problems)
	}
	return nil
}

// AwaitCaughtUp is `keelson cluster wait`.
func (c *Cluster) AwaitCaughtUp(ctx context.Context) error {
	return directory.AwaitCaughtUp(ctx, func(ctx context.Context) (*api.ClusterStatus, error) {
		up := slices.DeleteFunc(c.Members(), func(n *Node) bool { return !n.Up() })
		if len(up) == 0 {
			return nil, errors.New("no node is up")
		}
		return up[rand.N(len(up))].Admin.Status(ctx, &api.Empty{})
	}, nil)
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
