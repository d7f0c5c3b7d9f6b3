package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// lossyConn has every fourth write wait as for a packet that is sent again.
type lossyConn struct {
	net.Conn
	isLossy func() bool
	writes  atomic.Uint32
}

func (c *lossyConn) Write(b []byte) (int, error) {
	if c.writes.Add(1)%4 == 0 && c.isLossy() {
		time.Sleep(200 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

func TestALeaderWithLossyLinksHandsOver(t *testing.T) {
	var lossy atomic.Uint32
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &lossyConn{Conn: conn, isLossy: func() bool {
				id := int(lossy.Load())
				return id != 0 && (id == i+1 || addr == c.Addrs[id-1])
			}}, nil
		}
	}})
	leader, outsider := c.roles()
	client := c.clientOf(outsider)
	for began := time.Now(); c.replica(leader).Leads(); client.put("k", "v") {
		if time.Since(began) > 20*time.Second {
			t.Fatal("it has kept the lead")
		} else if time.Since(began) > time.Second {
			lossy.Store(leader)
		}
	}
}
