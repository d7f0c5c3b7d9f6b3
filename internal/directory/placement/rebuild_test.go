package placement_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// trio is partition 1 on nodes 1 to 3, each of which has that status.
func trio(status func(node uint32) *api.ReplicaStatus) (*api.Layout, placement.Statuses) {
	layout, statuses := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1, 2, 3}}}}, placement.Statuses{}
	for id := uint32(1); id <= 3; id++ {
		r := status(id)
		r.Partition, r.MemberId = 1, uint64(id)
		layout.Nodes, statuses[id] = append(layout.Nodes, &api.Node{Id: id}), &api.NodeStatus{Replicas: []*api.ReplicaStatus{r}}
	}
	return layout, statuses
}

func TestADamagedReplicaIsGivenUpOnlyIfItsGroupCanRebuildIt(t *testing.T) {
	type group = [4]*api.ReplicaStatus
	damage := func(r *api.ReplicaStatus) { r.Damage, r.Problem, r.ScrubAgeMs = "rot", "rot", nil }
	for name, c := range map[string]struct {
		change    func(group)
		may       bool
		successor uint32
	}{
		"the others are whole":            {change: func(group) {}, may: true},
		"another follower is damaged":     {change: func(g group) { damage(g[2]) }, may: true},
		"and is about to be rebuilt":      {change: func(g group) { damage(g[2]); g[2].Rebuilding = true }},
		"another is being rebuilt":        {change: func(g group) { g[2].Role = "learner" }},
		"another is behind":               {change: func(g group) { g[1].Behind = []uint32{2} }},
		"the leader is damaged":           {change: func(g group) { damage(g[1]) }},
		"the leader's scrub is too old":   {change: func(g group) { g[1].ScrubAgeMs = new(int64(1001)) }},
		"it leads":                        {change: func(g group) { damage(g[1]); g[1].Role, g[3].Role = "follower", "leader" }, successor: 2},
		"it leads, and no other is whole": {change: func(g group) { damage(g[1]); damage(g[2]); g[1].Role, g[3].Role = "follower", "leader" }},
	} {
		var g group
		layout, statuses := trio(func(node uint32) *api.ReplicaStatus {
			g[node] = &api.ReplicaStatus{Role: "follower", ScrubAgeMs: new(int64(500))}
			return g[node]
		})
		g[1].Role = "leader"
		damage(g[3])
		c.change(g)
		if may, successor := placement.MayRebuild(layout, statuses, 1, 3, 1000); may != c.may || successor != c.successor {
			t.Errorf("%s: may is %v, and the successor %d", name, may, successor)
		}
	}
}

func TestAGroupOfTwoGivesUpNoReplica(t *testing.T) {
	layout, statuses := trio(func(uint32) *api.ReplicaStatus {
		return &api.ReplicaStatus{Role: "follower", ScrubAgeMs: new(int64(500))}
	})
	statuses[1].Replicas[0].Role, layout.Partitions[0].Nodes = "leader", []uint32{1, 3}
	if may, _ := placement.MayRebuild(layout, statuses, 1, 3, 1000); may {
		t.Error("the leader would be left without a majority")
	}
}

func TestAStandstillNeedsAMajorityOfDisksThatMayBeSound(t *testing.T) {
	for name, c := range map[string]struct {
		change func(placement.Statuses)
		want   bool
	}{
		"two wait for the third":   {func(placement.Statuses) {}, true},
		"one has not rebooted":     {func(s placement.Statuses) { s[2].Replicas[0].Role, s[2].Replicas[0].Awaited = "candidate", nil }, true},
		"one disk is known as old": {func(s placement.Statuses) { s[2].Replicas[0].Awaited, s[2].Replicas[0].Holding.Lost = nil, true }, false},
		"the third is closed": {func(s placement.Statuses) {
			s[3] = &api.NodeStatus{Replicas: []*api.ReplicaStatus{{Partition: 1, Role: "stopped"}}}
		}, true},
		"only one answers":       {func(s placement.Statuses) { s[2] = s[3] }, false},
		"the third answers":      {func(s placement.Statuses) { s[3] = &api.NodeStatus{} }, false},
		"it has another history": {func(s placement.Statuses) { s[3].Divergence = "two histories" }, false},
	} {
		layout, statuses := trio(func(uint32) *api.ReplicaStatus {
			return &api.ReplicaStatus{Role: "unproven", Awaited: []uint32{3}, Holding: &api.Holding{Voters: []uint64{1, 2, 3}}}
		})
		statuses[3] = &api.NodeStatus{Error: "silent"}
		c.change(statuses)
		if got := placement.Standstill(layout, statuses); (got != nil) != c.want {
			t.Errorf("%s: the standstill is %v", name, got)
		}
	}
}
