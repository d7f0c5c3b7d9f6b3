package node_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The news is held back, so that the two have time to elect one of themselves.
func TestNodesThatWereGivenUpServeNobodyWhileTheyAskAround(t *testing.T) {
	t.Parallel()
	var heir atomic.Value
	news := make(chan struct{})
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == heir.Load() {
				select {
				case <-news:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	admin := func(i int) apiconnect.ClusterClient {
		return apiconnect.NewClusterClient(c.Client.At(c.Addrs[i]))
	}
	c.Stop(1)
	c.Stop(0)
	c.Await("the recovery", func() bool {
		_, err := admin(2).Recover(t.Context(), &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})

	heir.Store(c.Addrs[2])
	// A node asks around for a second, and then takes silence for an answer.
	asking, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
	defer cancel()
	c.Restart(1)
	c.Restart(0) // the first member stands for election at once
	if _, err := apiconnect.NewKeysClient(c.Client.At(c.Addrs[0])).Put(asking, &api.Put{Key: "k"}); err == nil {
		t.Fatal("the old group has taken a write")
	}
	close(news)
	for _, n := range []*node.Node{c.Node(0), c.Node(1)} {
		if <-n.Done(); !errors.Is(n.Err(), node.ErrRemoved) {
			t.Errorf("it ended with %v", n.Err())
		}
	}
}

// startWithALoneDirectory gives the node that has nothing but the directory. Now and then a drain takes a partition there too, and
// no further drain parts them. So such a cluster is left aside.
func startWithALoneDirectory(t *testing.T) (c *nodetest.Cluster, holder uint32) {
	for range 10 {
		c = nodetest.Start(t, nodetest.Options{Nodes: 5, Partitions: 3, Replicas: 1, Secure: true})
		_, err := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0])).SetDuty(t.Context(), &api.SetDuty{Node: 1, Duty: api.Duty_DUTY_DRAIN})
		check(t, err)
		c.Await("the drain", func() bool { return len(placement.Operations(c.Node(0).Layout(), nil)) == 0 })
		layout := c.Node(0).Layout()
		holder = layout.Partition(directory.ID).Nodes[0]
		if !slices.ContainsFunc(layout.DataPartitions(), func(p *api.Partition) bool { return slices.Contains(p.Hosts(), holder) }) {
			return c, holder
		}
		t.Logf("node %d has the directory and a partition", holder)
	}
	t.Fatal("no drain has parted the directory from the partitions")
	return nil, 0
}

func TestADirectoryWhoseOnlyNodeIsGoneIsMadeAnewOnAnother(t *testing.T) {
	t.Parallel()
	c, lost := startWithALoneDirectory(t)
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	c.Stop(int(lost - 1))
	if _, err := admin.Recover(t.Context(), &api.Recover{GiveUp: []uint32{lost}, Confirm: true, OperatorTimeMs: nowMs()}); err != nil {
		t.Fatal(err)
	}
	if _, err := admin.Configure(t.Context(), &api.Configure{WatchWindowMs: new(int64(5000))}); err != nil {
		t.Fatal(err)
	}
}
