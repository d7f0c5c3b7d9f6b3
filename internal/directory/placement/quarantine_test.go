package placement_test

import (
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// poisoned is three replicas, of which two are quarantined for entry 10 and the last has not heard that it is committed.
type poisoned struct {
	layout   *api.Layout
	statuses placement.Statuses
	wish     *api.Refuse
}

func newPoisoned() *poisoned {
	p := &poisoned{statuses: placement.Statuses{}, wish: &api.Refuse{Partition: 1, Index: 10}}
	p.layout = &api.Layout{Version: 7, LastNode: 3, Partitions: []*api.Partition{
		{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1, 2, 3}},
		{Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1, Nodes: []uint32{3}},
	}}
	for id := uint32(1); id <= 3; id++ {
		r := &api.ReplicaStatus{Partition: 1, Role: "stopped", EverApplied: &api.AppliedBounds{AtLeast: 9, AtMost: 9}}
		r.Quarantine = &api.Quarantine{Item: &api.EntryItem{Term: 2, Index: 10, Kind: api.EntryItem_KIND_COMMAND, Number: 6 - id}}
		p.layout.Nodes = append(p.layout.Nodes, &api.Node{Id: id})
		p.statuses[id] = &api.NodeStatus{Replicas: []*api.ReplicaStatus{r}}
	}
	p.open(3)
	return p
}

func (p *poisoned) replica(node uint32) *api.ReplicaStatus { return p.statuses[node].Replicas[0] }

func (p *poisoned) open(node uint32) {
	r := p.replica(node)
	r.Role, r.MemberId, r.CommitIndex, r.Quarantine = "candidate", uint64(node), 9, nil
	r.Holding = &api.Holding{Table: 1, Voters: []uint64{1, 2, 3}}
}

func TestAnItemIsRefusedOnlyIfNobodyCanHaveHeardOfIt(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*poisoned)
		objection string
		mayForce  bool
	}{
		"one has applied it":        {func(p *poisoned) { p.replica(1).EverApplied.AtLeast = 10 }, "node 1 has applied", false},
		"one knows of the commit":   {func(p *poisoned) { p.replica(3).CommitIndex = 10 }, "node 3 may be about to", false},
		"one still hears a leader":  {func(p *poisoned) { p.replica(3).Leader = 1 }, "node 3 may be about to", false},
		"a majority is open":        {func(p *poisoned) { p.open(2) }, "most replicas", false},
		"they are being reopened":   {func(p *poisoned) { p.layout.Partitions[0].Reopenings++ }, "no replica of partition 1 is quarantined", false},
		"it is outside any command": {func(p *poisoned) { p.replica(2).Quarantine.Item = &api.EntryItem{Index: 10} }, "nothing to refuse", false},
		"it is the directory's":     {func(p *poisoned) { p.wish.Partition = 0 }, "cannot refuse an entry of its own", false},
		"one is silent":             {func(p *poisoned) { p.statuses[3] = &api.NodeStatus{Error: "down"} }, "node 3 does not say", true},
		"one has rebooted":          {func(p *poisoned) { p.replica(3).EverApplied.AtMost = 10 }, "node 3 has rebooted", true},
		"one was left behind":       {func(p *poisoned) { p.replica(1).EverApplied.Lives, p.replica(2).EverApplied.Lives = 2, 2 }, "node 3 has an old folder", true},
		"it is an outbox's write":   {func(p *poisoned) { p.replica(2).Quarantine.Item.Kind = api.EntryItem_KIND_SENT_WRITE }, "dead letter", true},
		"most are silent": {func(p *poisoned) {
			p.statuses[1], p.statuses[3] = &api.NodeStatus{Error: "down"}, &api.NodeStatus{Error: "down"}
		}, "no majority", false},
		"it is a timer": {func(p *poisoned) { p.replica(2).Quarantine.Item.Kind = api.EntryItem_KIND_DUE_ROW }, "would be dropped", true},
	} {
		p := newPoisoned()
		test.change(p)
		if _, err := placement.Refuse(p.layout, p.statuses, p.wish); !strings.Contains(err.GetMessage(), test.objection) || len(p.layout.Partitions[0].Refused) > 0 {
			t.Errorf("%s: got %v, want %q and no change", name, err, test.objection)
		}
		p.wish.Force = true
		if _, err := placement.Refuse(p.layout, p.statuses, p.wish); (err == nil) != test.mayForce {
			t.Errorf("%s: with force, got %v", name, err)
		}
	}
}

func TestAForcedRefusalNamesTheSilentNodes(t *testing.T) {
	p := newPoisoned()
	p.layout.Partitions[0].Refused = []*api.EntryItem{{Term: 2, Index: 10, Number: 9, Serial: 3}}
	p.statuses[3], p.wish.Force = &api.NodeStatus{Error: "down"}, true
	if _, err := placement.Refuse(p.layout, p.statuses, p.wish); err != nil {
		t.Fatal(err)
	}
	if refused := p.layout.Partitions[0].Refused; len(refused) != 1 || refused[0].Serial != 4 || !slices.Equal(refused[0].Silent, []uint32{3}) {
		t.Errorf("the layout refuses %v", refused)
	}
}

func TestTheEarliestItemIsRefusedOnce(t *testing.T) {
	p := newPoisoned()
	for range 2 {
		if _, err := placement.Refuse(p.layout, p.statuses, p.wish); err != nil {
			t.Fatal(err)
		}
	}
	if refused := p.layout.Partitions[0].Refused; len(refused) != 1 || refused[0].Number != 4 {
		t.Errorf("the layout refuses %v", refused)
	}
}
