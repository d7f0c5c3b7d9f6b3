package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// Whatever happens, every layout keeps the rules of world.check. Once the trouble ends, all that
// was asked for gets done, and then nothing more.
func TestAnyHistory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		zone := rapid.SampledFrom([]string{"", "a", "b", "c", "d"}[:rapid.IntRange(1, 5).Draw(t, "zones")])
		w := newWorld(t, rapid.IntRange(1, 8).Draw(t, "partitions"), 0, rapid.SliceOfN(zone, 1, 9).Draw(t, "nodes")...)
		w.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		w.freshness = rapid.SampledFrom([]float64{1, 0.3}).Draw(t, "freshness")
		w.layout.Settings.ReplaceAfterMs, w.layout.Settings.BalanceAfterMs = 8*second, 4*second
		node := func() uint32 { return rapid.SampledFrom(w.layout.Nodes).Draw(t, "node").Id }
		events := []func(){
			func() { w.join(zone.Draw(t, "zone")) },
			func() { w.down[node()] = true },
			func() { clear(w.down) },
			func() { w.unheard[node()] = true },
			func() { clear(w.unheard) },
			func() { w.planner, w.statuses = placement.Planner{}, placement.Statuses{} },
			func() { _ = w.setDuty(node(), api.Duty(rapid.IntRange(0, 2).Draw(t, "duty"))) },
			func() { _ = placement.SetReplicas(w.layout, rapid.SampledFrom([]uint32{1, 3, 5}).Draw(t, "replicas")) },
			func() {
				_ = placement.Split(w.layout, w.statuses, &api.Split{Partition: rapid.SampledFrom(w.layout.Partitions).Draw(t, "split").Id})
			},
			func() { _ = placement.PreferZones(w.layout, rapid.SliceOfN(zone, 0, 2).Draw(t, "preferred")) },
			func() { w.rate = hotSlot(rapid.Uint32Range(0, api.Slots-1).Draw(t, "hot"), 9000, 10_000) },
		}
		for range rapid.IntRange(1, 60).Draw(t, "events") {
			events[w.random.IntN(len(events))]()
			w.run(rapid.IntRange(0, 12).Draw(t, "rounds"))
			placement.Operations(w.layout, w.statuses)
		}
		clear(w.down)
		clear(w.unheard)
		w.settle(100)
		w.requireDone()
	})
}

// hotSlot is a load of hot on one slot, and of rest over all of them.
func hotSlot(slot uint32, hot, rest uint64) func(from, to uint32) uint64 {
	return func(from, to uint32) uint64 {
		if from <= slot && slot < to {
			return hot + rest*uint64(to-from)/api.Slots
		}
		return rest * uint64(to-from) / api.Slots
	}
}

func TestFoundingIsEvenAndNeedsNoMove(t *testing.T) {
	t.Parallel()
	for _, size := range [][3]int{{3, 4, 0}, {4, 7, 0}, {5, 5, 0}, {15, 5, 0}, {15, 5, 3}, {9, 4, 3}, {12, 20, 4}, {6, 8, 2}, {999, 333, 3}} {
		w := newWorld(t, size[1], 3, inZones(size[0], size[2])...)
		w.run(70)
		w.requireDone()
		replicas, _ := w.counts()
		if least, most := w.span(replicas); most-least > 1 || len(w.notes) > 0 {
			t.Errorf("%v nodes, partitions and zones: %d to %d replicas on a node, and %q", size, least, most, w.notes)
		}
	}
}

// The benchmark's cluster at peak: the hot spot moves every 100 s, and a node is down for 20 s of every 40.
func TestABalancedClusterIsLeftAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 3, inZones(15, 0)...)
	w.size = hotSlot(0, 0, 10<<30)
	for now := range 4000 {
		if now%100 == 0 {
			w.rate = hotSlot(w.random.Uint32N(api.Slots), 10_000, 90_000)
		}
		if now%40 == 0 {
			w.down[w.groups[w.random.Uint32N(6)].leader] = true
		} else if now%20 == 0 {
			clear(w.down)
		}
		w.round()
	}
	if len(w.notes) > 0 {
		t.Errorf("%q", w.notes)
	}
}

func TestThousandsOfNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2000, 3, inZones(1500, 3)...)
	w.layout.Settings.ReplaceAfterMs, w.layout.Settings.BalanceAfterMs = 5*second, 5*second
	w.join(inZones(600, 3)...)
	for id := uint32(10); id <= 1500; id += 30 {
		w.down[id] = true
		w.must(w.setDuty(id+1, api.Duty_DUTY_REMOVE))
	}
	for quiet := 0; quiet < 40; quiet++ {
		if w.round() {
			quiet = 0
		}
		moves, arriving := 0, map[uint32]int{}
		for _, p := range w.layout.Partitions {
			for _, id := range p.Arriving {
				if moves, arriving[id] = moves+1, arriving[id]+1; moves > placement.MovesPerCluster || arriving[id] > placement.MovesPerNode {
					t.Fatalf("%d moves are under way, %d of them to node %d", moves, arriving[id], id)
				}
			}
		}
	}
	w.requireDone()
	replicas, leads := w.counts()
	least, most := w.span(replicas)
	_, mostLeads := w.span(leads)
	t.Logf("%d moves and %d hand-overs: %d to %d replicas on a node, and up to %d leads", w.moves, w.handOvers, least, most, mostLeads)
	// The 600 new nodes need 3 each, which is 1,800 moves.
	if len(w.layout.Nodes) != 2050 || least < 2 || most > 4 || mostLeads > 2 || w.moves > 1850 {
		t.Error("that is uneven, or took needless moves")
	}
}

func TestASilentNodeIsReplacedOnlyAfterItsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, inZones(5, 0)...)
	w.down[2] = true
	w.run(290)
	w.planner = placement.Planner{}
	w.run(290)
	if len(w.notes) > 0 {
		t.Fatalf("a new planner did not count afresh: %q", w.notes)
	}
	w.settle(patient)
	w.requireDone()
	moves := w.moves
	clear(w.down)
	if w.settle(patient); w.node(2).Lost || w.moves != moves {
		t.Errorf("when it came back: %q", w.notes)
	}
}

// The silent node may hold the only log from which the new half can still be founded.
func TestNoHalfOfASplitLeavesASilentNodeWhileTheOtherHasNoLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, inZones(5, 0)...)
	w.must(placement.Split(w.layout, nil, &api.Split{Partition: 1}))
	silent := w.groups[1].voters[0]
	for w.groups[2] == nil {
		w.down[silent] = w.layout.Partition(2) != nil
		w.round()
	}
	voters := w.groups[2].voters
	w.groups[2].voters = []uint32{silent}
	if w.run(patient); !w.node(silent).Lost || !slices.Contains(w.layout.Partition(1).Nodes, silent) {
		t.Fatalf("%q", w.notes)
	}
	w.groups[2].voters = voters
	w.settle(patient)
	w.requireDone()
}

func TestAControllerThatHearsHalfOfTheNodesBlamesNone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 3, inZones(12, 0)...)
	for _, id := range []uint32{3, 6, 9, 10, 11, 12} {
		w.unheard[id] = true
	}
	w.run(patient)
	delete(w.unheard, 10)
	if w.run(290); len(w.notes) > 0 {
		t.Fatalf("%q", w.notes)
	}
	if w.run(20); !w.node(3).Lost {
		t.Error("it hears most nodes, and still blames none")
	}
}

func TestAMoveToANodeThatDiesGoesElsewhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, inZones(5, 0)...)
	w.must(w.setDuty(3, api.Duty_DUTY_REMOVE))
	w.round()
	w.down[w.layout.Partition(1).Arriving[0]] = true
	for range patient {
		if w.round(); slices.ContainsFunc(placement.Operations(w.layout, nil), func(op *api.Operation) bool { return op.Kind == "replicas" }) {
			t.Fatalf("it is taken for a change of the number of replicas: %v", w.layout.Partitions)
		}
	}
	w.settle(patient)
	w.requireDone()
}

func TestLoadAndSizeCountForMoreThanNumbers(t *testing.T) {
	t.Parallel()
	for _, heavy := range []func(*world){
		func(w *world) { w.rate = hotSlot(0, 20_000, 0) },
		func(w *world) { w.size = hotSlot(0, 20<<30, 0) },
	} {
		w := newWorld(t, 2, 3, inZones(3, 0)...)
		heavy(w)
		w.join(inZones(6, 0)...)
		for range 2 {
			w.must(placement.Split(w.layout, nil, &api.Split{Partition: 2}))
			w.settle(patient)
		}
		if replicas, _ := w.counts(); slices.ContainsFunc(w.layout.Partition(1).Nodes, func(id uint32) bool { return replicas[id] != 1 }) {
			t.Errorf("the heavy partition shares a node: %v", w.layout.Partitions)
		}
	}
}

func TestLeadsAreSpreadOverFitNodes(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*api.NodeStatus, *api.NodeStatus){
		"stopping":    func(_, follower *api.NodeStatus) { follower.Stopping = true },
		"catching up": func(_, follower *api.NodeStatus) { follower.Replicas[0].Problem = "waiting for a snapshot" },
		"behind":      func(leader, _ *api.NodeStatus) { leader.Replicas[0].Behind = []uint32{2} },
	} {
		w := newWorld(t, 6, 3, "", "", "")
		for _, g := range w.groups {
			g.leader = 1
		}
		w.report()
		harm(w.statuses[1], w.statuses[2])
		for range 3 {
			for _, h := range w.planner.Decide(w.layout, w.statuses, time.Minute).HandOvers {
				if h.To == 2 {
					t.Errorf("a node that is %s is given a lead", name)
				}
			}
		}
		w.planner = placement.Planner{}
		w.settle(patient)
		if _, leads := w.counts(); leads[1] != 2 || leads[2] != 2 || w.handOvers != 4 {
			t.Errorf("%d hand-overs gave %v", w.handOvers, leads)
		}
	}
}

func TestTheBalancerCanBeSwitchedOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3, "", "", "")
	w.layout.Settings.BalanceAfterMs = 0
	for _, g := range w.groups {
		g.leader = 1
	}
	w.join("", "", "")
	if w.run(patient); len(w.notes) > 0 {
		t.Errorf("%q", w.notes)
	}
	w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
	w.settle(patient)
	w.requireDone()
}

func TestPartitionsSplitByThemselvesOnlyWhileThatHelps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name       string
		rate, size func(from, to uint32) uint64
		partitions int
	}{
		{"within the limits", hotSlot(0, 0, 96_000), hotSlot(0, 0, 31<<30), 1},
		{"busy all over", hotSlot(0, 0, 360_000), nothing, 4},
		{"one hot slot", hotSlot(5000, 360_000, 40_000), nothing, 1},
		{"a hot slot in a busy partition", hotSlot(100, 160_000, 80_000), nothing, 2},
		{"large all over", nothing, hotSlot(0, 0, 100<<30), 4},
		{"one large slot", nothing, hotSlot(5000, 90<<30, 10<<30), 2},
	} {
		w := newWorld(t, 1, 3, inZones(6, 0)...)
		w.rate, w.size = c.rate, c.size
		if w.run(290); len(w.notes) > 0 {
			t.Errorf("%s: too soon: %q", c.name, w.notes)
		}
		w.settle(patient)
		if w.requireDone(); len(w.layout.DataPartitions()) != c.partitions {
			t.Errorf("%s: %q", c.name, w.notes)
		}
	}
}

func TestHistoryAloneCausesNoSplit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, inZones(6, 0)...)
	w.size, w.history = hotSlot(5000, 900<<30, 0), 880<<30
	if w.run(1000); len(w.notes) > 0 {
		t.Errorf("%q", w.notes)
	}
	w.history = 800 << 30
	if w.run(1000); len(w.layout.DataPartitions()) == 1 {
		t.Error("100 GiB of other rows caused no split")
	}
}

func TestWhatCannotBeDoneIsRefusedWithTheWayOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "a", "b", "c")
	split := func(partition, at uint32) *api.Error {
		return placement.Split(w.layout, nil, &api.Split{Partition: partition, At: at})
	}
	refused := func(err *api.Error, want string) {
		t.Helper()
		if !strings.Contains(err.GetMessage(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused(w.setDuty(5, api.Duty_DUTY_DRAIN), "no node 5")
	refused(w.setDuty(1, 7), "no duty 7")
	refused(w.setDuty(4, api.Duty_DUTY_DRAIN), `add a node in zone "c"`)
	w.must(placement.SetDuty(w.layout, &api.SetDuty{Node: 4, Duty: api.Duty_DUTY_DRAIN, Force: true}))
	refused(w.setDuty(1, api.Duty_DUTY_REMOVE), "keelson node --join")
	refused(placement.SetReplicas(w.layout, 5), "keelson node --join")
	refused(placement.SetReplicas(w.layout, 2), "1, 3 or 5")
	refused(split(0, 0), "is the directory")
	refused(split(2, 0), "no partition 2")
	refused(split(1, api.Slots), "from 1 to 16383")
	w.must(split(1, 1))
	refused(split(1, 2), "being split already")
	w.settle(patient)
	refused(split(1, 0), "only slot 0")
	w.must(placement.Split(w.layout, nil, &api.Split{Partition: 2, IfSlotEnd: api.Slots}))
	w.settle(patient)
	refused(placement.Split(w.layout, nil, &api.Split{Partition: 2, IfSlotEnd: api.Slots}), "has just been split")
	w.must(w.setDuty(4, api.Duty_DUTY_REMOVE))
	w.settle(patient)
	w.must(w.setDuty(4, api.Duty_DUTY_REMOVE))
	refused(w.setDuty(4, api.Duty_DUTY_HOST), "node 4 has been removed")
}

func TestMoreReplicasSayThatTheyWaitForASilentSpare(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, "")
	w.join("", "")
	w.down[3] = true
	w.must(placement.SetReplicas(w.layout, 3))
	w.run(2)
	asked := placement.Statuses{}
	for _, id := range placement.Concerned(w.layout) {
		asked[id] = w.statuses[id]
	}
	if ops := placement.Operations(w.layout, asked); len(ops) != 1 || !strings.HasPrefix(ops[0].Waiting, "node 3 (silent), or a spare node") {
		t.Fatalf("the operations are %v", ops)
	}
}

func TestOperationsSayWhatTheyWaitFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "", "", "")
	expect := func(want ...string) {
		t.Helper()
		var got []string
		for _, op := range placement.Operations(w.layout, w.statuses) {
			got = append(got, fmt.Sprintf("%s %d | %s | %s", op.Kind, op.Subject, op.Progress, op.Waiting))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q\nwant %q", got, want)
		}
	}
	w.down[3] = true
	w.must(placement.Split(w.layout, nil, &api.Split{Partition: 1}))
	w.settle(patient)
	const split = "split 1 | 1 of 3: to be split at slot 8192 | "
	expect("replace 3 | replicas to go: 2 | a spare node: add one with `keelson node --join`", split+"node 3 (silent)")
	w.join("")
	w.round()
	const arrival = "node 4 (its replica is not open)"
	expect("replace 3 | replicas to go: 2 | the move of partition 1 from node 3 to node 4, and so for "+arrival,
		"move 1 | from node 3 to node 4 | "+arrival, split+"the move of partition 1", "move 0 | from node 3 to node 4 | "+arrival)
	w.settle(patient)
	w.must(placement.SetReplicas(w.layout, 1))
	expect("replicas 1 | 0 of 3 groups done | a scrub of the replicas of partition 1 that are to stay")
	w.settle(patient)
	expect()
	w.must(placement.SetReplicas(w.layout, 3))
	expect("replicas 3 | 0 of 3 groups done | its turn")
}

func BenchmarkDecideForAThousandNodes(b *testing.B) {
	w := newWorld(b, 333, 3, inZones(999, 3)...)
	w.report()
	for b.Loop() {
		w.planner.Decide(w.layout, w.statuses, time.Second)
	}
}
