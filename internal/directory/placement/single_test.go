package placement_test

import (
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

func (w *world) requireAllOn(node uint32) {
	w.t.Helper()
	w.requireDone()
	if holder := placement.OnlyHolder(w.layout); holder != node {
		w.t.Fatalf("want all on node %d, and have %v", node, w.layout.Partitions)
	}
}

func (w *world) raise() *api.Error {
	statuses := placement.Statuses{}
	for _, n := range w.layout.Nodes {
		statuses[n.Id] = &api.NodeStatus{Build: &api.Build{NewestFormat: placement.OneNodeSince}}
	}
	return placement.Upgrade(w.layout, statuses, placement.OneNodeSince)
}

func TestWithOneReplicaOtherNodesOnlyWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1, "a")
	w.join("b", "c")
	w.must(placement.PreferZones(w.layout, []string{"b"}))
	w.must(placement.Split(w.layout, nil, &api.Split{Partition: 1}))
	w.settle(patient)
	if w.requireAllOn(1); w.moves > 0 || len(w.layout.DataPartitions()) != 7 {
		t.Fatalf("%q", w.notes)
	}
	w.must(placement.SetReplicas(w.layout, 3))
	w.settle(patient)
	w.requireDone()
}

func TestADrainTakesAllLoneReplicasToOneNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 1, "")
	w.size = hotSlot(0, 0, 40<<30)
	w.join("", "", "")
	w.spare = map[uint32]int64{2: 10 << 30}
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.settle(patient)
	if w.requireAllOn(3); w.moves != 41 {
		t.Fatalf("%d moves: %q", w.moves, w.notes)
	}
}

func TestADrainThatIsTakenBackLeavesNoLoneReplicaBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 1, "")
	w.join("")
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.run(3)
	w.must(w.setDuty(1, api.Duty_DUTY_HOST))
	if !slices.ContainsFunc(placement.Operations(w.layout, nil), func(op *api.Operation) bool { return op.Kind == "replicas" }) {
		t.Error("no operation says that the groups have yet to be gathered")
	}
	w.settle(patient)
	w.requireAllOn(1)
}

func TestGoingDownToOneReplicaEndsOnOneNodeAndPassesNoOther(t *testing.T) {
	t.Parallel()
	for _, inFormat := range []uint32{placement.OneNodeSince - 1, placement.OneNodeSince} {
		w := newWorld(t, 12, 3, inZones(9, 3)...)
		w.layout.Format = inFormat
		w.must(placement.PreferZones(w.layout, []string{"b"}))
		w.must(placement.SetReplicas(w.layout, 1))
		for range patient {
			w.round()
			if i := slices.IndexFunc(w.layout.Partitions, func(p *api.Partition) bool { return len(p.Nodes) == 1 && p.Nodes[0] != 4 }); i >= 0 {
				t.Fatalf("in format %d, %v is alone on another node", inFormat, w.layout.Partitions[i])
			}
		}
		w.requireAllOn(4)
	}
}

func TestGoingDownToOneReplicaWaitsForRoomAndSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 3, inZones(6, 0)...)
	w.size = hotSlot(0, 0, 40<<30)
	w.spare = map[uint32]int64{1: 25 << 30, 2: 25 << 30, 3: 25 << 30, 4: 25 << 30, 5: 25 << 30, 6: 25 << 30}
	w.must(placement.SetReplicas(w.layout, 1))
	w.settle(patient)
	if ops := placement.Operations(w.layout, w.statuses); len(ops) != 1 || !strings.HasPrefix(ops[0].Waiting, "room on node 1, which is to hold all") {
		t.Fatalf("the operations are %v", ops)
	}
}

func TestTheRaiseNeedsThreeReplicasOrOneNode(t *testing.T) {
	t.Parallel()
	refused := func(w *world, why string) {
		t.Helper()
		if refusal := w.raise(); !strings.Contains(refusal.GetMessage(), why) || w.layout.Format >= placement.OneNodeSince {
			t.Fatalf("got %v", refusal)
		}
	}
	w := newWorld(t, 6, 1, "", "", "")
	if w.settle(patient); w.moves > 0 {
		t.Fatalf("lone replicas were moved unasked: %q", w.notes)
	}
	refused(w, "on nodes 1, 2, 3: first run `keelson cluster replicas 3`")
	w.must(placement.SetReplicas(w.layout, 3))
	refused(w, "wait until")
	w.round()
	refused(w, "wait until")
	w.settle(patient)
	w.must(w.raise())

	w = newWorld(t, 6, 1, "", "", "")
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.settle(patient)
	refused(w, "on nodes 2, 3")
	w.must(w.setDuty(2, api.Duty_DUTY_DRAIN))
	w.round()
	refused(w, "on nodes 2, 3")
	w.settle(patient)
	w.must(w.raise())
	w.requireAllOn(3)
}
