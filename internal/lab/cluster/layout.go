package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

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
	_ = parallel.Each(c.All(), func(n *Node) error { return n.fetchLayout(ctx) }) // some may be down
	return c.knownLayout()
}

func (c *Cluster) knownLayout() *api.Layout {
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

// Hosts are the nodes that have a replica of a partition, in the newest layout that has been seen.
// Partitions count from 1, and 0 is the directory.
func (c *Cluster) Hosts(partition uint32) []*Node {
	hosts := c.knownLayout().Partition(partition).Hosts()
	return slices.DeleteFunc(c.All(), func(n *Node) bool { return !slices.Contains(hosts, n.ID()) })
}

// Replicas is what the hosts that answer say of their replica of a partition.
func (c *Cluster) Replicas(ctx context.Context, partition uint32) map[*Node]*api.ReplicaStatus {
	return replicasOn(ctx, c.Hosts(partition))[partition]
}

// allReplicas is Replicas for many partitions. It asks each node once, since a status costs a node a turn of every replica.
func (c *Cluster) allReplicas(ctx context.Context, partitions []*api.Partition) map[uint32]map[*Node]*api.ReplicaStatus {
	hosts, nodes := map[uint32][]*Node{}, map[*Node]bool{}
	for _, p := range partitions {
		hosts[p.Id] = c.Hosts(p.Id)
		for _, n := range hosts[p.Id] {
			nodes[n] = true
		}
	}
	all := replicasOn(ctx, slices.Collect(maps.Keys(nodes)))
	for partition, replicas := range all {
		maps.DeleteFunc(replicas, func(n *Node, _ *api.ReplicaStatus) bool { return !slices.Contains(hosts[partition], n) })
	}
	return all
}

// replicasOn is by partition.
func replicasOn(ctx context.Context, nodes []*Node) map[uint32]map[*Node]*api.ReplicaStatus {
	var mu sync.Mutex
	all := map[uint32]map[*Node]*api.ReplicaStatus{}
	_ = parallel.Each(nodes, func(n *Node) error {
		status, err := n.Status(ctx)
		mu.Lock()
		defer mu.Unlock()
		for _, r := range status.GetReplicas() {
			if all[r.Partition] == nil {
				all[r.Partition] = map[*Node]*api.ReplicaStatus{}
			}
			all[r.Partition][n] = r
		}
		return err
	})
	return all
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

func (n *Node) fetchLayout(ctx context.Context) error {
	if !n.Up() {
		return fmt.Errorf("%s is down or paused", n.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	layout, err := n.Admin.GetLayout(ctx, &api.Empty{})
	n.cluster.learn(layout)
	return err
}

// ID is the node's id in the newest layout that has been seen, or 0 if it is not in that.
func (n *Node) ID() uint32 { return n.cluster.knownLayout().NodeAt(n.Addr).GetId() }
