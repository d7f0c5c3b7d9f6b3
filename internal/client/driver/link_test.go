package driver

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestANodeThatHasNotHeardOfARecoveryIsNotUsed(t *testing.T) {
	layout := func(version, recovered uint64) *api.Layout {
		return &api.Layout{Version: version, Recovered: recovered, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}}
	}
	d := new(Driver)
	d.routes.Store(&routes{layout: layout(9, 7)})
	if d.checkLayout(layout(6, 0)) == nil {
		t.Error("a node from before the recovery is accepted")
	}
	if err := d.checkLayout(layout(7, 7)); err != nil {
		t.Errorf("a node that is merely behind is refused: %v", err)
	}
}

func TestALoneNodeFromBeforeTheClusterGrewIsNotUsed(t *testing.T) {
	layout := func(nodes uint32, version, recovered uint64) *api.Layout {
		return &api.Layout{
			Nodes: make([]*api.Node, nodes), LastNode: nodes, Version: version, Recovered: recovered,
			Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}},
		}
	}
	d := new(Driver)
	d.routes.Store(&routes{layout: layout(3, 9, 0)})
	if d.checkLayout(layout(1, 30, 0)) == nil {
		t.Error("it is accepted")
	}
	if err := d.checkLayout(layout(2, 8, 0)); err != nil {
		t.Errorf("a node that is merely behind is refused: %v", err)
	}
	if err := d.checkLayout(layout(1, 1000, 1000)); err != nil {
		t.Errorf("the heir of a recovery is refused: %v", err)
	}
}
