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
	"slices"
	"strconv"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/dev"
	"keelson.dev/keelson/internal/lab/process"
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
	// Faulty runs internal/lab/faultynode in place of keelson. Faults of the network, the disk
	// and the clock need it. Killing, pausing and changing a dead node's files do not.
	Faulty bool
	// ShortLog makes faulty nodes flush often and keep little log, so that snapshots are common.
	ShortLog bool
}

// Cluster is safe for concurrent use.
type Cluster struct {
	Nodes  []*Node
	Layout *api.Layout // as it was founded

	program  string
	faulty   bool
	shortLog bool
	http     *http.Client
}

// Start returns once the new cluster is healthy. The caller must Close it.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	c := &Cluster{faulty: opts.Faulty, shortLog: opts.ShortLog, http: &http.Client{Transport: &http.Transport{}}}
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
	nodes := cmp.Or(opts.Nodes, 3)
	for i := range nodes {
		if err := c.addNode(opts.Dir, "node"+strconv.Itoa(i+1), dev.NodeEnvironment(nodes)); err != nil {
			return err
		}
	}
	if err := process.Each(c.Nodes, func(n *Node) error { return n.Start(ctx) }); err != nil {
		return err
	}
	founding := &api.Init{Addrs: c.Addrs(), Partitions: uint32(opts.Partitions), Replicas: uint32(opts.Replicas)}
	if c.Layout, err = c.Nodes[0].Admin.Init(ctx, founding); err != nil {
		return fmt.Errorf("found the cluster: %w", err)
	}
	return c.AwaitHealthy(ctx)
}

func (c *Cluster) addNode(dir, name string, env []string) error {
	port, err := process.ReservePort()
	if err != nil {
		return err
	}
	n := &Node{
		Process: &process.Process{Name: name, Env: env, Log: filepath.Join(dir, name+".log")},
		Addr:    port.Addr,
		Dir:     filepath.Join(dir, name),
		Admin:   apiconnect.NewClusterClient(c.http, "http://"+port.Addr),
		cluster: c,
		port:    port,
	}
	c.Nodes = append(c.Nodes, n)
	if c.faulty {
		n.control, err = process.ReservePort()
	}
	return err
}

// Close kills every node. Its error tells of nodes that had ended by themselves.
func (c *Cluster) Close() error {
	defer c.http.CloseIdleConnections()
	return errors.Join(c.Crash(), process.Each(c.Nodes, (*Node).close))
}

// Crash tells of nodes that have ended by themselves.
func (c *Cluster) Crash() error {
	var errs []error
	for _, n := range c.Nodes {
		errs = append(errs, n.Crash())
	}
	return errors.Join(errs...)
}

// Addrs are the addresses of all nodes.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Usage is that of all nodes together.
func (c *Cluster) Usage() (sum process.Usage) {
	for _, n := range c.Nodes {
		sum = sum.Plus(n.Usage())
	}
	return sum
}

// Hosts are the nodes that have a replica of a partition. Partitions count from 1, and 0 is the directory.
func (c *Cluster) Hosts(partition uint32) []*Node {
	var hosts []*Node
	for _, p := range c.Layout.Partitions {
		for _, n := range c.Nodes {
			if p.Id == partition && slices.ContainsFunc(p.Nodes, func(id uint32) bool { return c.Layout.Addr(id) == n.Addr }) {
				hosts = append(hosts, n)
			}
		}
	}
	return hosts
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
		for _, n := range c.Nodes {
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

// AwaitHealthy waits until every partition has one leader, and all its other replicas follow as voters.
func (c *Cluster) AwaitHealthy(ctx context.Context) error {
	return process.Each(c.Layout.Partitions, func(p *api.Partition) error {
		return c.await(ctx, func() error {
			roles, problems := map[string]int{}, ""
			for n, r := range c.Replicas(ctx, p.Id) {
				roles[r.Role]++
				if r.Problem != "" {
					problems += fmt.Sprintf("; %s: %s", n.Name, r.Problem)
				}
			}
			if roles["leader"] != 1 || roles["follower"] != len(p.Nodes)-1 || problems != "" {
				return fmt.Errorf("the %d replicas of partition %d are %v%s", len(p.Nodes), p.Id, roles, problems)
			}
			return nil
		})
	})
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
