package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAParentThatHasFailedAndCanceledItsChildGoesForwardNoMore(t *testing.T) {
	for name, forward := range map[string]func(*held){
		"a step":          func(h *held) { h.step("1", child(in(third, "shipment"))) },
		"a result":        func(h *held) { h.finish("shipped") },
		"continue as new": func(h *held) { h.continueAsNew("next") },
	} {
		t.Run(name, func(t *testing.T) {
			family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
				kid := c.startAndTake(parent, "0", id)
				parent.step("1", refund())
				c.settle()
				kid.fail()
				c.wantAwaitedChildren(parent.id())

				forward(c.takeAt(parent.id()))
				info := c.describe(parent.id())
				want(t, "the trouble", info.Failure.GetKind(), api.Failure_KIND_MISMATCH)
				want(t, "the steps", info.Steps, 1)

				c.pass(minute)
				again := c.takeAt(parent.id())
				want(t, "the compensation", show(again.step("1", refund()).Event), "1:refund")
				again.fail()
				want(t, "the status", c.describe(parent.id()).Status, api.RunStatus_RUN_STATUS_FAILED)
			})
		})
	}
}

// failUnderVersion0 has a run fail and cancel its child. Its first compensation is then refused in another partition, unheard.
func failUnderVersion0(t *testing.T) (c *cluster, id string) {
	c = newCluster(t)
	old := c.modernWorker(home, longLease)
	h := old.begin("order")
	kid := c.startAndTake(h, "0", in(third, "reminder"))
	h.step("1", refund())
	kid.fail()
	c.settle()
	h = old.take()
	release := compensating(commit("release", add(in(site, "seats"))))
	release.Conditions = swap(in(site, "seats"), "1", "").Conditions
	c.do(&api.Yield{Hold: h.Hold, Settled: true, Reason: &api.Yield_Waiting{Waiting: h.step("1", release).News}})
	c.settle()
	c.pass(minute)
	c.settle()
	return c, h.id()
}

func TestARunKeepsThePathOnWhichItFailedUntilItHasCompensated(t *testing.T) {
	c, id := failUnderVersion0(t)
	newer := c.deployed(1, 0)
	h := newer.take()
	want(t, "the version at the failure", h.Version, 0)
	want(t, "the compensation's stamp", h.step("1", refund()).Event.Version, 0)
	h.handBackSettled()
	h = newer.take()
	want(t, "the version of later compensations", h.Version, 1)
	h.fail()
	c.wantStatus(id, failed)
}

func TestAStepPastAFailureDoesNotShutOutTheOlderCode(t *testing.T) {
	c := newCluster(t)
	newer := c.deployed(1, 0)
	h := newer.begin("order")
	kid := c.startAndTake(h, "0", in(third, "reminder"))
	h.step("1", refund())
	kid.fail()
	c.settle()
	want(t, "the run is blocked", newer.take().step("1", needing(1, opening("notify"))).Yielded, true)
	want(t, "the older code compensates", show(c.deployed(0, 0).take().step("1", refund()).Event), "1:refund")
}
