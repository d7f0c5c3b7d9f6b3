package placement_test

import (
	"testing"
)

// pileUp gives one node all the leads that it can have, with or without a round before in which there are none.
func (w *world) pileUp(node uint32, outage bool) {
	if outage {
		for _, p := range w.layout.DataPartitions() {
			w.groups[p.Id].leader = 0
		}
		w.report()
		w.planner.Decide(w.layout, w.statuses, 0)
	}
	for _, g := range w.groups {
		g.leader = node
	}
}

func TestLeadsThatPileUpAfterAPowerCutAreSpreadWithinSeconds(t *testing.T) {
	t.Parallel()
	for partitions, want := range map[int]int{2: 1, 5: 2, 9: 3, 100: 37} {
		w := newWorld(t, partitions, 3, inZones(3, 3)...)
		w.rate = func(from, to uint32) uint64 { return uint64(to-from) / 4 }
		w.pileUp(2, true)
		w.run(8)
		if _, leads := w.counts(); leads[2] > want || w.handOvers != partitions-leads[2] {
			t.Errorf("%d hand-overs have left %v", w.handOvers, leads)
		}
	}
}

func TestLeadsAreSpreadAfterAPowerCutWhileANodeIsNotBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3, inZones(3, 3)...)
	w.down[3] = true
	w.pileUp(1, true)
	if w.run(8); w.leadsByZone()["a"] != 3 || w.leadsByZone()["b"] != 3 {
		t.Errorf("the zones lead %v", w.leadsByZone())
	}
}

func TestOnlyAnOutageHurriesTheBalancer(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*world){
		"there was none": func(*world) {},
		"it is over": func(w *world) {
			w.pileUp(1, true)
			w.run(10)
		},
		"the balancer is off": func(w *world) {
			w.layout.Settings.BalanceAfterMs = 0
			w.pileUp(1, true)
		},
	} {
		w := newWorld(t, 6, 3, inZones(3, 3)...)
		before(w)
		w.handOvers = 0
		w.pileUp(1, false)
		if w.run(50); w.handOvers > 0 {
			t.Errorf("%s: %q", name, w.notes)
		}
	}
}

func TestALeadThatComesBackAfterAPowerCutIsNotChased(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 3, inZones(3, 3)...)
	w.pileUp(1, true)
	for range 50 {
		w.run(1)
		w.pileUp(1, false)
	}
	if w.handOvers == 0 || w.handOvers > 4 {
		t.Errorf("%q", w.notes)
	}
}

func TestAnOutageDoesNotDelayTheLeaderZoneWhileTheBalancerIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3, inZones(3, 3)...)
	w.layout.Settings.BalanceAfterMs, w.layout.Settings.LeaderZones = 0, []string{"a"}
	w.pileUp(2, true)
	if w.run(70); w.leadsByZone()["a"] != 6 {
		t.Errorf("the zones lead %v", w.leadsByZone())
	}
}
