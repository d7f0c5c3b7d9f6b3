package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"keelson.dev/keelson"
)

func showBulk(b keelson.BulkInfo) any {
	return fmt.Sprint(b.ID, " ", b.Action, " ", b.Status, " ", b.Treated)
}

func showTagged(run keelson.RunInfo) any {
	text := run.ID
	for _, name := range slices.Sorted(maps.Keys(run.Tags)) {
		text += " " + name + "=" + run.Tags[name]
	}
	return text
}

// search does the ops that take a filter, or are about a bulk action.
func search(ctx context.Context, c *keelson.Client, r request) (any, error) {
	filter := keelson.RunFilter{
		Status: keelson.RunStatus(r.Status), Tags: r.Tags, IDPrefix: r.Prefix, AwaitedSignal: r.Awaits, WaitingFor: keelson.WaitKind(r.WaitingFor),
		OwesCompensation: r.Owes,
	}
	shown := func(b keelson.BulkInfo, err error) (any, error) { return showBulk(b), err }
	switch r.Op {
	case "search":
		return collect(c.Runs(ctx, filter), 0, showTagged)
	case "countRuns":
		return c.CountRuns(ctx, filter)
	case "bulkResult":
		return shown(c.AwaitBulk(ctx, r.Name))
	case "bulkStop":
		return shown(c.StopBulk(ctx, r.Name))
	case "bulks":
		return collect(c.Bulks(ctx), 0, showBulk)
	}
	if r.Action == "signal" {
		return shown(nudge.SendToRuns(ctx, c, r.Name, filter, r.Value))
	}
	begin := map[string]func(context.Context, string, keelson.RunFilter, ...keelson.BulkOptions) (keelson.BulkInfo, error){
		"cancel": c.CancelRuns, "terminate": c.TerminateRuns, "pause": c.PauseRuns, "resume": c.ResumeRuns, "delete": c.DeleteRuns,
	}
	return shown(begin[r.Action](ctx, r.Name, filter))
}
