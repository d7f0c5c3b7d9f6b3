package directory

import (
	"testing"

	"keelson.dev/keelson/api"
)

// After a recovery, the layout has a group on its heir alone until the controller comes to it.
func TestAGroupThatHasYetToGrowHasNotCaughtUp(t *testing.T) {
	for _, c := range []struct {
		nodes, wanted, has uint32
		caughtUp           bool
	}{{3, 3, 3, true}, {3, 3, 1, false}, {3, 3, 2, false}, {3, 1, 1, true}, {1, 3, 1, true}, {5, 5, 4, true}, {2, 3, 1, false}, {2, 3, 2, false}, {2, 5, 2, false}, {2, 1, 1, true}} {
		group := &api.Partition{Id: 1}
		status := &api.ClusterStatus{Layout: &api.Layout{Replicas: c.wanted, Partitions: []*api.Partition{group}}}
		for id := uint32(1); id <= c.nodes; id++ {
			node := &api.NodeStatus{Node: &api.Node{Id: id}}
			status.Nodes, status.Layout.Nodes = append(status.Nodes, node), append(status.Layout.Nodes, node.Node)
			if id <= c.has {
				group.Nodes = append(group.Nodes, id)
				node.Replicas = []*api.ReplicaStatus{{Partition: 1, Role: "follower", Term: 2}}
			}
		}
		status.Nodes[0].Replicas[0].Role = "leader"
		if err := checkCaughtUp(status, status); (err == nil) != c.caughtUp {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
