package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Node is one node through all of its restarts. Usage is that of its process.
type Node struct {
	*process.Process
	Addr  string
	Dir   string
	Admin apiconnect.ClusterClient
	// Program, if set, is another build for its next starts.
	Program string

	cluster *Cluster
	zone    string
	certs   string // a folder, if the cluster is secure
	port    *process.Port
	control *process.Port // nil unless the node is faulty

	mu      sync.Mutex
	imposed []*fault.Conditions // they hold across restarts
	hits    fault.Hits
	spare   atomic.Bool // until it first joins
}

// Outside is true of a spare, and of a node that has ended because it was removed. Starting or
// harming it does nothing, until it is told to Join.
func (n *Node) Outside() bool { return n.spare.Load() || n.Ended() }

// Join starts a node that is Outside on an empty disk. It returns before the cluster has admitted it.
func (n *Node) Join(ctx context.Context) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	n.spare.Store(false)
	return n.start(ctx)
}

// Start brings back a node that is down. It returns once the node answers, which is before it has caught up.
func (n *Node) Start(ctx context.Context) error {
	if n.Outside() {
		return nil
	}
	return n.start(ctx)
}

func (n *Node) start(ctx context.Context) error {
	if err := n.spawn(); err != nil {
		return err
	}
	return n.cluster.await(ctx, func() error {
		if _, err := n.Status(ctx); !n.Outside() {
			return err
		}
		return nil
	})
}

func (n *Node) spawn() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	args := []string{"--dir", n.Dir, "--listen", n.Addr, "--witness-dir", n.witnessDir(), "--certs", n.certs}
	if n.zone != "" {
		args = append(args, "--zone", n.zone)
	}
	if n.cluster.seen() != nil {
		args = append(args, "--join", strings.Join(n.cluster.Addrs(), ","))
	}
	if n.control == nil {
		return n.Process.Start(cmp.Or(n.Program, n.cluster.program), append([]string{"node"}, args...)...)
	}
	if n.cluster.opts.ShortLog {
		args = append(args, "--short-log")
	}
	conditions, _ := json.Marshal(n.conditions()) // it has nothing that JSON cannot hold
	return n.Process.Start(cmp.Or(n.Program, n.cluster.program), append(args, "--control", n.control.Addr, "--conditions", string(conditions))...)
}

// Kill sends SIGKILL, and returns once the process is gone. Writes that were not synced survive.
func (n *Node) Kill() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.imposed) > 0 {
		_ = n.sendConditions(context.Background()) // only to hear of the hits, which would die with it
	}
	return n.Process.Kill()
}

// Status asks the node about itself.
func (n *Node) Status(ctx context.Context) (*api.NodeStatus, error) {
	if !n.Up() {
		return nil, fmt.Errorf("%s is down or paused", n.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := n.Admin.LocalStatus(ctx, &api.Empty{})
	if err != nil {
		return nil, fmt.Errorf("ask %s: %w", n.Name, err)
	}
	if status.LayoutVersion > n.cluster.seen().GetVersion() {
		_ = n.tellLayout(ctx) // the next status tries again
	}
	return status, nil
}

func (n *Node) tellLayout(ctx context.Context) error {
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
func (n *Node) ID() uint32 { return n.cluster.seen().NodeAt(n.Addr).GetId() }

// AwaitCaughtUp waits until each of the node's replicas is a voter that has applied what its peers
// had committed at the look before.
func (n *Node) AwaitCaughtUp(ctx context.Context) error {
	c := n.cluster
	return process.Each(c.seen().Partitions, func(p *api.Partition) error {
		committed := uint64(math.MaxUint64)
		return c.await(ctx, func() error {
			if !slices.Contains(c.Hosts(p.Id), n) {
				return nil
			}
			replicas := c.Replicas(ctx, p.Id)
			if own := replicas[n]; own != nil && own.Problem == "" && own.AppliedIndex >= committed {
				return nil
			}
			committed = 0
			for _, r := range replicas {
				committed = max(committed, r.CommitIndex)
			}
			return fmt.Errorf("%s has not caught up with partition %d", n.Name, p.Id)
		})
	})
}

func (n *Node) close() error {
	_ = n.Process.Kill() // it may be down already
	n.port.Release()
	if n.control != nil {
		n.control.Release()
	}
	return n.Reboot()
}
