package directory

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func TestNoClusterBeginsWithOneReplicaOnSeveralNodes(t *testing.T) {
	single, _ := Plan(&api.Init{Addrs: []string{"old:1"}})
	for _, c := range []struct {
		nodes, asked, want uint32
		refusal            string
	}{
		{nodes: 1, want: 1},
		{nodes: 1, asked: 1, want: 1},
		{nodes: 2, refusal: "use three nodes, or begin with one"},
		{nodes: 2, asked: 1, refusal: "use three nodes, or begin with one"},
		{nodes: 3, want: 3},
		{nodes: 3, asked: 1, refusal: "one replica means one node"},
	} {
		var addrs []string
		for i := range c.nodes {
			addrs = append(addrs, fmt.Sprint("node:", i+1))
		}
		expect := func(layout *api.Layout, refusal *api.Error) {
			t.Helper()
			if layout.GetReplicas() != c.want || !strings.Contains(refusal.GetMessage(), c.refusal) {
				t.Errorf("%+v: got %d replicas, and %v", c, layout.GetReplicas(), refusal)
			}
		}
		expect(Plan(&api.Init{Addrs: addrs, Replicas: c.asked}))
		expect(PlanRestore(&api.Restore{Addrs: addrs, Replicas: c.asked, Manifest: &api.Manifest{Backup: 1, Layout: single}}))
	}
}
