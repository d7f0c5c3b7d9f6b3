package directory

import (
	"keelson.dev/keelson/api"
)

// maxLowered bounds the layout. Beyond it, the oldest retentions are taken to have lasted as long as the next.
const maxLowered = 8

// noteLowered keeps the retentions that a layout lowers. A partition that was down has yet to hear of them, and must
// keep for that long what it had then.
func noteLowered(layout, parent *api.Layout) {
	was := &api.LoweredRetentions{
		Version: parent.Version, IdempotencyRetentionMs: parent.Settings.GetIdempotencyRetentionMs(), RunRetentionMs: parent.Settings.GetRunRetentionMs(),
	}
	lowers := layout.Settings.GetIdempotencyRetentionMs() < was.IdempotencyRetentionMs || layout.Settings.GetRunRetentionMs() < was.RunRetentionMs
	if !lowers || layout.Format < 12 {
		return
	}
	layout.LoweredRetentions = append(layout.LoweredRetentions, was)
	if all := layout.LoweredRetentions; len(all) > maxLowered {
		all[1].IdempotencyRetentionMs = max(all[0].IdempotencyRetentionMs, all[1].IdempotencyRetentionMs)
		all[1].RunRetentionMs = max(all[0].RunRetentionMs, all[1].RunRetentionMs)
		layout.LoweredRetentions = all[1:]
	}
}
