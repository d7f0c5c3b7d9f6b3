package placement_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// Partition 1 is the site, and has a step of a run in partition 2. Both that and partition 3 are on nodes 1 to 3, of which the last is silent.
func TestALogWaitsOnlyForTheHomesOfItsStepsThatCannotDenyALaterLeader(t *testing.T) {
	type story struct {
		layout   *api.Layout
		site     *api.Holding
		statuses placement.Statuses
		denials  placement.Denials
	}
	supersede := func(s story) {
		s.statuses.Replica(1, 2).Holding.Voters, s.statuses.Replica(2, 2).Holding.Voters = nil, nil
	}
	// Partition 2 is the new half of 3. Node 2 has yet to apply the fork, so nodes 1 and 3 have run it.
	split := func(s story) {
		s.layout.Partition(2).Parent, s.layout.Partition(2).OtherHalf = 3, 3
		s.statuses.Replica(2, 3).SlotEnd, s.statuses[2].Replicas = api.Slots, s.statuses[2].Replicas[1:]
	}
	for name, c := range map[string]struct {
		change func(story)
		want   []uint32
	}{
		"a majority denies":        {func(story) {}, nil},
		"a node has not denied":    {func(s story) { delete(s.denials, 2) }, []uint32{2}},
		"a replica was not asked":  {func(s story) { s.denials[2] = []uint32{2} }, []uint32{2}},
		"no home's was":            {func(s story) { s.denials[2] = []uint32{3} }, nil},
		"home is being split off":  {split, nil},
		"and its copy is closed":   {func(s story) { split(s); s.denials[1] = []uint32{2} }, []uint32{2}},
		"a disk is empty":          {func(s story) { s.statuses.Replica(2, 2).Holding = nil }, []uint32{2}},
		"a disk is old":            {func(s story) { s.statuses.Replica(2, 2).Holding.Lost = true }, []uint32{2}},
		"the tail is unknown":      {func(s story) { s.site.Tail = nil; clear(s.denials) }, []uint32{2, 3}},
		"all is confirmed":         {func(s story) { s.site.Tail, s.site.Unconfirmed = nil, 0; clear(s.denials) }, nil},
		"home's heir may be down":  {supersede, []uint32{2}},
		"all its survivors answer": {func(s story) { supersede(s); s.layout.Partition(2).Nodes = []uint32{1, 2} }, nil},
	} {
		nodes := []uint32{1, 2, 3}
		s := story{
			layout: &api.Layout{Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}, Partitions: []*api.Partition{
				{Id: 1, SlotEnd: 10, Nodes: nodes}, {Id: 2, Slot: 10, SlotEnd: 20, Nodes: nodes}, {Id: 3, Slot: 20, SlotEnd: api.Slots, Nodes: nodes},
				{Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1, Nodes: nodes},
			}},
			site:     &api.Holding{Unconfirmed: 1, Tail: &api.LogTail{HomeSlots: []uint32{5, 15}}},
			statuses: placement.Statuses{1: {}, 2: {}, 3: {Error: "silent"}},
			denials:  placement.Denials{1: nil, 2: nil},
		}
		for _, id := range nodes[:2] {
			for _, p := range []uint32{2, 3} {
				r := &api.ReplicaStatus{Partition: p, MemberId: uint64(id), Holding: &api.Holding{Voters: []uint64{1, 2, 3}}}
				s.statuses[id].Replicas = append(s.statuses[id].Replicas, r)
			}
		}
		c.change(s)
		if got := placement.EndOf(s.layout, 1, s.site).SilentHomes(s.layout, s.statuses, s.denials); !slices.Equal(got, c.want) {
			t.Errorf("%s: the silent homes are %v, and not %v", name, got, c.want)
		}
	}
}
