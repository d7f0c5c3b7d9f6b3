package directory

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

func TestALayoutRemembersItsLongestRetentionThroughManyLowerings(t *testing.T) {
	layout := &api.Layout{Format: format.Newest, Settings: &api.Settings{RunRetentionMs: 100}}
	for range 2 * maxLowered {
		parent := proto.CloneOf(layout)
		layout.Version++
		layout.Settings.RunRetentionMs--
		noteLowered(layout, parent)
	}
	if all := layout.LoweredRetentions; len(all) != maxLowered || all[0].RunRetentionMs != 100 || all[0].Version != maxLowered {
		t.Errorf("got %v", all)
	}
}
