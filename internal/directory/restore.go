package directory

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/directory/placement"
)

// PlanRestore lays out a new cluster for a backup. It has a new id and new nodes, the old one's
// partitions with no operation under way, and all else as it was.
func PlanRestore(wish *api.Restore) (*api.Layout, *api.Error) {
	old := wish.Manifest.GetLayout()
	if wish.Manifest.GetBackup() == 0 || !coversAllSlots(old) || old.Settings == nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the manifest is not that of a backup")
	}
	if err := format.CheckBackup("the backup", old.Format); err != nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "%v", err)
	}
	init := &api.Init{Addrs: wish.Addrs, Replicas: wish.Replicas}
	if init.Replicas == 0 && old.Replicas > 1 && int(old.Replicas) <= len(init.Addrs) {
		init.Replicas = old.Replicas
	}
	fresh, refusal := Plan(init)
	if refusal != nil {
		return nil, refusal
	}
	layout := proto.CloneOf(old)
	layout.ClusterId, layout.Nodes, layout.LastNode, layout.Replicas = fresh.ClusterId, fresh.Nodes, fresh.LastNode, fresh.Replicas
	layout.FormerAddrs = nil
	layout.Timeline, layout.Ancestors, layout.Format = fresh.Timeline, nil, fresh.Format
	// The higher version has each leader tell its views first thing, even if those know of layouts that a vouch has given up.
	layout.LeapPastLost(wish.OperatorTimeMs)
	layout.Configured = layout.Version
	layout.RestoredFrom, layout.BackedUpMs = wish.Manifest.Backup, wish.Manifest.TimeMs
	layout.RestoredFromCluster = old.ClusterId
	for i, p := range layout.Partitions {
		layout.Partitions[i] = &api.Partition{Id: p.Id, Slot: p.Slot, SlotEnd: p.SlotEnd}
	}
	placement.SuspendTokens(layout)
	placement.Spread(layout)
	return layout, nil
}

func coversAllSlots(layout *api.Layout) bool {
	var end uint32
	for _, p := range layout.GetPartitions() {
		if p.Slot != end || p.SlotEnd <= p.Slot || (p.Id == ID) != (p.Slot == api.DirectorySlot) {
			return false
		}
		end = p.SlotEnd
	}
	return end == api.DirectorySlot+1
}
