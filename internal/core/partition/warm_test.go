package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

const hearty = 1 << 20

// warmClaimant has two claims parked.
func (d *desk) warmClaimant(zone string, warmth, appetite uint32) *claimant {
	c := d.claimant(zone, 0)
	c.warmth, c.appetite = warmth, appetite
	c.claim()
	c.claim()
	return c
}

// trickle pushes jobs one at a time, some time apart. The workers follow each answer with a new claim at once.
func (d *desk) trickle(jobs int, gap time.Duration, workers ...*claimant) {
	for range jobs {
		d.pushJobs(1)
		for _, c := range workers {
			if len(c.claims)-c.runs() < 2 {
				c.claim()
			}
		}
		d.commit()
		d.pass(gap)
	}
}

func TestTheWarmestWorkerIsFedFirstAndOthersGetTheRestAtOnce(t *testing.T) {
	d := newDesk(t)
	cold, warm, warmest := d.claimant("", 2), d.warmClaimant("", 100, hearty), d.warmClaimant("", 200, hearty)
	d.trickle(10, 0, cold, warm, warmest)
	want(t, "runs of the warmest", warmest.runs(), 10)
	d.pushJobs(5)
	want(t, "runs of the warmest", warmest.runs(), 12)
	want(t, "runs of the next", warm.runs(), 2)
	want(t, "runs of the cold one", cold.runs(), 1)
}

func TestAWarmWorkerTakesTurnsBeyondItsAppetite(t *testing.T) {
	d := newDesk(t)
	next, warmest := d.warmClaimant("", 100, hearty), d.warmClaimant("", 200, 10)
	began := d.now
	d.trickle(40, 10*time.Millisecond, next, warmest)
	if got, rate := warmest.runs(), int((d.now-began).Seconds()*10); got < rate || got > rate+3 {
		t.Errorf("a worker with an appetite for %d runs was given %d", rate, got)
	}
	want(t, "runs in all", next.runs()+warmest.runs(), 40)
}

func TestANearWorkerGoesBeforeAWarmOne(t *testing.T) {
	d := newDeskIn(t, "a")
	far, near := d.warmClaimant("b", 100, hearty), d.claimant("a", 2)
	d.trickle(5, 0, far, near)
	want(t, "runs of the near worker", near.runs(), 5)
}

func TestAWarmWorkerThatIsLateTakesTurns(t *testing.T) {
	d := newDesk(t)
	cold, warm := d.claimant("", 2), d.warmClaimant("", 100, hearty)
	const jobs = 24
	for range jobs {
		d.trickle(1, 100*time.Millisecond, cold)
		if len(warm.claims)-warm.runs() < 2 { // It follows each answer with a claim only after that time.
			warm.claim()
		}
	}
	if got := warm.runs(); got < jobs/3 || got > 2*jobs/3 {
		t.Errorf("a warm worker that is always late got %d of %d runs, beside one that is cold", got, jobs)
	}
}

func TestAColdWorkerStillGetsRuns(t *testing.T) {
	d := newDesk(t)
	cold, warm := d.claimant("", 2), d.warmClaimant("", 100, hearty)
	d.trickle(100, 100*time.Millisecond, cold, warm)
	want(t, "runs of the cold worker in ten seconds", cold.runs(), 3)
}

func TestWhatAClaimSaysOfWarmthIsSoonOld(t *testing.T) {
	d := newDesk(t)
	d.warmClaimant("", 200, hearty)
	d.commit()
	d.pass(2 * time.Second)
	warm := d.warmClaimant("", 100, hearty)
	d.pushJobs(1)
	want(t, "runs of the worker that is warm now", warm.runs(), 1)
}

func TestACrowdThatIsIdleBesideAWarmWorkerHasAVisitorEachSecond(t *testing.T) {
	d, _ := withIdleCrew(t, crowd, 2)
	d.pass(time.Second)
	d.warmClaimant("", 100, hearty)
	d.commit()
	d.wantAdmitted("the next second's visitor", &api.Renew{Crew: 1, Visit: true})
}
