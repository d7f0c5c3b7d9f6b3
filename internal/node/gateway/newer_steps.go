package gateway

import (
	"keelson.dev/keelson/api"
)

// A worker of revision 2 knows no selects and no races. It would take a select for a plain wait of the same name, and
// whatever had ended it for that wait's signal. So it is shown such steps under names that its code does not have, and blocks their runs.
const (
	selectSuffix = " (a select, for which this SDK is too old)"
	raceSuffix   = " (a race, for which this SDK is too old)"
)

var (
	replyResults = new(api.Reply).ProtoReflect().Descriptor().Fields().ByName("results").Number()
	replyHistory = new(api.Reply).ProtoReflect().Descriptor().Fields().ByName("history").Number()
	resultClaim  = new(api.Result).ProtoReflect().Descriptor().Fields().ByName("claim").Number()
)

// markNewerSteps gives an encoded reply as such a worker must see it. Its claims have no other effects beside them.
func markNewerSteps(encoded []byte) []byte {
	if len(bytesField(bytesField(encoded, replyResults), resultClaim)) == 0 && len(bytesField(encoded, replyHistory)) == 0 {
		return encoded
	}
	reply, marked := new(api.Reply), false
	if reply.UnmarshalVTUnsafe(encoded) != nil {
		return encoded
	}
	mark := func(events []*api.Event, openSteps []*api.OpenStep) {
		for _, event := range events {
			if event.Source != nil {
				event.Name, marked = event.Name+selectSuffix, true
			} else if event.Kind == api.StepKind_STEP_KIND_WIN {
				event.Name, event.Kind, marked = event.Name+raceSuffix, api.StepKind_STEP_KIND_JOIN, true
			}
		}
		for _, open := range openSteps {
			if len(open.Sources) > 0 {
				open.Name, marked = open.Name+selectSuffix, true
			}
		}
	}
	if history := reply.GetHistory(); history != nil {
		mark(history.Events, history.Run.GetOpenSteps())
	}
	for _, result := range reply.Results {
		for _, run := range result.GetClaim().GetRuns() {
			mark(run.History, run.OpenSteps)
		}
	}
	if !marked {
		return encoded
	}
	return api.Encode(reply)
}
