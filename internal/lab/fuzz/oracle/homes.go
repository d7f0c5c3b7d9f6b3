package oracle

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// HomeSlots lists the slots of the runs whose steps an entry brings to their site, by the relay or in a visit.
// It leaves out a part that cannot be decoded, since that is not applied either.
func HomeSlots(data []byte) (slots []uint32) {
	var entry viewpb.Entry
	if entry.UnmarshalVTUnsafe(data) != nil {
		return nil
	}
	for _, encoded := range entry.Relayed {
		var batch viewpb.RelayBatch
		if batch.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		for _, m := range batch.Messages {
			var body workflowpb.Message
			if m.View == viewpb.RelayMessage_VIEW_WORKFLOW && body.UnmarshalVTUnsafe(m.Body) == nil && body.GetRequest() != nil {
				slots = append(slots, api.NameSlot(m.Namespace, body.GetRequest().GetStep().GetHold().GetRunId()))
			}
		}
	}
	for _, encoded := range entry.Commands {
		var cmd api.Command
		if cmd.UnmarshalVTUnsafe(encoded) == nil && cmd.Step.GetAtSite() {
			slots = append(slots, api.NameSlot(cmd.Namespace, cmd.Step.GetHold().GetRunId()))
		}
	}
	return slots
}
