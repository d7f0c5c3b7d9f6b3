package member

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestALeavingReplicaIsNeededWhileItVotes(t *testing.T) {
	const own = 7<<32 | 1
	for _, c := range []struct {
		holding *api.Holding
		spare   bool
	}{
		{&api.Holding{Voters: []uint64{own, 2, 3}}, false},
		{&api.Holding{Voters: []uint64{2, 3, 4}, OldVoters: []uint64{own, 2, 3}}, false},
		{&api.Holding{Voters: []uint64{2, 3, 4}}, true},
		{nil, false},
	} {
		leader := &api.ReplicaStatus{Partition: 1, Role: "leader", Holding: c.holding}
		status := &api.ClusterStatus{Nodes: []*api.NodeStatus{{Replicas: []*api.ReplicaStatus{leader}}}}
		if doesWithout(status, 1, 1) != c.spare {
			t.Errorf("with %v, whether node 1 can be spared is %t", c.holding, !c.spare)
		}
	}
}
