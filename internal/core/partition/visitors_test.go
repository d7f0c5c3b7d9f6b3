package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

const crowd = 8

// knock opens a lease that dozes, and tells whether the answer took an entry.
func (d *desk) knock(renew *api.Renew) (lease uint64, logged bool) {
	renew.LeaseMs, renew.DozeMs, renew.RouseMs = 3000, time.Hour.Milliseconds(), 2000
	tag := d.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: renew}}))
	d.commit()
	return d.reply(tag).Results[0].GetRenew().Lease, d.answers[tag].Index != 0
}

func (d *desk) parkClaim(lease uint64) {
	claim := &api.Claim{Lease: lease, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w"}}}
	d.send(&api.Command{WaitMs: uint32(api.MaxWait.Milliseconds()), Effects: []*api.Effect{{Kind: &api.Effect_Claim{Claim: claim}}}})
	d.commit()
}

// withIdleCrew has just let a visitor in. Each of the crew has so many claims parked.
func withIdleCrew(t *testing.T, size, claims int) (d *desk, leases []uint64) {
	d = newDesk(t)
	for range size {
		lease, _ := d.knock(&api.Renew{Crew: 1})
		leases = append(leases, lease)
		for range claims {
			d.parkClaim(lease)
		}
	}
	d.wantAdmitted("the first visitor", &api.Renew{Crew: 1, Visit: true})
	return d, leases
}

func (d *desk) wantAdmitted(who string, renew *api.Renew) {
	d.t.Helper()
	if lease, _ := d.knock(renew); lease == 0 {
		d.t.Errorf("%s was turned away", who)
	}
}

func TestAnIdleCrowdHasFewVisitorsAndTheRestCostNoEntry(t *testing.T) {
	d, leases := withIdleCrew(t, crowd, 2)
	for _, renew := range []*api.Renew{{Crew: 1, Visit: true}, {Crew: 1, Spare: true}} {
		if lease, logged := d.knock(renew); lease != 0 || logged {
			t.Errorf("%v got the lease %d, and was logged: %v", renew, lease, logged)
		}
	}
	d.wantAdmitted("a worker that needs a partition", &api.Renew{Crew: 1})
	d.wantAdmitted("a visitor of another crew", &api.Renew{Crew: 2, Visit: true})
	d.wantAdmitted("a second visitor of that crew", &api.Renew{Crew: 2, Visit: true})
	d.pass(29 * time.Second)
	for _, lease := range leases { // as their claims' waits end
		d.parkClaim(lease)
	}
	d.pass(2 * time.Second)
	d.wantAdmitted("a later visitor", &api.Renew{Crew: 1, Visit: true})
	lease, _ := d.knock(&api.Renew{Crew: 1, Visit: true})
	want(t, "the lease of the next", lease, 0)
}

func TestAVisitorIsTakenUnlessACrowdIsIdle(t *testing.T) {
	d, _ := withIdleCrew(t, crowd-1, 2)
	d.wantAdmitted("beside too few workers, a visitor", &api.Renew{Crew: 1, Visit: true})

	d, _ = withIdleCrew(t, crowd, 0)
	d.wantAdmitted("beside workers that claim nothing, a visitor", &api.Renew{Crew: 1, Visit: true})

	d, _ = withIdleCrew(t, crowd, 2)
	d.p.Forget(d)
	d.wantAdmitted("after the crew has vanished, a visitor", &api.Renew{Crew: 1, Visit: true})

	d, _ = withIdleCrew(t, crowd, 2)
	d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "r", Workflow: "w"}}}))
	d.commit()
	d.pass(time.Second)
	d.wantAdmitted("while one of the crew holds a run, the next second's visitor", &api.Renew{Crew: 1, Visit: true})
	lease, _ := d.knock(&api.Renew{Crew: 1, Visit: true})
	want(t, "the lease of another in that second", lease, 0)
}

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
	turnedAway := func(codeID uint64) bool {
		lease, _ := d.knock(&api.Renew{Crew: 1, CodeId: codeID, Visit: true, Workflows: []string{"w"}})
		return lease == 0
	}
	if !turnedAway(3) {
		t.Error("a third visitor within a second was let in")
	}
}
