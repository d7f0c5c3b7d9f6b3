package member

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

func TestDrainedNodesMakeNoOtherAMinority(t *testing.T) {
	layout := &api.Layout{Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3, Duty: api.Duty_DUTY_DRAIN}}}
	if mayBeMinority(layout, 1, true) {
		t.Error("the drained node counts")
	}
	if !mayBeMinority(layout, 3, true) {
		t.Error("the drained node does not count itself")
	}
}

func TestADrainedNodeCountsUntilItIsSeenToBeOff(t *testing.T) {
	layout := &api.Layout{Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3, Duty: api.Duty_DUTY_DRAIN}}}
	off := false
	for _, round := range []struct {
		what      string
		answering []uint32
		counts    bool
	}{
		{"both answer", []uint32{2, 3}, true},
		{"both fall silent", nil, true},
		{"only the host answers", []uint32{2}, false},
		{"the host then dies", nil, false},
		{"the drained node is back", []uint32{3}, true},
	} {
		off = areDrainedOff(layout, 1, off, func(node uint32) bool { return slices.Contains(round.answering, node) })
		if got := mayBeMinority(layout, 1, off); got != round.counts {
			t.Errorf("when %s, mayBeMinority is %v", round.what, got)
		}
	}
	if layout.Nodes[1].Duty = api.Duty_DUTY_DRAIN; mayBeMinority(layout, 1, false) {
		t.Error("drained nodes count against the last host")
	}
}
