package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
)

// runSpread fails if a zone ever gets most of the replicas of a group that has several.
func (w *world) runSpread(rounds int) {
	w.t.Helper()
	for range rounds {
		w.round()
		for _, p := range w.layout.Partitions {
			inZone := map[string]int{}
			for _, id := range p.Nodes {
				zone := w.node(id).Zone
				if inZone[zone]++; len(p.Nodes) > 1 && 2*inZone[zone] > len(p.Nodes) {
					w.t.Fatalf("zone %s has most of %v", zone, p)
				}
			}
		}
	}
}

func TestGrowthWaitsForAZoneThatIsAway(t *testing.T) {
	w := newWorld(t, 6, 1, inZones(6, 3)...)
	w.down[5], w.down[6] = true, true
	w.must(placement.SetReplicas(w.layout, 3))
	w.runSpread(20)
	if operations := fmt.Sprint(placement.Operations(w.layout, w.statuses)); !strings.Contains(operations, "node 5, which is away") {
		t.Errorf("the status says %s", operations)
	}
	clear(w.down)
	w.runSpread(patient)
	w.requireDone()
}

func TestGrowthDoesWithoutAZoneThatIsLost(t *testing.T) {
	w := newWorld(t, 1, 1, "a", "a", "b", "b")
	w.join("c")
	w.down[5] = true
	w.must(placement.SetReplicas(w.layout, 3))
	w.settle(patient)
	w.requireDone()
}

func TestAnHeirGetsASecondCopyWhileItsThirdZoneIsAway(t *testing.T) {
	w := newWorld(t, 1, 1, "a", "a", "b", "b")
	w.join("c")
	w.down[5], w.layout.Replicas, w.layout.Partition(1).Recoveries = true, 3, 1
	if w.runSpread(20); len(w.layout.Partition(1).Nodes) != 2 {
		t.Errorf("the group is %v", w.layout.Partition(1))
	}
	clear(w.down)
	w.runSpread(patient)
	w.requireDone()
}

func TestAnHeirIsCopiedWithinItsZoneIfAllOthersAreAway(t *testing.T) {
	w := newWorld(t, 1, 1, "a", "a", "a")
	w.join("b")
	w.down[4], w.layout.Replicas, w.layout.Partition(1).Recoveries = true, 3, 1
	if w.run(20); len(w.layout.Partition(1).Nodes) == 1 {
		t.Error("the heir still has the only copy")
	}
}

func TestARemovalWaitsForANewNeighbourThatHasNotBeenHeard(t *testing.T) {
	w := newWorld(t, 6, 3, "a", "b", "b", "c", "c")
	w.join("a")
	w.must(w.setDuty(1, api.Duty_DUTY_REMOVE))
	w.report()
	delete(w.statuses, 6)
	if d := w.planner.Decide(w.layout, w.statuses, 0); d.Layout != nil {
		t.Errorf("it decides %q", d.Notes)
	}
	w.runSpread(patient)
	w.requireDone()
}

func TestFewerReplicasDuringADrainStayInThreeZones(t *testing.T) {
	w := newWorld(t, 6, 5, inZones(6, 3)...)
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.must(placement.SetReplicas(w.layout, 3))
	w.runSpread(patient)
	w.requireDone()
}

func TestADrainThatLeavesMostOfFiveReplicasInOneZoneNeedsForce(t *testing.T) {
	w := newWorld(t, 2, 5, "a", "a", "a", "b", "b", "c", "c")
	w.must(w.setDuty(4, api.Duty_DUTY_DRAIN))
	if refusal := w.setDuty(6, api.Duty_DUTY_DRAIN); !strings.Contains(refusal.GetMessage(), "--force") {
		t.Errorf("the answer is %v", refusal)
	}
	w.must(placement.SetDuty(w.layout, &api.SetDuty{Node: 6, Duty: api.Duty_DUTY_DRAIN, Force: true}))
}

func TestANodeWithoutAZoneJoinsNoClusterThatIsSpreadOverZones(t *testing.T) {
	for zones, refused := range map[string]bool{"a,b,c": true, "a,a,a": false, "a,b,": false, ",,": false} {
		w := newWorld(t, 1, 3, strings.Split(zones, ",")...)
		if refusal := directory.Admit(w.layout, "node:4", ""); (refusal != nil) != refused {
			t.Errorf("beside the zones %q, the answer is %v", zones, refusal)
		}
		w.must(directory.Admit(w.layout, "node:1", "")) // A wiped node keeps its zone.
	}
}

func TestANodeThatIsBeingEmptiedWaitsForItsZoneHoweverItIsItself(t *testing.T) {
	for _, duty := range []api.Duty{api.Duty_DUTY_DRAIN, api.Duty_DUTY_REMOVE} {
		w := newWorld(t, 6, 3, inZones(6, 3)...)
		w.down[1], w.down[2] = true, true
		w.must(w.setDuty(1, duty))
		w.runSpread(10)
		w.down[1], w.full[1] = false, true // It answers, and its replicas are not open.
		w.runSpread(10)
		w.down[2], w.full[1] = false, false
		w.runSpread(patient)
		w.requireDone()
	}
}

func TestADrainWaitsForRoomInItsZone(t *testing.T) {
	w := newWorld(t, 6, 3, inZones(6, 3)...)
	w.spare = map[uint32]int64{2: -1}
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.runSpread(patient)
	if operations := fmt.Sprint(placement.Operations(w.layout, w.statuses)); !strings.Contains(operations, "room on node 2") {
		t.Errorf("the status says %s", operations)
	}
	clear(w.spare)
	w.runSpread(patient)
	w.requireDone()
}

func TestADeadNodeThatIsEmptiedWaitsForNoRoomInItsZone(t *testing.T) {
	for _, duty := range []api.Duty{api.Duty_DUTY_DRAIN, api.Duty_DUTY_REMOVE} {
		w := newWorld(t, 6, 3, inZones(6, 3)...)
		w.spare, w.down[1], w.layout.Settings.ReplaceAfterMs = map[uint32]int64{2: -1}, true, 0
		w.must(w.setDuty(1, duty))
		w.runSpread(10) // It may only be restarting.
		w.run(60)
		if held := w.layout.PartitionsOn(1); len(held) > 0 {
			t.Fatalf("under %v, the dead node still has %d replicas", duty, len(held))
		}
		clear(w.spare)
		w.settle(patient)
		w.runSpread(1)
		w.requireDone()
	}
}
