package node_test

import (
	"context"
	"errors"
	"net"
	"strings"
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

func TestALoneVoterThatIsReplacedWhileCutOffAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1, Replicas: 1, Configure: func(_ int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return severedConn{conn, &cut}, nil
		}
	}})}
	host := int(b.Layout.Partition(1).Nodes[0] - 1)
	client := connect(t, b.Addrs[host])
	client.put("key", "before")
	cut.Store(true)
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
	cut.Store(false)
	client.put("key", "after")
}
