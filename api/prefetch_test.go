package api_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// A leader sends keys and turns with a claim, and checks no right but the claim's.
func TestWhoeverMayClaimMayReadKeysAndTakeTurns(t *testing.T) {
	claim := &api.Effect{Kind: &api.Effect_Claim{Claim: new(api.Claim)}}
	read := &api.Query{Namespace: "test", Turn: api.Turn_TURN_IF_BUSY, Kind: &api.Query_Get{Get: new(api.Get)}}
	if refusal := read.Permitted(&api.Grant{Namespace: "test", Right: claim.Needs()}); refusal != nil {
		t.Error(refusal)
	}
}
