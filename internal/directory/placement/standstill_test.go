package placement_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

func TestAGroupThatStillAppliesItsLogMayNeedAVouch(t *testing.T) {
	unproven := func(member uint64, lost bool) *api.ReplicaStatus {
		holding := &api.Holding{Voters: []uint64{1, 2, 3}, Lost: lost}
		return &api.ReplicaStatus{Partition: 1, Role: "unproven", MemberId: member, Holding: holding, Awaited: []uint32{1, 2, 3}}
	}
	for name, c := range map[string]struct {
		second *api.ReplicaStatus
		want   []uint32
	}{
		"applying":           {unproven(2, false), []uint32{1}},
		"opening":            {&api.ReplicaStatus{Partition: 1}, []uint32{1}},
		"without a majority": {unproven(2, true), nil},
	} {
		nodes := []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}
		status := &api.ClusterStatus{
			Layout: &api.Layout{Nodes: nodes, Settings: api.DefaultSettings(), Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}},
			Nodes: []*api.NodeStatus{
				{Node: nodes[0], Replicas: []*api.ReplicaStatus{unproven(1, false)}},
				{Node: nodes[1], Replicas: []*api.ReplicaStatus{c.second}},
				{Node: nodes[2], Error: "down"},
			},
		}
		if got := placement.MayNeedVouch(status); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAGroupIsNoPartOfTheStandstillUntilItsReplicasHaveAppliedTheirLogs(t *testing.T) {
	nodes := []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}
	layout := &api.Layout{Nodes: nodes, Settings: api.DefaultSettings(), Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}}
	unproven := func(member, applied uint64) *api.NodeStatus {
		return &api.NodeStatus{Replicas: []*api.ReplicaStatus{{
			Partition: 1, Role: "unproven", MemberId: member, Holding: &api.Holding{Voters: []uint64{1, 2, 3}},
			Awaited: []uint32{3}, AppliedIndex: applied, CommitIndex: 9,
		}}}
	}
	for applied, want := range map[uint64]bool{5: false, 9: true} {
		statuses := placement.Statuses{1: unproven(1, 9), 2: unproven(2, applied), 3: {Error: "down"}}
		if got := placement.Standstill(layout, statuses); (got != nil) != want {
			t.Errorf("with %d of 9 entries applied, the standstill is %v", applied, got)
		}
	}
}
