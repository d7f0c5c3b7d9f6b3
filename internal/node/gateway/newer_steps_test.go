package gateway

import (
	"bytes"
	"testing"

	"keelson.dev/keelson/api"
)

func TestOnlySelectsAndRacesAreMarkedInAClaim(t *testing.T) {
	t.Parallel()
	claim := func(selected, raced string, win api.StepKind) []byte {
		source := &api.Source{Signal: "withdrawn"}
		runs := []*api.Activation{
			{History: []*api.Event{{Name: "paid", Result: []byte("1")}}, OpenSteps: []*api.OpenStep{{Name: "paid", Signal: "paid"}}},
			{History: []*api.Event{{Name: "paid" + selected, Source: source}, {Name: "first" + raced, Kind: win}}},
			{OpenSteps: []*api.OpenStep{{Name: "paid" + selected, Sources: []*api.Source{source}}}},
		}
		return api.Encode(&api.Reply{Results: []*api.Result{{Kind: &api.Result_Claim{Claim: &api.ClaimResult{Runs: runs, Index: 7}}}}})
	}
	if !bytes.Equal(markNewerSteps(claim("", "", api.StepKind_STEP_KIND_WIN)), claim(selectSuffix, raceSuffix, api.StepKind_STEP_KIND_JOIN)) {
		t.Error("the claim is marked wrongly")
	}
	if refusal := ErrOldSDK.Encoded(); !bytes.Equal(markNewerSteps(refusal), refusal) || markNewerSteps(nil) != nil {
		t.Error("another reply was changed")
	}
}
