package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// newDeskIn makes a leader whose node is in a zone.
func newDeskIn(t *testing.T, zone string) *desk {
	d := newDesk(t)
	d.p.SetLayout(&api.Layout{
		Version: 1, Settings: api.DefaultSettings(),
		Nodes: []*api.Node{{Id: 1, Zone: zone}}, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}},
	})
	return d
}

// claimant is a worker whose claims take one run each.
type claimant struct {
	d      *desk
	zone   string
	busy   bool
	lease  uint64
	claims []uint64

	warmth, appetite uint32
}

func (d *desk) claimant(zone string, claims int) *claimant {
	opened := d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: time.Hour.Milliseconds()}}})
	c := &claimant{d: d, zone: zone, lease: opened.GetRenew().Lease}
	for range claims {
		c.claim()
	}
	return c
}

func (c *claimant) claim() {
	cmd := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{
		Lease: c.lease, Limit: 1, Busy: c.busy, Sources: []*api.Claim_Source{{Workflow: "w", Queue: "q"}},
		Warmth: c.warmth, Appetite: c.appetite,
	}}})
	cmd.WaitMs, cmd.Zone = uint32(api.MaxWait.Milliseconds()), c.zone
	c.claims = append(c.claims, c.d.send(cmd))
}

func (c *claimant) runs() (n int) {
	for _, tag := range c.claims {
		if reply := c.d.reply(tag); reply != nil {
			n += len(reply.Results[0].GetClaim().Runs)
		}
	}
	return n
}

// pushJobs has all of them in one entry, or in two.
func (d *desk) pushJobs(n int) {
	for range n {
		d.send(push())
	}
	d.commit()
}

func TestNearClaimsAreFedFirstAndFarOnesGetTheRestAtOnce(t *testing.T) {
	d := newDeskIn(t, "a")
	far, near := d.claimant("b", 2), d.claimant("a", 2)
	for range 5 {
		d.pushJobs(1)
		near.claim()
	}
	want(t, "runs of the near worker", near.runs(), 5)
	d.pushJobs(3)
	want(t, "runs of the near worker", near.runs(), 7)
	want(t, "runs of the far worker", far.runs(), 1)
}

func TestClaimsTakeTurnsUnlessBothZonesAreKnown(t *testing.T) {
	for _, zones := range [][3]string{{"", "b", "a"}, {"a", "", "a"}} {
		d := newDeskIn(t, zones[0])
		first, second := d.claimant(zones[1], 1), d.claimant(zones[2], 1)
		for range 2 {
			d.pushJobs(1)
			first.claim()
		}
		want(t, "runs of the first", first.runs(), 1)
		want(t, "runs of the second", second.runs(), 1)
	}
}

func TestANearWorkerThatIsBehindGetsOnlyWhatNobodyElseTakes(t *testing.T) {
	d := newDeskIn(t, "a")
	near, far := d.claimant("a", 4), d.claimant("b", 2)
	d.pushJobs(1)
	d.pass(100 * time.Millisecond) // and it has not followed that answer with a new claim
	d.pushJobs(2)
	want(t, "runs of the far worker", far.runs(), 2)
	d.pushJobs(1)
	want(t, "runs of the near worker", near.runs(), 2)

	far.claim()
	near.claim()
	near.claim()
	d.pushJobs(1)
	want(t, "runs of the far worker, just after the near one has caught up", far.runs(), 3)

	far.claim()
	d.pass(3 * time.Second)
	d.pushJobs(1)
	want(t, "runs of the near worker, in the end", near.runs(), 3)
}

func TestABusyNearWorkerTakesTurnsWithFarOnes(t *testing.T) {
	d := newDeskIn(t, "a")
	far, near := d.claimant("b", 1), d.claimant("a", 2)
	near.busy = true
	near.claim() // which also speaks for the claims that it has parked before
	d.pushJobs(3)
	want(t, "runs of the far worker", far.runs(), 1)
	far.claim()
	near.claim()
	near.claim()
	d.pushJobs(2)
	want(t, "runs of the busy worker", near.runs(), 3)

	far.claim()
	near.busy = false
	for range 5 {
		near.claim()
		d.pushJobs(1)
	}
	want(t, "runs of the near worker, once it has room", near.runs(), 8)
}

func popFrom(zone string) *api.Command {
	cmd := pop(api.MaxWait)
	cmd.Zone = zone
	return cmd
}

func TestANearPopIsFedFirst(t *testing.T) {
	d := newDeskIn(t, "a")
	far, near := d.send(popFrom("b")), d.send(popFrom("a"))
	d.pushJobs(1)
	want(t, "jobs of the near pop", d.jobs(near), 1)
	d.pushJobs(1)
	want(t, "jobs of the far pop", d.jobs(far), 1)
}

func TestAJobThatIsGivenBackGoesToTheNewestPopEvenIfThatIsFar(t *testing.T) {
	d := newDeskIn(t, "a")
	first := popFrom("a")
	d.send(first)
	d.send(popFrom("a"))
	newest := d.send(popFrom("b"))
	d.pushJobs(1)
	d.send(abandoned(first))
	d.commit()
	want(t, "jobs of the newest", d.jobs(newest), 1)
}

// With enough far workers, one of them has always been passed over for long.
func TestFarWorkersGetNoTurnAtAWindowThatHasRoom(t *testing.T) {
	d := newWindowDesk(t)
	fleets := []*fleet{d.join(fleet{namespace: "test", workflow: "w", zone: "a", stepsPerRun: 1}, 0)}
	for range 3 {
		fleets = append(fleets, d.join(fleet{namespace: "test", workflow: "w", zone: "b", stepsPerRun: 1}, 0))
	}
	d.saturate()
	d.slowRounds(4, fleets...)
	const runs = 60
	for id, next, n := "", 0, 0; n < runs; n++ {
		id, next = nameIn(0, "test", "w", next)
		d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: "w"}}}))
		d.slowRounds(1, fleets...)
	}
	d.slowRounds(4, fleets...)
	want(t, "entries that held claims back", d.p.Work().ClaimsHeld, 0)
	want(t, "runs of the near worker", fleets[0].runs, runs)
}
