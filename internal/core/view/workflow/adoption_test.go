package workflow_test

import (
	"strconv"
	"testing"

	"keelson.dev/keelson/api"
)

func TestTheRaisePutsOlderChildrenInTheirParentsScopes(t *testing.T) {
	c, kid, orphan := newCluster(t), in(site, "payment"), in(third, "orphan")
	newest := c.at.Format
	c.at.Format = 9
	var parent *held
	c.beforeTheRaise(func() {
		w := c.worker(home, longLease)
		parent = w.begin("b1")
		parent.step("0", child(kid))
		gone := w.begin("b2")
		gone.step("0", child(orphan))
		gone.fail()
		c.settle()
	})
	c.at.Format = newest
	c.letHeldRunsTell()
	c.control(parent.id(), cancel)
	want(t, "the refund is put off", parent.step("1", refund()).Yielded, true)
	c.wantFate(kid, "cancel")
	c.wantStatus(orphan, ready)
}

func TestAForkIsPausedAfterALostRaceThatItsParentsHistoryNoLongerShows(t *testing.T) {
	for _, tc := range []struct{ lost, replaced bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		c, _, h := anotherStory(t)
		kid, fork := c.startAndTake(h, "0.0/0", in(site, "payment")), in(site, "fork")
		kid.fail()
		c.settle()
		for _, at := range map[bool][]string{true: {"0.1/0", "0.0/1"}, false: {"0.0/1", "0.1/0"}}[tc.lost] {
			h.step(at, win())
		}
		if h.step("0", join()); tc.replaced {
			h.finish("")
			c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: replace})
		} else {
			h.continueAsNew("next")
		}
		c.do(&api.Fork{RunId: kid.id(), NewRunId: fork})
		c.settle()
		want(t, "the fork is paused", c.describe(fork).Status == paused, tc.lost)
	}
}

func TestAForkKeepsItsJobsRoom(t *testing.T) {
	c, fork := newCluster(t), in(home, "fork")
	c.do(&api.Limit{Scope: &api.LimitScope{Queue: jobs}, Concurrency: 1})
	c.do(&api.Push{Queue: jobs, RunId: in(home, "first")})
	c.do(&api.Push{Queue: jobs, RunId: in(home, "second")})
	c.letHeldRunsTell()
	w := c.worker(home, longLease)
	h := w.take()
	h.step("0", call("reserve", ""))
	c.control(h.id(), pause)
	c.do(&api.Fork{RunId: h.id(), NewRunId: fork, FromStep: 1})
	c.settle()
	w.take().finish("")
	c.settle()
	w.take()
}

func TestAForkIsPausedIfItsParentsHeirIsGone(t *testing.T) {
	c, w, h := story(t)
	kid, heir := c.startAndTake(h, "0", in(site, "payment")), in(home, "heir")
	c.control(h.id(), pause)
	c.do(&api.Fork{RunId: h.id(), NewRunId: heir, FromStep: 1})
	w.take().fail()
	c.settle()
	kid.fail()
	c.do(&api.Start{RunId: heir, Workflow: flow, IfEnded: replace})
	c.do(&api.Fork{RunId: kid.id(), NewRunId: in(site, "fork")})
	c.settle()
	c.wantStatus(in(site, "fork"), paused)
}

func TestAForkIsPausedIfItsParentHasOnlyCommittedCompensations(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0", in(site, "payment"))
	kid.fail()
	c.settle()
	h.step("1", compensating(commit("refund", add(in(home, "refunds")))))
	c.do(&api.Fork{RunId: kid.id(), NewRunId: in(site, "fork")})
	c.settle()
	c.wantStatus(in(site, "fork"), paused)
}

func TestASignalThatALoserReadBeforeTheRaiseKeepsItsKey(t *testing.T) {
	c := newCluster(t)
	newest := c.at.Format
	c.at.Format = 9
	h := c.worker(home, longLease).begin("cart")
	c.pay(h.id(), "k")
	h.step("0.0/0", signalOr("pay", minute))
	h.step("0.0/1", signalOr("pay", minute))
	c.at.Format = newest
	c.pass(second)
	h.step("0.1/0", win())
	h.step("0.0/2", win())
	h.step("0", join())
	want(t, "letters", c.letters(), "")
	want(t, "a repeat is accepted", c.pay(h.id(), "k"), false)
}

func TestTheRaiseReachesTheChildOfAMiddleGeneration(t *testing.T) {
	c, kid := newCluster(t), in(site, "payment")
	newest := c.at.Format
	c.at.Format = 9
	c.beforeTheRaise(func() {
		w := c.worker(home, longLease)
		w.begin("parent").continueAsNew("")
		middle := w.take()
		middle.step("0", child(kid))
		middle.continueAsNew("")
		w.take().continueAsNew("")
		c.settle()
	})
	c.at.Format = newest
	c.letHeldRunsTell()
	c.control(in(home, "parent"), cancel)
	c.wantFate(kid, "cancel")
}

// cancelOlderFork forks a parent at format 5, has more happen, raises the format, and expects the fork's cancel to reach the child.
func cancelOlderFork(t *testing.T, then func(*cluster, *worker)) {
	c, kid, fork := newCluster(t), in(site, "payment"), in(home, "fork")
	newest := c.at.Format
	c.at.Format = 9
	c.beforeTheRaise(func() {
		w := c.worker(home, longLease)
		parent := w.begin("parent")
		parent.step("0", child(kid))
		parent.step("1", yielding(wait("go", &api.Wait{Signal: "go"})))
		c.settle()
		c.control(parent.id(), pause)
		c.do(&api.Fork{RunId: parent.id(), NewRunId: fork, FromStep: 1})
		c.settle()
		then(c, w)
		c.settle()
	})
	c.at.Format = newest
	c.letHeldRunsTell()
	c.control(fork, cancel)
	c.wantFate(kid, "cancel")
	want(t, "the refund is put off", c.takeAt(fork).step(strconv.Itoa(int(c.describe(fork).Steps)), refund()).Yielded, true)
}

func TestTheRaiseReachesTheChildOfAForkWhoseSourceIsGone(t *testing.T) {
	cancelOlderFork(t, func(c *cluster, _ *worker) {
		c.do(&api.Start{RunId: in(home, "parent"), Workflow: "other", IfEnded: replace})
	})
	cancelOlderFork(t, func(c *cluster, _ *worker) { c.pass(48 * 60 * minute) })
}

func TestTheNextRunOfAParentsIDDoesNotAdoptTheForkOfAChildThatItOnlyUses(t *testing.T) {
	c, _, parent := story(t)
	id := in(site, "kid")
	kid := c.startAndTake(parent, "0", id)
	parent.fail()
	c.do(&api.Start{RunId: parent.id(), Workflow: flow, IfEnded: replace})
	c.worker(home, longLease).take().step("0", sharedChild(id))
	c.settle()
	c.control(kid.id(), terminate)
	c.do(&api.Fork{RunId: id, NewRunId: id + "f"})
	c.settle()
	c.wantStatus(id+"f", api.RunStatus_RUN_STATUS_PAUSED)
}
