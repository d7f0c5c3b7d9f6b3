package nemesis

import (
	"math/rand/v2"
	"testing"

	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAWrongClockFindsAReplicaThoughTheCorruptedNodeHasNone(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Faulty: true}), t.Context()
	empty, err := c.AddNode(ctx, "")
	if err != nil {
		t.Fatal(err)
	}
	s := &strike{Nemesis: New(c, nil, func(history.Op) {}), Rand: rand.New(rand.NewPCG(1, 0)), run: ctx, ctx: ctx}
	s.corrupted = empty
	if err := s.play(ctx, cardsNamed("kill all, with a wrong clock")[0]); err != nil || s.node == empty {
		t.Fatalf("it struck %s: %v", s.node.Name, err)
	}
}
