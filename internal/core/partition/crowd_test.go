package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAnEntryLooksAtFewOfManyClaims(t *testing.T) {
	const claims, jobs = 300, 20
	d := newDeskIn(t, "a")
	far, near := d.claimant("b", claims), d.claimant("a", claims)
	d.commit()
	d.pass(time.Second)
	before := d.p.PollsWalked() + d.p.PollsJudged()
	for range jobs {
		d.pushJobs(1)
		near.claim()
	}
	want(t, "runs of the near worker", near.runs(), jobs)
	want(t, "runs of the far worker", far.runs(), 0)
	// To sort and search the line for each entry would be three walks.
	if looked := d.p.PollsWalked() + d.p.PollsJudged() - before; looked > jobs*2*claims {
		t.Errorf("the leader looked at %d claims for %d jobs", looked, jobs)
	}
}

func TestAPollBehindManyThatHaveNoWorkIsServed(t *testing.T) {
	d := newDesk(t)
	idle := d.claimant("", 0)
	for range 200 {
		cmd := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: idle.lease, Sources: []*api.Claim_Source{{Workflow: "other"}}}}})
		cmd.WaitMs = uint32(api.MaxWait.Milliseconds())
		d.send(cmd)
	}
	last := d.claimant("", 200)
	d.commit()
	d.pushJobs(1)
	want(t, "runs", last.runs(), 1)
}
