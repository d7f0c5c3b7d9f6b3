//go:build open

package partition_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAVisitorWithNewCodeIsTakenWhileRunsAreBlocked(t *testing.T) {
	d := newDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "r", Workflow: "w"}}})
	var leases [crowd]uint64
	for i := range leases {
		leases[i], _ = d.knock(&api.Renew{Crew: 1, CodeId: 1})
	}
	tag := d.send(only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: leases[0], Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w"}}}}}))
	d.commit()
	hold, bug := d.reply(tag).Results[0].GetClaim().Runs[0].Hold, &api.Failure{Kind: api.Failure_KIND_PANIC, Message: "a bug"}
	d.do(&api.Effect{Kind: &api.Effect_Yield{Yield: &api.Yield{Hold: hold, Settled: true, Reason: &api.Yield_Blocked{Blocked: bug}}}})
	for _, lease := range leases {
		d.parkClaim(lease) // This one passes over the blocked run.
		d.parkClaim(lease)
	}
	d.wantAdmitted("a visitor with the same code", &api.Renew{Crew: 1, CodeId: 1, Visit: true, Workflows: []string{"w"}})
	d.wantAdmitted("a visitor whose code has not tried the blocked run", &api.Renew{Crew: 1, CodeId: 2, Visit: true, Workflows: []string{"w"}})
}
