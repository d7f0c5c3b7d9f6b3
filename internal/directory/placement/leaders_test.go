package placement_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// dealtOut names the zones of count nodes in turn, as the benchmark does.
func dealtOut(count, zones int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = string(rune('a' + i%zones))
	}
	return names
}

// leadsByZone counts the leaders of data partitions.
func (w *world) leadsByZone() map[string]int {
	leads := map[string]int{}
	for _, p := range w.layout.DataPartitions() {
		leads[w.node(w.groups[p.Id].leader).Zone]++
	}
	return leads
}

func (w *world) requireEvenZones() {
	w.t.Helper()
	leads := w.leadsByZone()
	if counts := []int{leads["a"], leads["b"], leads["c"]}; slices.Max(counts)-slices.Min(counts) > 1 {
		w.t.Fatalf("%d nodes lead %v", len(w.layout.Nodes), leads)
	}
}

func (w *world) setZoneDown(zone string, down bool) {
	for _, n := range w.layout.Nodes {
		if n.Zone == zone && down {
			w.down[n.Id] = true
		} else if n.Zone == zone {
			delete(w.down, n.Id)
		}
	}
}

func TestLeadersBeginEvenlySpreadOverZonesAndStay(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 2}, {3, 4}, {6, 2}, {6, 7}, {9, 4}, {15, 5}, {15, 40}, {120, 40}, {999, 333}} {
		for _, zones := range [][]string{dealtOut(size[0], 3), inZones(size[0], 3)} {
			w := newWorld(t, size[1], 3, zones...)
			w.requireEvenZones()
			if w.run(70); len(w.notes) > 0 {
				t.Errorf("%v nodes and partitions: %q", size, w.notes)
			}
		}
	}
}

func TestAHotSpotMovesNoLeadBetweenZones(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 3, dealtOut(15, 3)...)
	for range 20 {
		w.rate = hotSlot(w.random.Uint32N(api.Slots), 10_000, 90_000)
		w.run(100)
	}
	if len(w.notes) > 0 {
		t.Errorf("%q", w.notes)
	}
}

func TestAZoneThatWasDownGetsItsShareOfLeadsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 3, dealtOut(27, 3)...)
	w.setZoneDown("b", true)
	w.run(30)
	w.setZoneDown("b", false)
	w.settle(patient)
	if w.requireEvenZones(); w.handOvers != 3 {
		t.Errorf("%q", w.notes)
	}
}

func TestFoundingPutsLeadersInThePreferredZones(t *testing.T) {
	t.Parallel()
	for _, preferred := range [][]string{{"b"}, {"b", "d"}} {
		w := newWorld(t, 12, 3, dealtOut(12, 4)...)
		w.must(placement.PreferZones(w.layout, preferred))
		w.found()
		w.run(70)
		_, leads := w.counts()
		for _, zone := range preferred {
			if w.leadsByZone()[zone] != 12/len(preferred) || len(leads) != 3*len(preferred) {
				t.Errorf("with %q preferred, the nodes lead %v", preferred, leads)
			}
		}
		if w.handOvers > 0 {
			t.Errorf("%q", w.notes)
		}
	}
}

// With five zones and three replicas, some partitions must first move a replica there.
func TestLeadsFollowThePreferenceEvenWithoutTheBalancer(t *testing.T) {
	t.Parallel()
	for _, balanceAfter := range []int64{minute, 0} {
		w := newWorld(t, 10, 3, dealtOut(10, 5)...)
		w.layout.Settings.BalanceAfterMs = balanceAfter
		w.must(placement.PreferZones(w.layout, []string{"c"}))
		w.settle(patient)
		w.requireDone()
		if _, leads := w.counts(); w.leadsByZone()["c"] != 10 || balanceAfter > 0 && leads[3] != 5 {
			t.Errorf("the nodes lead %v after %q", leads, w.notes)
		}
	}
}

func TestLeadsReturnToThePreferredZoneOnlyOnceItStaysUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 3, dealtOut(15, 3)...)
	w.must(placement.PreferZones(w.layout, []string{"b"}))
	w.found()
	for range 10 {
		w.setZoneDown("b", true)
		w.run(5)
		w.setZoneDown("b", false)
		w.run(50)
	}
	if w.handOvers > 0 {
		t.Fatalf("%q", w.notes)
	}
	if w.run(20); w.leadsByZone()["b"] != 5 || w.handOvers != 5 {
		t.Errorf("the zones lead %v after %q", w.leadsByZone(), w.notes)
	}
}

// The replica that is not well belongs to another group than those whose leads could go there.
func TestThePreferencePullsNoLeadOntoAnAilingNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3, "a", "b", "c")
	w.must(placement.PreferZones(w.layout, []string{"b"}))
	w.report()
	w.statuses[2].Replicas[0].Problem = "its disk is slow"
	for range 3 {
		for _, h := range w.planner.Decide(w.layout, w.statuses, time.Minute).HandOvers {
			if h.To == 2 {
				t.Fatalf("partition %d is handed to the ailing node", h.Partition)
			}
		}
	}
}

func TestALeadIsNotPulledBackToAReplicaWithAnAilment(t *testing.T) {
	t.Parallel()
	for _, ailment := range []*api.Ailment{nil, {Kind: "slow_links"}} {
		w := newWorld(t, 6, 3, "a", "b", "c")
		w.must(placement.PreferZones(w.layout, []string{"b"}))
		w.report()
		w.statuses[2].Replicas[0].Ailment = ailment
		pulled := false
		for range 3 {
			for _, h := range w.planner.Decide(w.layout, w.statuses, time.Minute).HandOvers {
				pulled = pulled || h.To == 2
			}
		}
		if pulled != (ailment == nil) {
			t.Errorf("with the ailment %v, a lead was pulled back: %v", ailment, pulled)
		}
	}
}

func TestAZoneWithoutNodesCannotBePreferred(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "b", "")
	for _, zone := range []string{"x", ""} {
		if err := placement.PreferZones(w.layout, []string{"a", zone}); !strings.Contains(err.GetMessage(), `["a" "b"]`) {
			t.Errorf("zone %q: %v", zone, err)
		}
	}
}

func TestManyLeadsGoAroundACutLinkAtOnce(t *testing.T) {
	w := newWorld(t, 100, 3, inZones(3, 0)...)
	w.report()
	w.statuses[1].Detours = []*api.Detour{{To: 2}}
	for _, r := range w.statuses[2].Replicas {
		if w.groups[r.Partition].leader == 1 {
			r.Problem = "waiting for a majority to elect a leader"
		}
	}
	w.planner.Decide(w.layout, w.statuses, 0)
	if d := w.planner.Decide(w.layout, w.statuses, 3*time.Second); len(d.HandOvers) < 32 {
		t.Errorf("%d leads are handed over", len(d.HandOvers))
	}
}

// The controller asks both nodes just after a hand-over, and keeps their answers for some rounds.
func TestTheElectionOfAHandOverDisturbsNoOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		zones []string
		want  int
	}{"for the leader zone": {[]string{"a"}, 24}, "for balance": {nil, 16}} {
		w := newWorld(t, 24, 3, inZones(3, 3)...)
		w.layout.Settings.LeaderZones, w.electionRounds = c.zones, 8
		w.pileUp(2, false)
		if w.run(100); w.handOvers != c.want {
			t.Errorf("%s, %d hand-overs have left the zones with %v", name, w.handOvers, w.leadsByZone())
		}
	}
}

func TestANodeThatStaysUnwellAfterAHandOverGetsNoMoreLeads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 48, 3, inZones(3, 3)...)
	w.layout.Settings.LeaderZones, w.electionRounds = []string{"a"}, patient
	w.pileUp(2, false)
	if w.run(200); w.handOvers == 0 || w.handOvers > 24 {
		t.Errorf("there were %d hand-overs", w.handOvers)
	}
}
