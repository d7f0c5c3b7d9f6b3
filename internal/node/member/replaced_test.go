package member

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestDrainedNodesMakeNoOtherAMinority(t *testing.T) {
	layout := &api.Layout{Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3, Duty: api.Duty_DUTY_DRAIN}}}
	if mayBeMinority(layout, 1) {
		t.Error("the drained node counts")
	}
	if !mayBeMinority(layout, 3) {
		t.Error("the drained node does not count itself")
	}
}
