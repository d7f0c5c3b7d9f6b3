package cluster

import (
	"context"
	"fmt"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/process"
)

// Node is one node through all of its restarts. Kill, Pause, Resume and Usage are those of its process.
type Node struct {
	*process.Process
	Addr  string
	Dir   string
	Admin apiconnect.ClusterClient

	cluster *Cluster
	port    *process.Port
}

// Start brings back a node that is down. It returns once the node answers, which is before it has caught up.
func (n *Node) Start(ctx context.Context) error {
	args := []string{"node", "--dir", n.Dir, "--listen", n.Addr}
	if n.cluster.Layout != nil {
		args = append(args, "--join", strings.Join(n.cluster.Addrs(), ","))
	}
	if err := n.Process.Start(n.cluster.program, args...); err != nil {
		return err
	}
	return n.cluster.await(ctx, func() error {
		_, err := n.Status(ctx)
		return err
	})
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
	return status, nil
}

func (n *Node) close() error {
	defer n.port.Release()
	_ = n.Kill() // it may be down already
	return nil
}
