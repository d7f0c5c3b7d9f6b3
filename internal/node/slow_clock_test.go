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

// Only the other clock can show the leader that the key may have ended, so it must read that before it answers.
func TestAKeyIsNotReadJustAfterASleepOfTheLeaderWithTheSlowClock(t *testing.T) {
	t.Parallel()
	var skews [3]atomic.Int64
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(skews[i].Load())) }
	}})}
	leader := -1
	b.Await("a leader", func() bool {
		leader = int(b.replica(0, 1).GetLeader()) - 1
		return leader >= 0
	})
	right := (leader + 1) % 3
	b.Stop((leader + 2) % 3)
	skews[leader].Store(int64(-2 * time.Hour))
	client := connect(t, b.Addrs[right])
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", TtlMs: 600_000}}}
	for began := time.Now(); time.Since(began) < time.Second; { // The leader reads the clocks meanwhile.
		sure(client.Do(client.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}))
	}
	skews[right].Add(int64(time.Hour))
	skews[leader].Add(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if reply, _ := client.Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}}); reply.GetKey().GetVersion() != 0 {
		t.Error("the key is read 50 minutes after its TTL")
	}
}
