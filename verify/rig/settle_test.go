//go:build linux

package rig

import (
	"testing"

	"keelson.dev/keelson/api"
)

// rebuilding is partition 1 on nodes 1 to 3, of which the third is being rebuilt. Node 4 has nothing.
func rebuilding() *api.ClusterStatus {
	status := &api.ClusterStatus{Layout: &api.Layout{Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}}}
	for i, role := range []string{"leader", "follower", "learner", ""} {
		node := &api.NodeStatus{Node: &api.Node{Id: uint32(i + 1), Addr: string(rune('a' + i))}}
		if role != "" {
			node.Replicas = []*api.ReplicaStatus{{Partition: 1, Role: role, Term: 1, CommitIndex: 9, AppliedIndex: 9}}
		}
		status.Layout.Nodes, status.Nodes = append(status.Layout.Nodes, node.Node), append(status.Nodes, node)
	}
	return status
}

func TestAWaitIsForTheRebuiltReplicaAlone(t *testing.T) {
	rebuilt := func(s *api.ClusterStatus) { s.Nodes[2].Replicas[0].Role = "follower" }
	for name, test := range map[string]struct {
		change func(*api.ClusterStatus, *api.Partition)
		over   bool
	}{
		"it is still a learner": {func(*api.ClusterStatus, *api.Partition) {}, false},
		"it has caught up":      {func(s *api.ClusterStatus, _ *api.Partition) { rebuilt(s) }, true},
		"it is behind":          {func(s *api.ClusterStatus, _ *api.Partition) { rebuilt(s); s.Nodes[2].Replicas[0].AppliedIndex-- }, false},
		"its node is down":      {func(s *api.ClusterStatus, _ *api.Partition) { s.Nodes[2].Replicas = nil }, false},
		"it is moving away":     {func(_ *api.ClusterStatus, p *api.Partition) { p.Nodes[2], p.Leaving = 4, []uint32{3} }, false},
		"it has moved away":     {func(_ *api.ClusterStatus, p *api.Partition) { p.Nodes[2] = 4 }, true},
		"another has begun to move": {func(s *api.ClusterStatus, p *api.Partition) {
			rebuilt(s)
			p.Nodes[1], p.Leaving = 4, []uint32{2}
		}, true},
		"its new half is missing": {func(s *api.ClusterStatus, p *api.Partition) {
			rebuilt(s)
			s.Layout.Partitions = append(s.Layout.Partitions, &api.Partition{Id: 2, Parent: 1, Nodes: p.Nodes})
		}, false},
	} {
		for _, addr := range []string{"c", ""} {
			w, later := replicaWait{addr: addr}, rebuilding()
			test.change(later, later.Layout.Partitions[0])
			if w.look(rebuilding()) == nil {
				t.Fatal("one look was enough")
			}
			if err := w.look(later); (err == nil) != test.over {
				t.Errorf("%s: the wait for %q says %v", name, addr, err)
			}
		}
	}
}
