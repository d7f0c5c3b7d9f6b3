package driver

import (
	"testing"

	"keelson.dev/keelson/api"
)

// A request keeps its room through all of its retries.
func TestWhatAFullDiskRefusesSharesNoRoomWithWhatItServes(t *testing.T) {
	seen := map[purpose]bool{}
	for _, effect := range []*api.Effect{
		{Kind: &api.Effect_Put{Put: new(api.Put)}},
		{Kind: &api.Effect_Control{Control: &api.Control{Action: api.Control_ACTION_TERMINATE}}},
		{Kind: &api.Effect_Delete{Delete: new(api.Delete)}},
	} {
		room := purposeOf(&api.Command{Effects: []*api.Effect{effect}}, nil)
		if seen[room] {
			t.Errorf("%v waits behind what is refused sooner", effect)
		}
		seen[room] = true
	}
}
