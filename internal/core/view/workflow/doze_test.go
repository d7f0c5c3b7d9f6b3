package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

const roused = 2500

// selfDozing opens such a lease in an old term, whose leader gives no grace.
func selfDozing(t *testing.T) (*cluster, *worker, *api.RenewResult) {
	c := newCluster(t)
	c.pass(0)
	c.pass(2 * shortLease)
	w := c.worker(home, shortLease)
	renew := &api.Renew{Lease: w.lease, LeaseMs: shortLease, DozeMs: doze, RouseMs: roused}
	return c, w, c.ok(c.try(w.command(renew))).Results[0].GetRenew()
}

func TestTheClaimThatRousesALeaseTellsItsExactEnd(t *testing.T) {
	c, w, granted := selfDozing(t)
	other := c.worker(home, longLease)
	id := other.begin("b1").id()
	other.giveUp()
	c.pass(10_000)
	renewal := c.ok(c.try(w.claimCommand(1))).Results[0].GetClaim().Renewal
	want(t, "slot_end", renewal.GetSlotEnd(), granted.SlotEnd)
	want(t, "the gain", renewal.EndsMs-granted.EndsMs, 10_000+roused-shortLease)
	c.pass(roused)
	c.wantStatus(id, running)
	c.pass(1)
	c.wantStatus(id, ready)
}

func TestALeaseDozesAgainOnlyAfterItsLastRun(t *testing.T) {
	for _, runs := range []int{1, 3, 12} { // The last are too many to be counted.
		for _, keepsOne := range []bool{false, true} {
			t.Run(fmt.Sprint(runs, keepsOne), func(t *testing.T) {
				c, w, _ := selfDozing(t)
				c.pass(10_000)
				all := []*held{w.begin("first")}
				c.pass(roused - 100) // A dead worker's further claims must not keep the first run with it.
				for i := 1; i < runs; i++ {
					all = append(all, w.begin(fmt.Sprint("b", i)))
				}
				for _, run := range all[1:] {
					run.finish("")
				}
				if keepsOne {
					c.pass(101)
					c.wantStatus(all[0].id(), ready)
					return
				}
				all[0].finish("")
				c.pass(101)
				c.pass(doze - 1)
				want(t, "alive at the end of its doze", w.lives(), true)
				c.pass(1)
				want(t, "alive after it", w.lives(), false)
			})
		}
	}
}

func TestALeaseThatWasBusyIsRousedBeforeItHasBegunToDoze(t *testing.T) {
	c, w, _ := selfDozing(t)
	var all []*held
	for i := range 12 {
		all = append(all, w.begin(fmt.Sprint("b", i)))
	}
	for _, run := range all {
		run.finish("")
	}
	c.pass(shortLease - 1)
	id := w.begin("late").id()
	c.pass(roused)
	c.wantStatus(id, running)
	c.pass(1)
	c.wantStatus(id, ready)
}
