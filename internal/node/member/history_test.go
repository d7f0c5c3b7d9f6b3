package member

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/mesh"
	"keelson.dev/keelson/internal/wire/transport"
)

// child is a layout on a new timeline, that many versions on.
func child(parent *api.Layout, versions uint64, edit func(l *api.Layout, dir *api.Partition)) *api.Layout {
	next := proto.CloneOf(parent)
	next.Version += versions
	directory.Branch(next, parent)
	if edit != nil {
		edit(next, next.Partitions[0])
	}
	return next
}

func TestAChangeOfTheSettingsIsSavedAtOnce(t *testing.T) {
	m := new(Member)
	if proto.Equal(m.urgentPart(&api.Layout{Settings: new(api.Settings)}), m.urgentPart(&api.Layout{Settings: &api.Settings{StreamRetentionMs: 1}})) {
		t.Error("it would wait for the next save")
	}
}

// After a reboot, a directory of one replica waits for every node that its saved layout names.
func TestARemovalIsSavedAtOnce(t *testing.T) {
	m, nodes := new(Member), []*api.Node{{Id: 1}, {Id: 2}}
	if proto.Equal(m.urgentPart(&api.Layout{LastNode: 2, Nodes: nodes}), m.urgentPart(&api.Layout{LastNode: 2, Nodes: nodes[:1]})) {
		t.Error("it would wait for the next save")
	}
}

func TestWhatNodeOneMakesOfAnotherLayout(t *testing.T) {
	root := &api.Layout{
		Version: 1, LastNode: 3, Nodes: []*api.Node{{Id: 1, Addr: "a"}, {Id: 2, Addr: "b"}, {Id: 3, Addr: "c"}},
		Partitions: []*api.Partition{{Id: directory.ID, Nodes: []uint32{1, 2, 3}}},
	}
	alone := func(_ *api.Layout, dir *api.Partition) { dir.Nodes = []uint32{1} }
	growing := func(_ *api.Layout, dir *api.Partition) { dir.Arriving = []uint32{2, 3} }
	recovered := func(_ *api.Layout, dir *api.Partition) { dir.Recoveries++ }
	givenUp := func(l *api.Layout, dir *api.Partition) { dir.Recoveries, l.Nodes = 1, l.Nodes[1:] }
	late := proto.CloneOf(root) // The lost directory went on in the timeline that the recovery left.
	late.Version++
	distant := child(root, 1, alone)
	for range api.MaxAncestors {
		distant = child(distant, 1, nil)
	}
	for name, test := range map[string]struct {
		own, other      *api.Layout
		believes, halts bool
	}{
		"a descendant":                      {root, child(child(root, 5, nil), 5, nil), true, false},
		"a higher version of a sibling":     {child(root, 1, nil), child(root, 9, nil), false, false},
		"a sibling that removes it":         {child(root, 1, nil), child(root, 9, func(l *api.Layout, _ *api.Partition) { l.Nodes = nil }), false, false},
		"a sibling of a lone voter":         {child(root, 9, alone), child(root, 1, nil), false, true},
		"of one that has yet to grow":       {child(root, 9, growing), child(root, 1, nil), false, true},
		"a recovery that it has outlived":   {late, child(root, 1000, recovered), true, false},
		"a recovery that has given it up":   {late, child(root, 1000, givenUp), false, true},
		"a recovery that it was alone for":  {child(root, 1, alone), child(root, 1000, recovered), false, true},
		"what its own recovery has voided":  {child(child(root, 1000, recovered), 1, alone), late, false, false},
		"a descendant that has forgotten":   {root, distant, false, false},
		"an ancestor that it has forgotten": {distant, root, false, false},
	} {
		m := &Member{ID: 1}
		believes := m.believes(test.own, test.other)
		if halts := !believes && m.mustHalt(test.own, test.other); believes != test.believes || halts != test.halts || test.own.DescendsFrom(test.other) {
			t.Errorf("%s: it believes: %v, and halts: %v", name, believes, halts)
		}
	}
}

func TestOnlyANodeThatWasAlwaysAloneHoldsNothing(t *testing.T) {
	one, two := &api.Node{Id: 1, Addr: "a"}, &api.Node{Id: 2, Addr: "b"}
	for name, c := range map[string]struct {
		node   *api.Node
		layout *api.Layout
		want   bool
	}{
		"always alone":            {one, &api.Layout{Nodes: []*api.Node{one}, LastNode: 1}, true},
		"has believed that one":   {two, &api.Layout{Nodes: []*api.Node{one}, LastNode: 1}, false},
		"has another node":        {one, &api.Layout{Nodes: []*api.Node{one, two}, LastNode: 2}, false},
		"has had another earlier": {one, &api.Layout{Nodes: []*api.Node{one}, LastNode: 2}, false},
	} {
		d := divergedNodes{nodes: map[string]divergedNode{}}
		d.add(c.node.Addr, c.layout)
		if got := d.predatesCluster(c.node.Id, c.node.Addr); got != c.want || d.predatesCluster(3, "c") {
			t.Errorf("a node that %s holds nothing: %v", name, got)
		}
	}
}

// A node may be killed before it has saved that the group has arrived. It is then one of the true side's majority.
func TestANodeThatAGroupOfOneGrowsOntoDoesNotHalt(t *testing.T) {
	for name, test := range map[string]struct {
		group *api.Partition
		node  uint32
		halts bool
	}{
		"the first node":           {&api.Partition{Nodes: []uint32{1, 2, 3}, Arriving: []uint32{2, 3}}, 1, true},
		"a new one":                {&api.Partition{Nodes: []uint32{1, 2, 3}, Arriving: []uint32{2, 3}}, 2, false},
		"an heir":                  {&api.Partition{Nodes: []uint32{2, 3}, Arriving: []uint32{2, 3}}, 2, true},
		"one that it has moved to": {&api.Partition{Nodes: []uint32{2, 3, 4}, Arriving: []uint32{2, 3, 4}, Leaving: []uint32{1}}, 2, true},
	} {
		m := new(Member)
		m.ID = test.node
		own := &api.Layout{Version: 5, Timeline: 1, Partitions: []*api.Partition{test.group}}
		if halts := m.mustHalt(own, &api.Layout{Version: 2, Timeline: 2}); halts != test.halts {
			t.Errorf("%s halts: %v", name, halts)
		}
	}
}

func TestTheLinkToANodeEndsOnceItIsKnownToHaveAnotherHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		first, err := directory.Plan(&api.Init{Partitions: 2, Addrs: []string{"n:1", "n:2", "n:3"}})
		if err != nil {
			t.Fatal(err)
		}
		m := &Member{ID: 1, diverged: divergedNodes{nodes: map[string]divergedNode{}}}
		m.cfg.Logger = slog.New(slog.DiscardHandler)
		m.layout.Store(child(first, 1, nil))
		m.mesh = mesh.New(mesh.Config{Node: 1, Rounds: new(beat.Rounds)}, m.Layout())
		defer m.mesh.Close()
		ended := make(chan uint32, 2)
		for _, node := range []uint32{2, 3} {
			near, far := transport.Pipe()
			defer far.Close()
			m.mesh.Serve(node, near)
			go func() {
				_, _ = far.Receive()
				ended <- node
			}()
		}
		m.learn("n:2", first)
		m.learn("n:3", child(first, 1, nil))
		if synctest.Wait(); len(ended) != 1 || <-ended != 3 {
			t.Error("the link to node 3, and no other, should have ended")
		}
	})
}
