package directory

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// lopsided is a cluster whose first node leads everything, and whose hand-overs hang.
type lopsided struct {
	layout          *api.Layout
	asks, handOvers atomic.Int32
	// scrubbed is when the last scrub began that has passed, on any node.
	scrubbed atomic.Pointer[time.Time]
	scrubs   atomic.Int32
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
	if began := c.scrubbed.Load(); began != nil {
		status.Replicas[0].ScrubAgeMs = new(time.Since(*began).Milliseconds())
	}
	return status
}

func (c *lopsided) Scrub(context.Context, uint32, *api.Scrub) error {
	c.scrubs.Add(1)
	return nil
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

func TestOnlyAScrubCountsThatBeganAfterALoweringNeededIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &lopsided{layout: &api.Layout{Replicas: 1, Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}}}
		c := &controller{cluster: cluster, seats: make(chan struct{}, 1), statuses: placement.Statuses{}, reads: reads{}}
		stays := placement.Replica{Partition: 1, Node: 1}
		isRead := func() bool {
			c.askToRead(t.Context(), []placement.Replica{stays}, time.Now())
			c.ask(t.Context(), &api.Node{Id: 1})
			c.asks.Wait()
			return c.finishedReads(cluster.layout)[stays]
		}
		cluster.scrubbed.Store(new(time.Now()))
		for range 10 {
			if time.Sleep(askToReadAgain/2 + time.Millisecond); isRead() {
				t.Fatal("an earlier scrub counts")
			}
		}
		if n := cluster.scrubs.Load(); n != 5 {
			t.Errorf("it has asked %d times", n)
		}
		cluster.scrubbed.Store(new(time.Now()))
		if time.Sleep(time.Hour); !isRead() {
			t.Fatal("a long scrub does not count")
		}
		cluster.layout.Replicas = 3
		c.finishedReads(cluster.layout)
		if cluster.layout.Replicas = 1; isRead() {
			t.Fatal("it counts for a later lowering too")
		}
	})
}
