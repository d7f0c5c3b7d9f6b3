package placement_test

import (
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

func TestNoReplicaGoesWhileOneThatIsToStayIsRotten(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ from, to, format uint32 }{{3, 1, placement.OneNodeSince}, {3, 1, placement.OneNodeSince - 1}, {5, 3, placement.OneNodeSince}} {
		w := newWorld(t, 1, int(c.from), inZones(int(c.from), 0)...)
		w.layout.Format, w.layout.Settings.ReplaceAfterMs, w.rotten = c.format, 0, map[placement.Replica]bool{}
		for id := range c.from {
			w.rotten[placement.Replica{Partition: 1, Node: id + 1}] = true
		}
		w.must(placement.SetReplicas(w.layout, c.to))
		w.report()
		if ops := placement.Operations(w.layout, w.statuses); len(ops) != 1 || !strings.HasPrefix(ops[0].Waiting, "a scrub of") {
			t.Errorf("%v: the operations are %v", c, ops)
		}
		if w.settle(patient); len(w.layout.Partition(1).Nodes) != int(c.from) {
			t.Fatalf("%v: %q", c, w.notes)
		}
		clear(w.rotten)
		w.settle(patient)
		w.requireDone()
	}
}

func TestALoweringIsCalledOffIfTooFewWouldStay(t *testing.T) {
	t.Parallel()
	for _, then := range []uint32{1, 3} {
		w := newWorld(t, 1, 3, "", "", "")
		w.must(placement.SetReplicas(w.layout, 1))
		for len(w.layout.Partition(1).Nodes) == 3 {
			w.round()
		}
		// The node that is to stay dies before the group has done anything about it.
		g, stays := w.groups[1], w.layout.Partition(1).Nodes[0]
		w.down[stays], g.leader = true, w.layout.Partition(1).Leaving[0]
		w.must(placement.SetReplicas(w.layout, then))
		w.layout.Node(stays).Lost = true
		w.report()
		w.layout = w.planner.Decide(w.layout, w.statuses, 0).Layout
		if p := w.layout.Partition(1); len(p.Nodes) != 3 || len(p.Leaving) > 0 {
			t.Fatalf("with %d replicas wanted: %v", then, p)
		}
		w.settle(patient)
		if sound := w.up(g.voters); len(sound) != min(int(then), 2) {
			t.Fatalf("with %d replicas wanted, nodes %v vote after %q", then, g.voters, w.notes)
		}
	}
}

func TestALoweringThatIsTakenBackKeepsTheReplicasThatWereLeaving(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, inZones(7, 0)...)
	w.layout.Settings.BalanceAfterMs = 0
	had := slices.Sorted(slices.Values(w.layout.Partition(1).Nodes))
	w.must(placement.SetReplicas(w.layout, 3))
	for len(w.layout.Partition(1).Nodes) == 5 {
		w.round()
	}
	w.must(w.setDuty(w.layout.Partition(1).Leaving[0], api.Duty_DUTY_DRAIN))
	w.must(placement.SetReplicas(w.layout, 5))
	w.report()
	next := w.planner.Decide(w.layout, w.statuses, 0).Layout.Partition(1)
	if !slices.Equal(slices.Sorted(slices.Values(next.GetNodes())), had) {
		t.Fatalf("it had nodes %v, and is now %v", had, next)
	}
}

func TestALoweringKeepsALostReplicaWhileTooFewOthersAreSound(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ from, to, rotten uint32 }{{3, 1, 2}, {5, 3, 2}} {
		w := newWorld(t, 1, int(c.from), inZones(int(c.from), 0)...)
		w.rotten, w.down[c.from] = map[placement.Replica]bool{}, true
		for id := range c.rotten {
			w.rotten[placement.Replica{Partition: 1, Node: id + 1}] = true
		}
		w.must(placement.SetReplicas(w.layout, c.to))
		if w.settle(patient); !w.node(c.from).Lost || len(w.layout.Partition(1).Nodes) != int(c.from) {
			t.Fatalf("%v: %q", c, w.notes)
		}
		clear(w.rotten)
		w.settle(patient)
		w.requireDone()
	}
}

func TestALoweringWithTooFewSoundReplicasMakesOneOnASpareNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, inZones(5, 0)...)
	w.rotten, w.down[4], w.down[5] = map[placement.Replica]bool{{Partition: 1, Node: 1}: true}, true, true
	w.must(placement.SetReplicas(w.layout, 3))
	w.settle(patient)
	w.join("a")
	if w.settle(patient); !slices.Contains(w.layout.Partition(1).Nodes, 6) {
		t.Fatalf("it has the nodes %v: %q", w.layout.Partition(1).Nodes, w.notes)
	}
	for _, status := range w.statuses {
		for _, r := range status.Replicas {
			r.ScrubAgeMs = new(int64(0))
		}
	}
	if may, successor := placement.MayRebuild(w.layout, w.statuses, 1, 1, 0); !may && successor == 0 {
		t.Fatalf("the rotten replica can neither be rebuilt nor hand over its lead: %q", w.notes)
	}
	clear(w.rotten)
	w.settle(patient)
	w.requireDone()
}

func TestNeitherALoweringNorNewZonesTakeAReplicaWhileTheyDisagree(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(w *world, node uint32){
		"a lowering":                    func(w *world, _ uint32) { w.must(placement.SetReplicas(w.layout, 1)) },
		"a lowering beside a lost node": func(w *world, node uint32) { w.down[node] = true; w.must(placement.SetReplicas(w.layout, 1)) },
		"new zones":                     func(w *world, _ uint32) { w.join("b", "c") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, "a", "a", "a", "a")
			w.tied = map[uint32]bool{1: true}
			had := slices.Clone(w.layout.Partition(1).Nodes)
			cause(w, had[2])
			if w.settle(patient); !slices.Equal(w.layout.Partition(1).Nodes, had) {
				t.Fatalf("a replica has gone in a tie: %q", w.notes)
			}
			clear(w.tied)
			w.settle(patient)
			if w.requireDone(); slices.Equal(w.layout.Partition(1).Nodes, had) {
				t.Fatal("it calls for no move")
			}
		})
	}
}
