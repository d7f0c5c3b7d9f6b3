package node_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The leader's open links stay, and so do its own dials, as behind a firewall.
func TestALeaderThatTakesNoNewConnectionsHandsOver(t *testing.T) {
	t.Parallel()
	var shut atomic.Value
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3, Secure: true, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if shut.Load() == addr {
				return nil, errors.New("the port is shut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	leader, outsider := c.roles()
	followers := slices.DeleteFunc(slices.Clone(c.Layout.Partition(1).Nodes), func(id uint32) bool { return id == leader })
	c.Await("the followers' links", func() bool {
		return !slices.ContainsFunc(followers, func(id uint32) bool { return c.replica(id).GetLeader() == 0 })
	})
	shut.Store(c.Addrs[leader-1])
	c.Await("another leader", func() bool {
		return slices.ContainsFunc(followers, func(id uint32) bool { return c.replica(id).Leads() })
	})
	c.clientOf(outsider).put("k", "v")
}
