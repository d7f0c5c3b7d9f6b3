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
	// starved counts the waits in which the process was kept from running for over a tenth of the time.
	starved *atomic.Uint32
}

func (c *lossyConn) Write(b []byte) (int, error) {
	if c.writes.Add(1)%4 == 0 && c.isLossy() {
		if sleepAndMeasureStalls(200*time.Millisecond) > 20*time.Millisecond {
			c.starved.Add(1)
		}
	}
	return c.Conn.Write(b)
}

func sleepAndMeasureStalls(d time.Duration) (stalled time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		asleep := time.Now()
		time.Sleep(time.Millisecond)
		stalled += max(time.Since(asleep)-2*time.Millisecond, 0)
	}
	return stalled
}

// A node never blames a link for time in which it could not run, so a starved one cannot see the loss. It looks twice in the time given.
func TestALeaderWithLossyLinksHandsOver(t *testing.T) {
	var lossy, starved atomic.Uint32
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &lossyConn{Conn: conn, starved: &starved, isLossy: func() bool {
				id := int(lossy.Load())
				return id != 0 && (id == i+1 || addr == c.Addrs[id-1])
			}}, nil
		}
	}})
	leader, outsider := c.roles()
	client := c.clientOf(outsider)
	for began := time.Now(); c.replica(leader).Leads(); client.put("k", "v") {
		if time.Since(began) > 20*time.Second {
			if starved.Load() >= 2 {
				t.Skipf("the process was starved during %d of the losses", starved.Load())
			}
			t.Fatal("it has kept the lead")
		} else if time.Since(began) > time.Second {
			lossy.Store(leader)
		}
	}
}
