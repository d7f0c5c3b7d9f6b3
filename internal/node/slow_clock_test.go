package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// All nodes are away for ten minutes, which no monotonic clock sees. Two come back, and the clock of one is an hour slow.
func TestAKeyIsNotReadAfterAnOutageThatASlowClockHides(t *testing.T) {
	t.Parallel()
	var skews [3]time.Duration
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		skew := skews[i]
		cfg.Now = func() time.Time { return time.Now().Add(skew) }
	}})
	client := connect(t, c.Addrs[0])
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", Value: []byte("written"), TtlMs: 8000}}}
	sure(client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}))
	c.Await("two disks to have the write", func() bool { return logHolds(c.Dir(0), "written") && logHolds(c.Dir(1), "written") })
	for i := range 3 {
		c.Stop(i)
	}
	skews[0], skews[1] = 10*time.Minute, 10*time.Minute-time.Hour
	c.Restart(0)
	c.Restart(1)
	c.Await("an answer", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reply, err := client.Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}})
		if reply.GetKey().GetVersion() != 0 {
			t.Error("the key is read ten minutes after its TTL")
		}
		return err == nil
	})
}

// The same, but the machines only sleep, so that the leader keeps its term.
func TestAKeyIsNotReadAfterASleepThatASlowClockHides(t *testing.T) {
	t.Parallel()
	var slept, slow atomic.Int64
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(slept.Load() - int64(i)*slow.Load())) }
	}})
	client := connect(t, c.Addrs[0])
	c.Stop(2)
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", TtlMs: 600_000}}}
	sure(client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}))
	slow.Store(int64(time.Hour))
	slept.Store(int64(time.Hour))
	// A leader with the slow clock learns of the other's at its next reading of the clocks.
	c.Await("the key to be withheld", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reply, _ := client.Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}})
		return reply.GetKey().GetVersion() == 0
	})
}
