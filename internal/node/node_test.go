package node_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// client fails the test on any error. Its context only keeps a broken test from hanging.
type client struct {
	*driver.Driver
	t   *testing.T
	ctx context.Context
}

func connect(t *testing.T, addrs ...string) client {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	d, err := driver.Connect(ctx, driver.Options{Addrs: addrs})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return client{d, t, ctx}
}

func (c client) put(key, value string) {
	c.t.Helper()
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: []byte(value)}}}
	if _, err := c.Do(c.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err != nil {
		c.t.Fatalf("put %s: %v", key, err)
	}
}

func (c client) expect(consistency api.Consistency, key, value string) {
	c.t.Helper()
	reply, err := c.Ask(c.ctx, &api.Query{
		Namespace: api.DefaultNamespace, Consistency: consistency, Kind: &api.Query_Get{Get: &api.Get{Key: key}},
	})
	if got := string(reply.GetKey().GetValue()); err != nil || got != value {
		c.t.Fatalf("get %s: %q, %v; want %q", key, got, err, value)
	}
}

const (
	linearizable = api.Consistency_CONSISTENCY_LINEARIZABLE
	stale        = api.Consistency_CONSISTENCY_STALE
)

func TestKeysSurviveARestartOfEveryNode(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, nodetest.Options{Nodes: replicas + 1, Partitions: 3, Replicas: replicas})
			c := connect(t, cluster.Addrs...)
			for i := range 20 {
				c.put(fmt.Sprint("key", i), fmt.Sprint(i))
				c.expect(stale, fmt.Sprint("key", i), fmt.Sprint(i))
			}
			for i := range cluster.Addrs {
				cluster.Stop(i)
			}
			for i := range cluster.Addrs {
				cluster.Restart(i)
			}
			for i := range 20 {
				c.expect(linearizable, fmt.Sprint("key", i), fmt.Sprint(i))
			}
		})
	}
}

func TestAnyOneNodeMayStop(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	c := connect(t, cluster.Addrs...)
	c.put("key", "first")
	for i := range cluster.Addrs {
		cluster.Stop(i)
		c.put("key", fmt.Sprint(i))
		c.expect(linearizable, "key", fmt.Sprint(i))
		cluster.Restart(i)
	}
}

func TestANodeWithoutItsDiskFindsItsWayBack(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	connect(t, cluster.Addrs...).put("key", "kept")
	cluster.Stop(2)
	if err := os.RemoveAll(cluster.Dir(2)); err != nil {
		t.Fatal(err)
	}
	cluster.Restart(2)
	connect(t, cluster.Addrs[2]).expect(stale, "key", "kept")
}
