//go:build open

package node_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The two nodes that are up are a majority, and the follower takes connections. But no third node can show it that.
func TestALeaderThatTakesNoNewConnectionsHandsOverWhileTheThirdNodeIsDown(t *testing.T) {
	var shut atomic.Value
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Secure: true, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if shut.Load() == addr {
				return nil, errors.New("the port is shut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	var leader uint32
	c.Await("a leader that all follow", func() bool {
		leader = c.replica(1).GetLeader()
		return leader != 0 && c.replica(2).GetLeader() == leader && c.replica(3).GetLeader() == leader
	})
	others := slices.DeleteFunc([]uint32{1, 2, 3}, func(id uint32) bool { return id == leader })
	c.Stop(int(others[1] - 1))
	shut.Store(c.Addrs[leader-1])
	began := time.Now()
	c.Await("the follower to lead", func() bool {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the lead has stayed for 30 s, where a third node would have had it move within 6 s")
		}
		return c.replica(others[0]).Leads()
	})
}
