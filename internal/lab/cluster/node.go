package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/wire/trust"
)

// Node is one node through all of its restarts. Usage is that of its process.
type Node struct {
	*process.Process
	Addr  string
	Dir   string
	Zone  string
	Admin apiconnect.ClusterClient
	// Program, if set, is another build for its next starts.
	Program string
	// Alone leaves --join out of its next starts.
	Alone bool

	cluster *Cluster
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
	if n.certs != "" { // Its removal has revoked the one that it had.
		if err := os.RemoveAll(n.certs); err != nil {
			return err
		}
		if _, err := n.cluster.authority.Issue(trust.Holder{Role: trust.Node, Names: []string{n.Name}}, trust.DefaultLifetime); err != nil {
			return err
		}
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
		_, err := n.Status(ctx)
		if n.Outside() {
			return nil
		}
		return err
	})
}

func (n *Node) spawn() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	args := []string{"--dir", n.Dir, "--listen", n.Addr, "--witness-dir", n.witnessDir(), "--certs", n.certs}
	if n.Zone != "" {
		args = append(args, "--zone", n.Zone)
	}
	if seeds := n.cluster.seeds(); len(seeds) > 0 && !n.Alone {
		args = append(args, "--join", strings.Join(seeds, ","))
	}
	c := n.cluster
	if c.opts.MemoryMB > 0 {
		args = append(args, memoryFlags(c.opts.MemoryMB)...)
	}
	if rows := c.opts.Rows; len(rows) > 0 {
		args = append(args, "--follower-rows", rows[rand.IntN(len(rows))])
	}
	if !c.opts.needsFaultyNode() {
		return n.Process.Start(cmp.Or(n.Program, c.program), append([]string{"node"}, args...)...)
	}
	if c.opts.CachesSharedBy > 0 {
		args = append(args, "--caches-shared-by", strconv.Itoa(c.opts.CachesSharedBy))
	}
	if c.opts.ShortLog {
		args = append(args, "--short-log")
	}
	// Neither of these has anything that JSON cannot hold.
	host, _ := json.Marshal(delay.Host{Network: c.opts.Network, Zone: c.zoneNumber(n.Zone), Clients: c.clients()})
	conditions, _ := json.Marshal(n.conditions())
	args = append(args, "--host", string(host))
	if n.control != nil {
		args = append(args, "--control", n.control.Addr, "--conditions", string(conditions))
	}
	return n.Process.Start(cmp.Or(n.Program, c.program), args...)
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
	if status.LayoutVersion > n.cluster.knownLayout().GetVersion() {
		_ = n.fetchLayout(ctx) // the next status tries again
	}
	return status, nil
}

func (n *Node) close() error {
	_ = n.Process.Kill() // it may be down already
	n.port.Release()
	if n.control != nil {
		n.control.Release()
	}
	return n.Reboot()
}

// Pause returns once the node is frozen. It lets an order finish first, which would keep Resume waiting.
func (n *Node) Pause() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.Process.Pause()
}

// Resume undoes Pause.
func (n *Node) Resume() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.Process.Resume(); err != nil || n.control == nil {
		return err
	}
	return n.sendConditions(context.Background())
}
