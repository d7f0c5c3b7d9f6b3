package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// ruin is five nodes, with partition 1 on all of them and the directory on node 5 alone. Nodes 1 to 3 are silent.
type ruin struct {
	layout   *api.Layout
	statuses placement.Statuses
	wish     *api.Recover
}

func newRuin() *ruin {
	r := &ruin{statuses: placement.Statuses{}, wish: &api.Recover{GiveUp: []uint32{1, 2, 3}, Confirm: true}}
	r.layout = &api.Layout{Version: 7, LastNode: 5, Partitions: []*api.Partition{
		{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1, 2, 3, 4, 5}},
		{Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1, Nodes: []uint32{5}},
	}}
	for id := uint32(1); id <= 5; id++ {
		r.layout.Nodes, r.statuses[id] = append(r.layout.Nodes, &api.Node{Id: id, Addr: fmt.Sprint("node:", id)}), &api.NodeStatus{Error: "silent"}
	}
	for id := uint32(4); id <= 5; id++ {
		holding := &api.Holding{LastTerm: 2, LastIndex: uint64(100 + id), Table: 1, Voters: []uint64{1, 2, 3, 4, 5}}
		r.statuses[id] = &api.NodeStatus{Replicas: []*api.ReplicaStatus{{Partition: 1, MemberId: uint64(id), SlotEnd: api.Slots, Holding: holding}}}
	}
	r.statuses[5].Replicas = append(r.statuses[5].Replicas, &api.ReplicaStatus{MemberId: 5, Holding: &api.Holding{LastIndex: 9, Table: 1, Voters: []uint64{5}}})
	return r
}

func (r *ruin) replica(node uint32) *api.ReplicaStatus { return r.statuses[node].Replicas[0] }

func (r *ruin) loseDirectory() { r.statuses[5].Replicas[1].Holding.Voters = []uint64{1, 2, 5} }

// getReady has partition 1 about to split, as both survivors have saved, when the directory is lost.
func (r *ruin) getReady() {
	r.loseDirectory()
	p := r.layout.Partitions[0]
	p.Splitting, p.SplitAt, p.SplitInto, p.Readied = true, 100, 4, r.layout.Version
	r.statuses[4].SavedLayoutVersion, r.statuses[5].SavedLayoutVersion = p.Readied, p.Readied
}

func (r *ruin) divide() {
	lower := r.layout.Partitions[0]
	upper := &api.Partition{Id: 2, Slot: 100, SlotEnd: api.Slots, Nodes: lower.Nodes, Parent: 1, OtherHalf: 1}
	lower.SlotEnd, lower.OtherHalf = 100, 2
	r.layout.Partitions = []*api.Partition{lower, upper, r.layout.Partitions[1]}
}

// outcome is the refusal, or else the new layout's version, and each group's heir, count and nodes.
func (r *ruin) outcome() string {
	recovery, refusal := placement.Recover(r.layout, r.statuses, r.wish)
	if refusal != nil {
		return refusal.Message
	}
	text := fmt.Sprint("version ", r.layout.Version)
	for _, g := range recovery.Groups {
		p := r.layout.Partition(g.Partition)
		text += fmt.Sprintf("; %d from %d, time %d, on %v", p.Id, g.Heir, p.Recoveries, p.Nodes)
	}
	return text + "."
}

// Node 4 still has a table with a higher version, which a vouch or a recovery has given up. By node 5's, the two are a majority.
func TestATableThatWasGivenUpIsNotTakenForTheNewest(t *testing.T) {
	for name, newer := range map[string]*api.Holding{"vouch": {TableEra: 1}, "recovery": {TableRecoveries: 1}} {
		r := newRuin()
		newer.LastIndex, newer.Table, newer.Voters = 100, 2, []uint64{3, 4, 5}
		r.replica(4).Holding.Table, r.replica(5).Holding = 3, newer
		if got := r.outcome(); !strings.Contains(got, "nothing to recover") {
			t.Errorf("after a %s: %s", name, got)
		}
	}
}

func TestWhatIsRecoveredFromWhere(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*ruin)
		want   string
	}{
		"the longest log wins":       {func(*ruin) {}, "version 8; 1 from 5, time 1, on [5 4]."},
		"a later term beats length":  {func(r *ruin) { r.replica(4).Holding.LastTerm++ }, "1 from 4, time 1, on [4 5]."},
		"an earlier heir beats all":  {func(r *ruin) { r.replica(4).Holding.Recoveries = 3 }, "1 from 4, time 4,"},
		"a blank member has nothing": {func(r *ruin) { r.replica(5).Holding.LastIndex = 0 }, "1 from 4,"},
		"a whole copy wins a tie": {func(r *ruin) {
			r.replica(4).Holding.LastIndex, r.replica(4).Damage = r.replica(5).Holding.LastIndex, "damaged"
		}, "1 from 5,"},
		"a damaged copy that has more wins": {func(r *ruin) { r.replica(5).Damage = "damaged" }, "1 from 5,"},
		"a disk that a vouch gave up is no voter": {func(r *ruin) {
			r.replica(5).Holding.Voters, r.replica(5).Holding.Table = []uint64{3, 4, 5}, 2
			r.replica(5).Holding.LastTerm, r.replica(5).Holding.Fences = 9, []*api.Fence{{Member: 4, Below: 9}}
		}, "1 from 5,"},
		"a disk that has gone on since its fence is one": {func(r *ruin) {
			r.replica(5).Holding.Voters, r.replica(5).Holding.Table = []uint64{3, 4, 5}, 2
			r.replica(5).Holding.Fences = []*api.Fence{{Member: 4, Below: 2}}
		}, "nothing to recover"},
		"the heir was leaving": {func(r *ruin) {
			r.layout.Partitions[0].Nodes, r.layout.Partitions[0].Leaving = []uint32{1, 2, 3}, []uint32{4, 5}
		}, "1 from 5, time 1, on [5 4]."},
		"the old voters of a joint table are lost": {func(r *ruin) {
			r.replica(4).Holding.Table, r.replica(4).Holding.Voters, r.replica(4).Holding.OldVoters = 2, []uint64{3, 4, 5}, []uint64{1, 2, 4}
		}, "1 from 5,"},
		"the directory's versions leap": {func(r *ruin) {
			r.loseDirectory()
			r.layout.Format = api.ClockLeapSince
		}, "version 2592000000; 0 from 5, time 1, on [5]; 1 from 5,"},
		"they leap by a million even if they are ahead of the clock": {func(r *ruin) {
			r.loseDirectory()
			r.layout.Version = 5_000_000_007
		}, "version 5001000007; 0 from 5, time 1, on [5]; 1 from 5,"},
		"a half that is not born yet": {(*ruin).divide, "1 from 5, time 1, on [5 4]; 2 from 5, time 2, on [5 4]."},
		"a split that a lost directory may have decided": {func(r *ruin) {
			r.loseDirectory()
			r.layout.Partitions[0].Splitting, r.layout.Partitions[0].SplitAt = true, 100
		}, "2 from 5, time 2,"},
		"the new half has the id that was chosen for it": {func(r *ruin) { r.getReady() }, "4 from 5, time 2,"},
		"a survivor has not saved the split":             {func(r *ruin) { r.getReady(); r.statuses[4].SavedLayoutVersion-- }, "node 4 has yet to save"},
		"a survivor has a fork that no layout has":       {func(r *ruin) { r.loseDirectory(); r.replica(4).SlotEnd = 100 }, "a split that no node's layout has"},

		"a half is just being born": {func(r *ruin) { r.divide(); r.replica(5).SlotEnd = 100 }, "partition 2 has yet to be opened"},
		"no copy":                   {func(r *ruin) { r.replica(4).Holding, r.replica(5).Holding = nil, nil }, "restore a backup"},
		"a majority by the newest table": {func(r *ruin) {
			r.replica(4).Holding.Table, r.replica(4).Holding.Voters = 2, []uint64{3, 4, 5}
		}, "nothing to recover"},
		"a survivor hears a leader": {func(r *ruin) { r.replica(4).Leader = 2 }, "node 4 says that node 2 leads"},
		"a replica is closed":       {func(r *ruin) { r.replica(4).Role, r.replica(4).Holding = "stopped", nil }, "may hold the most"},
		"a silent node is unnamed":  {func(r *ruin) { r.wish.GiveUp = []uint32{1, 2} }, "node 3 is silent"},
		"a named node answers":      {func(r *ruin) { r.wish.GiveUp = []uint32{1, 2, 3, 4} }, "node 4 answers"},
		"a named node never was":    {func(r *ruin) { r.wish.GiveUp = []uint32{1, 2, 3, 6} }, "no node 6"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuin()
			test.change(r)
			if got := r.outcome(); !strings.Contains(got, test.want) {
				t.Errorf("got %q, want %q in it", got, test.want)
			}
		})
	}
}

func TestOnlyAConfirmedRecoveryRemovesNodes(t *testing.T) {
	r := newRuin()
	before := proto.CloneOf(r.layout)
	recovery, refusal := placement.Recover(r.layout, r.statuses, new(api.Recover))
	if refusal != nil || fmt.Sprint(recovery.Silent) != "[1 2 3]" || !proto.Equal(r.layout, before) {
		t.Fatalf("the report is %v, %v, and left %v", recovery, refusal, r.layout)
	}
	if r.outcome(); !r.layout.Removed(1) || !r.layout.Removed(3) || r.layout.Removed(4) || r.layout.Recovered != 8 {
		t.Errorf("the recovery left %v", r.layout)
	}
}

// The first heir may have begun to take writes since it was asked.
func TestARecoveryThatIsRepeatedKeepsItsHeir(t *testing.T) {
	r := newRuin()
	r.replica(5).Holding.LastIndex = r.replica(4).Holding.LastIndex
	first := r.outcome()
	r.replica(4).Damage = "found since"
	if second := r.outcome(); !strings.Contains(first, "1 from 4, time 1") || !strings.Contains(second, "1 from 4, time 2") {
		t.Errorf("%s And then: %s", first, second)
	}
}

func TestASplitWaitsUntilItsNodesHaveSavedIt(t *testing.T) {
	w := newWorld(t, 2, 3, inZones(3, 0)...)
	w.unsaved = map[uint32]bool{3: true}
	for _, id := range []uint32{2, 1} {
		w.must(placement.Split(w.layout, w.statuses, &api.Split{Partition: id}))
		w.run(20)
	}
	operations := fmt.Sprint(placement.Operations(w.layout, w.statuses))
	if len(w.layout.DataPartitions()) != 2 || !strings.Contains(operations, "node 3 (it has not saved the layout)") {
		t.Fatalf("the layout has %v, and the operations are %s", w.layout.Partitions, operations)
	}
	w.unsaved = nil
	w.settle(patient)
	w.requireDone()
	if third, fourth := w.layout.Partition(3), w.layout.Partition(4); third.GetParent() != 2 || fourth.GetParent() != 1 {
		t.Errorf("the new halves are %v and %v", third, fourth)
	}
}

func TestTheLayoutRecordsHowFarEachHeirLeaps(t *testing.T) {
	r := newRuin()
	heir, p := r.replica(5).Holding, r.layout.Partitions[0]
	for _, c := range []struct{ clock, leapt int64 }{{5000, 5000}, {6000, 6000}, {5500, 6000}} {
		heir.ClockMs = c.clock
		if outcome := r.outcome(); p.LeaptMs != c.leapt {
			t.Fatalf("%+v: the layout has %d after %s", c, p.LeaptMs, outcome)
		}
	}
}

// The layout has moved partition 1 away from node 3, but a vouch has given that move up, and its history still counts on node 3.
func TestANodeIsNotRemovedWhileAVouchedGroupNeedsItsVote(t *testing.T) {
	r := newRuin()
	r.layout.Replicas, r.layout.Settings, r.layout.Partitions[0].Nodes = 3, new(api.Settings), []uint32{2, 4, 5}
	r.layout.Nodes[2].Duty = api.Duty_DUTY_REMOVE
	r.replica(4).Holding = &api.Holding{LastIndex: 100, Table: 3, Voters: []uint64{2, 4, 5}}
	r.replica(5).Holding = &api.Holding{LastIndex: 100, Table: 1, TableEra: 1, Voters: []uint64{2, 1<<32 | 3, 5}}
	removes := func() bool {
		next := new(placement.Planner).Decide(r.layout, r.statuses, time.Second).Layout
		return next != nil && next.Removed(3)
	}
	if removes() {
		t.Error("the node is removed")
	}
	if wait := placement.Operations(r.layout, r.statuses)[0].Waiting; !strings.Contains(wait, "partition 1") {
		t.Errorf("the removal waits for %s", wait)
	}
	r.replica(5).Holding.Voters = []uint64{2, 4, 5}
	if !removes() {
		t.Error("the node stays, though the group has moved anew")
	}
}

func TestANodeIsNotRemovedWhileItKeepsAnotherHistory(t *testing.T) {
	r := newRuin()
	r.layout.Replicas, r.layout.Settings, r.layout.Partitions[0].Nodes = 3, new(api.Settings), []uint32{2, 4, 5}
	r.layout.Nodes[2].Duty = api.Duty_DUTY_REMOVE
	r.replica(4).Holding.Voters, r.replica(5).Holding.Voters = []uint64{2, 4, 5}, []uint64{2, 4, 5}
	if asked := placement.Concerned(r.layout); !slices.Contains(asked, 3) {
		t.Errorf("only the nodes %v are asked", asked)
	}
	for _, folder := range []string{"diverged-partition-1-tie-7", ""} {
		r.statuses[3] = &api.NodeStatus{SetAside: folder}
		next := new(placement.Planner).Decide(r.layout, r.statuses, time.Second).Layout
		if wait := placement.Operations(r.layout, r.statuses)[0].Waiting; (next != nil && next.Removed(3)) != (folder == "") || !strings.Contains(wait, folder) {
			t.Errorf("beside the folder %q the removal waits for %q, and the layout becomes %v", folder, wait, next)
		}
	}
}

// The last release reads a backup's layout strictly.
func TestARecoveryBeforeTheRaiseGivesTheLayoutNoLead(t *testing.T) {
	for format, hasLead := range map[uint32]bool{api.ClockLeapSince - 1: false, api.ClockLeapSince: true} {
		r := newRuin()
		r.layout.Format = format
		r.loseDirectory()
		if said := r.outcome(); r.layout.Recovered <= api.VersionLeap || r.layout.VersionLead != 0 != hasLead {
			t.Errorf("in format %d, the recovery says %q, and leaves %v", format, said, r.layout)
		}
	}
}
