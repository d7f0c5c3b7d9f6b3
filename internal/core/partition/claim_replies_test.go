package partition_test

import (
	"strconv"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/state"
)

func TestCopiesOfAClaimThatWaitBehindABacklogGetOnlySoManyBytes(t *testing.T) {
	const copies, backlog = 200, 128
	d := newColdDesk(t)
	lease := d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}).GetRenew().Lease
	claimOf := func(workflow string, limit uint32) *api.Command {
		return only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: lease, Limit: limit, Sources: []*api.Claim_Source{{Workflow: workflow}}}}})
	}
	for i := range backlog {
		id := strconv.Itoa(i)
		d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "cold", RunId: id, Input: []byte(uncached(id))}}}))
	}
	d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "run", Workflow: "w"}}})
	claim := claimOf("w", 1)
	first := d.send(claim)
	d.commit()
	hold := d.reply(first).Results[0].GetClaim().Runs[0].Hold

	d.now += replica.TickInterval
	d.jam()
	cold := d.send(claimOf("cold", backlog))
	var tags []uint64
	for range copies {
		tags = append(tags, d.send(claim))
	}
	result := make([]byte, api.MaxValueBytes/2)
	d.send(&api.Command{Step: &api.Step{Hold: hold, Place: new(api.Place), Name: "v", Kind: api.StepKind_STEP_KIND_VALUE, Result: result}})
	d.commit()
	var size int
	for _, tag := range tags {
		size += len(d.answers[tag].Reply)
	}
	want(t, "the answers are bounded", size < 3*state.PhaseWork, true)
	refusal := d.refusal(tags[copies-1])
	want(t, "the last copy may be sent again", refusal.GetCode().Retryable() && refusal.OutcomeUnknown, true)
	want(t, "the backlog's runs", len(d.reply(cold).Results[0].GetClaim().Runs), backlog)
	again := d.send(claim)
	d.commit()
	want(t, "events that it then gets", len(d.reply(again).Results[0].GetClaim().Runs[0].History), 1)
}
