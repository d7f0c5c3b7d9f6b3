package stream

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Bears lowers the shortage that an effect bears, if it would make the stream or the group that it mostly tends, or add streams to a group.
func Bears(tx *state.Tx, effect *api.Effect) api.Shortage {
	if retain := effect.GetRetain(); retain != nil && !load(tx, retain.Stream).object.Exists() {
		return api.MildShortage
	}
	if sync := effect.GetSyncGroup(); sync != nil {
		g := new(viewpb.Group)
		isNew := func(stream string) bool {
			_, known := find(g.Streams, stream)
			return !known
		}
		if !tx.Load(groupKey(tx, sync.Group), g) && !sync.Leave || slices.ContainsFunc(sync.AddStreams, isNew) {
			return api.NoShortage
		}
	}
	return api.AheadOfPace
}
