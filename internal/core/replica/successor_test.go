package replica_test

import (
	"testing"

	"keelson.dev/keelson/internal/core/replica"
)

// requireSpreadLeads has node 1 lead six groups on the same three nodes, and fail in each.
func requireSpreadLeads(t *testing.T, fail func(*group)) {
	leads := map[uint32]int{}
	for id := range uint32(6) {
		g := newGroup(t, 1, 3, func(cfg *replica.Config) { cfg.Group = id + 1 })
		g.write(1)
		if g.settle(); g.leading(g.ids...) != 1 {
			t.Fatal("node 1 does not lead")
		}
		fail(g)
		leads[g.awaitLeader(2, 3)]++
		g.kill(g.running()...)
	}
	if len(leads) < 2 {
		t.Errorf("all leads have gone to one node: %v", leads)
	}
}

func TestADeadNodesLeadsGoToBothOfItsPeers(t *testing.T) {
	requireSpreadLeads(t, func(g *group) { g.kill(1) })
}

func TestAStalledNodesLeadsGoToBothOfItsPeers(t *testing.T) {
	requireSpreadLeads(t, func(g *group) {
		g.Node(1).StallDisk(patience)
		g.procs[1].Do(g.procs[1].propose)
	})
}
