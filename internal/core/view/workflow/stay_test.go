package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func staying(cmd *api.Command) *api.Command {
	cmd.Step.Stay = true
	return cmd
}

func TestARunThatStaysInItsWorkerWaitsLikeOneThatWasYielded(t *testing.T) {
	for name, endLease := range map[string]func(*worker){
		"it expires":     func(w *worker) { w.c.pass(2 * shortLease) },
		"it is given up": (*worker).giveUp,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w, other := c.worker(home, shortLease), c.worker(home, longLease)
			h := w.begin("r")
			want(t, "yielded", h.step("0", staying(signalOr("go", minute))).Yielded, false)
			c.wantStatus(h.id(), waiting)
			endLease(w)
			c.wantStatus(h.id(), waiting)
			other.findsNothing()
			c.signal(h.id(), "go", "now")
			next := other.take()
			want(t, "probation", next.Probation, nil)
			want(t, "settled", next.Settled, true)
		})
	}
}

func TestAStayEndsWithItsWait(t *testing.T) {
	c := newCluster(t)
	h := c.worker(home, shortLease).begin("r")
	h.step("0", staying(signalOr("go", minute)))
	c.signal(h.id(), "go", "now")
	c.wantStatus(h.id(), running)
	want(t, "the payload", string(c.ok(h.await("0")).GetStep().Event.Result), "now")
	c.pass(2 * shortLease)
	next := c.worker(home, longLease).take()
	want(t, "on probation", next.Probation != nil, true)
	want(t, "settled", next.Settled, false)
}

func TestAParentStaysWhileItsChildNeedsNoRoomOfItsOwn(t *testing.T) {
	for _, limited := range []bool{false, true} {
		c, kid := newCluster(t), in(site, "kid")
		if limited {
			c.limitKey("a", 1)
		}
		h := c.beginWithKey(in(home, "parent"), "a")
		h.step("0", childWithKey(kid, "b"))
		want(t, "yielded", h.step("1", staying(awaitChild(kid))).Yielded, false)
		c.letHeldRunsTell()
		c.wantStatus(h.id(), waiting)
		c.takeAt(kid).finish("done")
		c.settle()
		want(t, "the child's result", string(c.ok(h.await("1")).GetStep().Event.Result), "done")
	}
}

func TestAParentDoesNotStayInTheRoomThatItsChildNeeds(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.step("0", childWithKey(kid, "a"))
	want(t, "yielded", h.step("1", staying(awaitChild(kid))).Yielded, true)
	c.settle()
	c.takeAt(kid).finish("")
	c.settle()
	c.wantStatus(h.id(), ready)
}

func TestAStayEndsWhenAGrandchildTurnsOutToNeedTheRoom(t *testing.T) {
	c, kid, grandchild := newCluster(t), in(site, "kid"), in(third, "grandchild")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.step("0", childWithKey(kid, "b"))
	want(t, "yielded", h.step("1", staying(awaitChild(kid))).Yielded, false)
	c.settle()
	k := c.takeAt(kid)
	k.step("0", childWithKey(grandchild, "a"))
	k.step("1", staying(awaitChild(grandchild)))
	c.letHeldRunsTell()
	c.wantStatus(grandchild, ready)
	c.wantStatus(h.id(), waiting)
	want(t, "what the parent's worker hears", h.await("1").Error.GetCode(), api.Code_CODE_LEASE_LOST)
}
