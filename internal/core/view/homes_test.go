package view_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

func TestAnEntryNamesTheHomesOfItsRemoteStepsAlone(t *testing.T) {
	step := func(run string, atSite bool) *api.Step { return &api.Step{Hold: &api.Hold{RunId: run}, AtSite: atSite} }
	relayed := func(body *workflowpb.Message) *viewpb.RelayMessage {
		return &viewpb.RelayMessage{Namespace: "a", Body: api.Encode(body)}
	}
	entry := &viewpb.Entry{
		Relayed: [][]byte{{0xff}, api.Encode(&viewpb.RelayBatch{Messages: []*viewpb.RelayMessage{
			relayed(&workflowpb.Message{Kind: &workflowpb.Message_Outcome{Outcome: &workflowpb.Outcome{Step: step("answered", false)}}}),
			relayed(&workflowpb.Message{Kind: &workflowpb.Message_Request{Request: &workflowpb.Request{Step: step("relayed", false)}}}),
		}})},
		Commands: [][]byte{
			api.Encode(effect(&api.Put{Key: "k"})),
			api.Encode(&api.Command{Namespace: "b", Step: step("local", false)}),
			api.Encode(&api.Command{Namespace: "b", Step: step("visiting", true)}),
		},
	}
	if got, want := view.HomeSlots(api.Encode(entry)), []uint32{api.NameSlot("a", "relayed"), api.NameSlot("b", "visiting")}; !slices.Equal(got, want) {
		t.Errorf("the slots are %v, and not %v", got, want)
	}
}
