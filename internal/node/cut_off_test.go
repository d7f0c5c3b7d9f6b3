package node_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

var errLinkCut = errors.New("the link is cut")

type severedConn struct {
	net.Conn
	severed *atomic.Bool
}

func (c severedConn) Write(b []byte) (int, error) {
	if c.severed.Load() {
		return 0, errLinkCut
	}
	return c.Conn.Write(b)
}

// loneCluster has one partition with one replica, which is on host.
type loneCluster struct {
	*blackout
	client client
	host   int
	// cutTo has a flag for each address, which fails all writes to it.
	cutTo sync.Map
}

func newLoneCluster(t *testing.T, nodes int) *loneCluster {
	c := new(loneCluster)
	c.blackout = &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: nodes, Partitions: 1, Replicas: 1, Configure: func(_ int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return severedConn{conn, c.severed(addr)}, nil
		}
	}})}
	c.host = int(c.Cluster.Layout.Partition(1).Nodes[0] - 1)
	c.client = connect(t, c.Addrs[c.host])
	c.client.put("key", "before")
	return c
}

func (c *loneCluster) severed(addr string) *atomic.Bool {
	flag, _ := c.cutTo.LoadOrStore(addr, new(atomic.Bool))
	return flag.(*atomic.Bool)
}

func (c *loneCluster) cutAll(cut bool) {
	for _, addr := range c.Addrs {
		c.severed(addr).Store(cut)
	}
}

func TestALoneVoterThatIsReplacedWhileCutOffAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	requirePauseWhileCutOff(t, newLoneCluster(t, 3))
}

func TestALoneVoterThatIsCutOffFromAHostAndADrainedNodeAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	b := newLoneCluster(t, 3)
	setDuty(t, b.Cluster, b.host, uint32((b.host+1)%3+1), api.Duty_DUTY_DRAIN)
	requirePauseWhileCutOff(t, b)
}

func requirePauseWhileCutOff(t *testing.T, b *loneCluster) {
	client, host := b.client, b.host
	b.cutAll(true)
	b.Await("the node to wait", func() bool { return strings.Contains(b.replica(host, 1).GetProblem(), "may have been replaced") })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "other"}}}
	if _, err := client.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err == nil {
		t.Error("a process that may have been replaced has acknowledged a write")
	}
	cancel()
	if text := fetch(t, b.Addrs[host], "/metrics"); !strings.Contains(text, `_troubled{partition="1"} 1`) || !strings.Contains(text, `_leads{partition="1"} 0`) {
		t.Error("the metrics show a replica that is well")
	}
	b.cutAll(false)
	client.put("key", "after")
}
