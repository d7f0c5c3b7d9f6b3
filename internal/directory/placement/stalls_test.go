package placement_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

func TestAMoveGoesOnToAnotherNodeWhileItsTargetsStall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 3, "a", "b", "c")
	w.join("c", "c", "c", "c", "c", "a") // The only sound spare is in a worse zone.
	for id := uint32(4); id <= 8; id++ {
		w.full[id] = true
	}
	w.layout.Settings.BalanceAfterMs = 0
	w.down[3] = true
	w.settle(patient)
	for _, p := range w.layout.Partitions {
		if !slices.Equal(slices.Sorted(slices.Values(p.Hosts())), []uint32{1, 2, 9}) {
			t.Fatalf("%v after %q", p, w.notes)
		}
	}

	// The nodes are not shunned for ever.
	clear(w.full)
	w.layout.Settings.BalanceAfterMs = minute
	w.settle(2 * patient)
	w.requireDone()
}

func TestEachShunnedNodeGetsItsTurnIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	for mended := uint32(4); mended <= 6; mended++ {
		w := newWorld(t, 1, 3, "", "", "")
		w.join("", "", "")
		w.full = map[uint32]bool{4: true, 5: true, 6: true}
		w.layout.Settings.BalanceAfterMs = 0
		w.must(w.setDuty(3, api.Duty_DUTY_DRAIN))
		w.run(3 * patient)
		delete(w.full, mended)
		w.settle(patient)
		w.requireDone()
	}
}

func TestAStalledReplicaGoesToANodeWithoutRoomOnlyIfAnOperationWaitsForIt(t *testing.T) {
	t.Parallel()
	split := func(w *world) { w.must(placement.Split(w.layout, nil, &api.Split{Partition: 1})) }
	// One that is not divided yet could not begin there.
	splitOnceThereIsRoom := func(w *world) {
		split(w)
		if w.run(3 * patient); !slices.Equal(slices.Sorted(slices.Values(w.layout.Partition(1).Hosts())), []uint32{1, 2, 3}) {
			w.t.Fatalf("a split without room leads to %q", w.notes)
		}
		delete(w.spare, 5)
	}
	for name, begin := range map[string]func(*world){
		"a drain of another node": func(w *world) { w.must(w.setDuty(1, api.Duty_DUTY_DRAIN)) },
		"fewer replicas":          func(w *world) { w.must(placement.SetReplicas(w.layout, 1)) },
		"more replicas":           func(w *world) { w.must(placement.SetReplicas(w.layout, 5)) },
		"a split":                 splitOnceThereIsRoom,
		"a split that has been divided": func(w *world) {
			clear(w.full)
			for split(w); w.layout.Partition(2) == nil; {
				w.round()
			}
			w.full[3] = true
		},
		"a split that a node cannot save": func(w *world) {
			clear(w.full)
			w.unsaved = map[uint32]bool{3: true}
			splitOnceThereIsRoom(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, "", "", "")
			w.layout.Settings.BalanceAfterMs = 0
			w.join("", "", "")
			w.full[3], w.spare = true, map[uint32]int64{4: -1, 5: -1, 6: -1}
			if w.run(patient); len(w.notes) > 0 {
				t.Fatalf("a full disk alone leads to %q", w.notes)
			}
			begin(w)
			w.settle(patient)
			w.requireDone()
		})
	}
}

func TestAReplicaThatCannotMendIsRebuiltOnASpareNode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replica *api.ReplicaStatus
		moves   bool
	}{
		"it keeps stopping":              {&api.ReplicaStatus{Role: "stopped", Problem: "no space"}, true},
		"it takes no snapshot":           {&api.ReplicaStatus{Role: "follower", CommitIndex: 5}, true},
		"a learner takes no snapshot":    {&api.ReplicaStatus{Role: "learner", Leader: 1, CommitIndex: 5}, true},
		"its damage cannot be mended":    {&api.ReplicaStatus{Role: "follower", CommitIndex: 200, Problem: "rot", Damage: "rot"}, true},
		"it fetches a snapshot":          {&api.ReplicaStatus{Role: "follower", CommitIndex: 5, ReceivingSnapshot: true}, false},
		"it only trails":                 {&api.ReplicaStatus{Role: "follower", CommitIndex: 200}, false},
		"its state differs from another": {&api.ReplicaStatus{Role: "follower", CommitIndex: 200, Problem: "digests differ"}, false},
	} {
		w := newWorld(t, 1, 3, "", "", "")
		w.join("")
		w.layout.Settings.BalanceAfterMs, w.groups[1].leader = 0, 1
		w.report()
		of := func(node uint32) **api.ReplicaStatus {
			all := w.statuses[node].Replicas
			return &all[slices.IndexFunc(all, func(r *api.ReplicaStatus) bool { return r.Partition == 1 })]
		}
		(*of(1)).FirstIndex, (*of(1)).Behind, (*of(2)).CommitIndex = 100, []uint32{3}, 900
		c.replica.Partition, *of(3) = 1, c.replica
		if d := w.decideFor(290); len(d.Notes) > 0 {
			t.Errorf("%s: too soon: %q", name, d.Notes)
		}
		if p := w.decideFor(patient).Layout.Partition(1); slices.Equal(p.GetArriving(), []uint32{4}) != c.moves {
			t.Errorf("%s: %v", name, p)
		}
	}
}

// decideFor shows the planner the same statuses again and again, and gives its first decision.
func (w *world) decideFor(rounds int) placement.Decision {
	for range rounds {
		if d := w.planner.Decide(w.layout, w.statuses, time.Second); len(d.Notes) > 0 {
			return d
		}
	}
	return placement.Decision{}
}

func TestACopyMayTakeAnyTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		replica   *api.ReplicaStatus
		preparing []uint32 // by the leader
		stalls    bool
	}{
		{&api.ReplicaStatus{Role: "joining"}, []uint32{4, 5}, false},
		{&api.ReplicaStatus{Role: "joining", ReceivingSnapshot: true, SnapshotFilesLeft: 88}, nil, false},
		{&api.ReplicaStatus{Role: "joining", ReceivingSnapshot: true}, nil, false},
		{&api.ReplicaStatus{Role: "learner", Leader: 1}, nil, false},
		{&api.ReplicaStatus{Role: "learner"}, nil, true},
		{&api.ReplicaStatus{Role: "joining"}, nil, true},
		{&api.ReplicaStatus{Role: "joining"}, []uint32{2}, true},
		{&api.ReplicaStatus{Role: "stopped"}, []uint32{4, 5}, true},
	} {
		w := newWorld(t, 1, 3, "", "", "")
		w.join("", "")
		w.layout.Settings.BalanceAfterMs = 0
		w.must(w.setDuty(3, api.Duty_DUTY_DRAIN))
		w.round()
		w.report()
		for _, r := range slices.Concat(w.statuses[4].Replicas, w.statuses[5].Replicas) {
			r.Role, r.Leader, r.SnapshotFilesLeft = c.replica.Role, c.replica.Leader, c.replica.SnapshotFilesLeft
			r.ReceivingSnapshot = c.replica.ReceivingSnapshot
		}
		for _, r := range slices.Concat(w.statuses[1].Replicas, w.statuses[2].Replicas, w.statuses[3].Replicas) {
			if r.Leads() {
				r.PreparingSnapshotsFor = c.preparing
			}
		}
		if d := w.decideFor(290); len(d.Notes) > 0 {
			t.Errorf("%v: too soon: %q", c.replica, d.Notes)
		}
		if d := w.decideFor(patient); len(d.Notes) > 0 != c.stalls {
			t.Errorf("%v: %q", c.replica, d.Notes)
		}
	}
}

func TestTheLeadLeavesACutLinkAndStaysAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "b", "c")
	w.must(placement.PreferZones(w.layout, []string{"a"}))
	lead := func(leader uint32) {
		w.groups[0].leader, w.groups[1].leader = 3, leader
		w.report()
		w.statuses[2].Detours = []*api.Detour{{To: 1, Via: 3}}
	}
	lead(1)
	w.statuses[2].Replicas[0].Problem = "waiting for a majority to elect a leader"
	if d := w.decideFor(10); !slices.Equal(d.HandOvers, []placement.HandOver{{Partition: 1, From: 1, To: 3}}) {
		t.Fatalf("%q", d.Notes)
	}
	lead(3)
	if d := w.decideFor(patient); len(d.Notes) > 0 {
		t.Errorf("%q", d.Notes)
	}
}

func TestReplicasGoBackToAZoneThatReturnsWhileTheBalancerIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 3, "a", "b", "c", "a", "b", "c")
	w.layout.Settings.BalanceAfterMs = 0
	inZoneC := func() (groups int) {
		for _, p := range w.layout.Partitions {
			if p.IsOn(3) || p.IsOn(6) {
				groups++
			}
		}
		return groups
	}
	w.down[3], w.down[6] = true, true
	if w.settle(patient); inZoneC() != 0 {
		t.Fatalf("the zone's replicas were not replaced: %q", w.notes)
	}
	clear(w.down)
	if w.settle(patient); inZoneC() != len(w.layout.Partitions) {
		t.Errorf("%d groups are back in the zone, after %q", inZoneC(), w.notes)
	}
}

// Node 2 falls silent at each moment around the one at which node 3 has stalled the split. The world checks each layout.
func TestAVoterThatCannotSaveTheLayoutIsKeptWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	for rounds := range 40 {
		w := newWorld(t, 1, 3, "", "", "")
		w.layout.Settings.BalanceAfterMs, w.layout.Settings.ReplaceAfterMs = 0, 20*second
		w.join("", "", "")
		w.unsaved = map[uint32]bool{3: true}
		w.must(placement.Split(w.layout, nil, &api.Split{Partition: 1}))
		w.run(rounds)
		w.down[2] = true
		w.run(60)
	}
}
