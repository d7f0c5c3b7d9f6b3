package directory

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

func TestOnlyWhatCameAfterARecoverysBaseIsSalvaged(t *testing.T) {
	t.Run("by the clock", func(t *testing.T) { checkSalvage(t, func(l *api.Layout) { l.LeapPastLost(0) }) })
	t.Run("by a released node", func(t *testing.T) { checkSalvage(t, func(l *api.Layout) { l.Version += 1_000_000 }) })
}

func checkSalvage(t *testing.T, leap func(*api.Layout)) {
	changed := func(parent *api.Layout, window int64) *api.Layout {
		next := proto.CloneOf(parent)
		next.Version++
		next.Settings.WatchWindowMs = window
		Branch(next, parent)
		return next
	}
	recovered := func(parent *api.Layout) *api.Layout {
		next := proto.CloneOf(parent)
		leap(next)
		next.Partitions[0].Recoveries++
		Branch(next, parent)
		return next
	}
	root := &api.Layout{Version: 1, Format: format.Newest, ClusterId: "c", Settings: new(api.Settings), Partitions: []*api.Partition{{Id: ID}}}
	base := changed(root, 1)
	later := changed(base, 2)
	later.Tokens = []*api.Token{{Name: "good"}, {Name: "revoked", RevokedAtMs: 1}}
	salvaged := &api.Layout{Tokens: []*api.Token{{Name: "good", Suspended: true}, {Name: "revoked", RevokedAtMs: 1}}}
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
		next := salvage(c.known, c.logged)
		if (next != nil) != c.taken || c.taken && (next.Settings.WatchWindowMs != 2 || !proto.Equal(&api.Layout{Tokens: next.Tokens}, salvaged)) {
			t.Errorf("%s: got %v", name, next)
		}
	}
}
