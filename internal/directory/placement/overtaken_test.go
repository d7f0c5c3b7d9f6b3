package placement_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// Otherwise a recovery would find a sound majority, and the group would wait for ever.
func TestAGroupThatWaitsSinceItWasOvertakenIsAskedAbout(t *testing.T) {
	nodes := []uint32{1, 2, 3}
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: nodes}}}
	statuses := placement.Statuses{}
	for _, id := range nodes {
		node := &api.Node{Id: id}
		layout.Nodes = append(layout.Nodes, node)
		statuses[id] = &api.NodeStatus{Node: node, Replicas: []*api.ReplicaStatus{{
			Partition: 1, Role: "unproven", MemberId: uint64(id), Holding: &api.Holding{LastTerm: 2, LastIndex: 6, Voters: []uint64{1, 2, 3}},
		}}}
	}
	if ends := placement.UnprovenEnds(layout, statuses, false); len(ends) != 0 {
		t.Fatalf("a whole group with confirmed logs is asked about: %v", ends)
	}
	statuses[1].Replicas[0].Problem = "nothing shows that this disk is up to date; " + placement.Overtaken
	if ends := placement.UnprovenEnds(layout, statuses, false); len(ends) != 1 {
		t.Fatalf("the logs to ask about are %v", ends)
	}
}

func TestALogWithOnlyTheEmptyEntryOfATermStandsBeforeIt(t *testing.T) {
	layout := newWorld(t, 1, 3, "", "", "").layout
	for _, log := range []struct{ commitTerm, unconfirmed, want uint64 }{{2, 1, 4}, {2, 2, 5}, {5, 1, 5}} {
		held := &api.Holding{LastTerm: 5, CommitTerm: log.commitTerm, Unconfirmed: log.unconfirmed}
		if got := placement.EndOf(layout, 1, held).Term; got != log.want {
			t.Errorf("%v stands in term %d", held, got)
		}
	}
}
