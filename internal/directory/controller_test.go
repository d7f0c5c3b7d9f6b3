package directory

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

// lopsided is a cluster whose first node leads everything, and whose hand-overs hang.
type lopsided struct {
	layout          *api.Layout
	asks, handOvers atomic.Int32
}

func (c *lopsided) Layout() *api.Layout   { return c.layout }
func (c *lopsided) SetLayout(*api.Layout) {}

func (c *lopsided) Ask(_ context.Context, n *api.Node) *api.NodeStatus {
	c.asks.Add(1)
	status, role := &api.NodeStatus{Node: n}, "follower"
	if n.Id == 1 {
		role = "leader"
	}
	for _, p := range c.layout.Partitions {
		status.Replicas = append(status.Replicas, &api.ReplicaStatus{Partition: p.Id, Role: role, Slot: p.Slot, SlotEnd: p.SlotEnd})
	}
	return status
}

func (c *lopsided) HandOver(ctx context.Context, _ uint32, _ *api.HandOver) error {
	c.handOvers.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestRoundsGoOnDuringAHandOverButBeginNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &lopsided{layout: &api.Layout{Replicas: 3, Settings: &api.Settings{BalanceAfterMs: 1}, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}}}
		for i := range uint32(6) {
			c.layout.Partitions = append(c.layout.Partitions, &api.Partition{Id: i + 1, Slot: i, SlotEnd: i + 1, Nodes: []uint32{1, 2, 3}})
		}
		go Control(t.Context(), c, nil, slog.New(slog.DiscardHandler))
		time.Sleep(time.Second)
		before := c.asks.Load()
		time.Sleep(actTime / 2)
		if c.asks.Load() == before || c.handOvers.Load() != 1 {
			t.Errorf("%d questions were asked during %d hand-overs", c.asks.Load()-before, c.handOvers.Load())
		}
		if time.Sleep(actTime); c.handOvers.Load() != 2 {
			t.Errorf("%d hand-overs were begun in all", c.handOvers.Load())
		}
	})
}
