//go:build open

package replica_test

import "testing"

func TestAStalledNodesLeadsGoToBothOfItsPeers(t *testing.T) {
	requireSpreadLeads(t, func(g *group) {
		g.Node(1).StallDisk(patience)
		g.procs[1].Do(g.procs[1].propose)
	})
}
