package directory

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

func TestOnlyWhatCameAfterARecoverysBaseIsSalvaged(t *testing.T) {
	changed := func(parent *api.Layout, window int64) *api.Layout {
		next := proto.CloneOf(parent)
		next.Version++
		next.Settings.WatchWindowMs = window
		Branch(next, parent)
		return next
	}
	recovered := func(parent *api.Layout) *api.Layout {
		next := proto.CloneOf(parent)
		next.LeapPastLost(0)
		next.Partitions[0].Recoveries++
		Branch(next, parent)
		return next
	}
	root := &api.Layout{Version: 1, ClusterId: "c", Settings: new(api.Settings), Partitions: []*api.Partition{{Id: ID}}}
	base := changed(root, 1)
	later := changed(base, 2)
	for name, c := range map[string]struct {
		known, logged *api.Layout
		taken         bool
	}{
		"a later layout":              {recovered(base), later, true},
		"after a repeated recovery":   {recovered(recovered(base)), later, true},
		"an earlier layout":           {recovered(base), root, false},
		"no layout":                   {recovered(base), new(api.Layout), false},
		"another history":             {recovered(base), changed(changed(root, 3), 4), false},
		"after a change":              {changed(recovered(base), 5), later, false},
		"given up by a vouch":         {recovered(changed(leapt(base, time.UnixMilli(1e9)), 5)), later, false},
		"after a change and recovery": {recovered(changed(recovered(base), 5)), later, false},
	} {
		if next := salvage(c.known, c.logged); (next != nil) != c.taken || c.taken && next.Settings.WatchWindowMs != 2 {
			t.Errorf("%s: got %v", name, next)
		}
	}
}
