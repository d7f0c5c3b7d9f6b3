package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func (c *cluster) limitKey(key string, concurrency uint32) {
	c.do(&api.Limit{Scope: &api.LimitScope{Workflow: flow, Key: key}, Concurrency: concurrency, Rate: 1000})
	c.letHeldRunsTell()
}

func (c *cluster) letHeldRunsTell() {
	for range 8 {
		c.settle()
		c.pass(second)
	}
	c.settle()
}

func (c *cluster) beginWithKey(id, key string) *held {
	c.do(&api.Start{RunId: id, Workflow: flow, FairnessKey: key})
	c.letHeldRunsTell()
	return c.takeAt(id)
}

func childWithKey(id, key string) *api.Command {
	cmd := child(id)
	cmd.Step.Sent[0].GetStart().FairnessKey = key
	return cmd
}

func TestAParentMakesRoomWhenAConcurrencyIsAddedLater(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 0)
	h := c.beginWithKey(in(home, "parent"), "a")
	start := childWithKey(kid, "a")
	start.Step.Sent[0].GetStart().DelayMs = minute
	h.step("0", start)
	h.step("1", yielding(awaitChild(kid)))
	c.limitKey("a", 1)
	c.pass(minute)
	c.letHeldRunsTell()
	c.wantStatus(kid, ready)
}

func TestARunMakesRoomForAnExistingOneWithItsKey(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	c.do(&api.Start{RunId: kid, Workflow: flow, FairnessKey: "a"})
	h.step("0", adopt(kid))
	h.step("1", yielding(awaitChild(kid)))
	c.letHeldRunsTell()
	c.wantStatus(kid, ready)
}

func TestABusyParentMakesRoomBetweenItsCalls(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.startAndAwait(0, childWithKey(kid, "a"))
	c.letHeldRunsTell()
	want(t, "a call that was under way is recorded", h.step("0.1/0", call("poll", "")).Event != nil, true)
	want(t, "the next step takes the run away", h.step("0.1/1", signalOr("tick", 200)).Yielded, true)
	c.letHeldRunsTell()
	c.wantStatus(h.id(), waiting)
	c.takeAt(kid).finish("")
	c.letHeldRunsTell()
	c.wantStatus(h.id(), ready)
}

func TestTwoLimitsDoNotJamEachOther(t *testing.T) {
	c, ofA, ofB := newCluster(t), in(site, "of-a"), in(third, "of-b")
	c.limitKey("a", 1)
	c.limitKey("b", 1)
	a, b := c.beginWithKey(in(home, "a"), "a"), c.beginWithKey(in(home, "b"), "b")
	a.step("0", childWithKey(ofA, "b"))
	a.step("1", yielding(awaitChild(ofA)))
	b.step("0", childWithKey(ofB, "a"))
	c.letHeldRunsTell()
	c.wantStatus(ofA, waiting) // There is no circle yet, so both parents keep their room.
	c.wantStatus(ofB, waiting)
	b.step("1", yielding(awaitChild(ofB)))
	c.letHeldRunsTell()
	want(t, "a child has room", c.describe(ofA).Status == ready || c.describe(ofB).Status == ready, true)
}

func TestInFormat12AChildThatOnlyWaitsHandsTheRoomBackToItsBusyParent(t *testing.T) {
	c, kid, other := newCluster(t), in(site, "kid"), in(third, "other")
	c.at.Format = 12
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.startAndAwait(0, childWithKey(kid, "a"))
	c.letHeldRunsTell()
	c.do(&api.Start{RunId: other, Workflow: flow, FairnessKey: "a"})
	wantRoomFor := func(id string) {
		t.Helper()
		c.letHeldRunsTell()
		for _, run := range []string{h.id(), kid, other} {
			want(t, run+" is ready", c.describe(run).Status == ready, run == id)
		}
	}
	want(t, "the parent is taken away", h.step("0.1/0", signalOr("tick", 200)).Yielded, true)
	wantRoomFor(kid)
	busy := c.takeAt(kid)
	wantRoomFor("")
	busy.step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	wantRoomFor(h.id())

	h = c.takeAt(h.id())
	c.letHeldRunsTell()
	want(t, "it is taken away for a child that only waits", h.step("0.1/0", signalOr("tick", 200)).Yielded, false)
	c.signal(kid, "stop", "")
	wantRoomFor("")
	want(t, "it is taken away for one that can go on", h.step("0.1/1", signalOr("tick", 200)).Yielded, true)
	wantRoomFor(kid)
}

func TestARunThatWasHeldBeforeTheRaiseTellsItsFollower(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	newest := c.at.Format
	c.at.Format = 9
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	c.do(&api.Start{RunId: kid, Workflow: flow, FairnessKey: "a"})
	h.step("0", adopt(kid))
	h.step("1", yielding(awaitChild(kid)))
	c.letHeldRunsTell()
	c.at.Format = newest
	c.letHeldRunsTell()
	c.wantStatus(kid, ready)
}

func TestALimitStillCountsItsRunsAfterARecovery(t *testing.T) {
	for recovered := range partitionCount {
		c, next := newCluster(t), in(site, "next")
		c.limitKey("a", 1)
		h := c.beginWithKey(in(home, "first"), "a")
		h.step("0", yielding(sleep(60*minute)))
		c.do(&api.Start{RunId: next, Workflow: flow, FairnessKey: "a"})
		c.settle()
		c.survivor(recovered)()
		c.letHeldRunsTell()
		c.pass(minute)
		c.letHeldRunsTell()
		c.wantStatus(next, waiting)
		c.control(h.id(), terminate)
		c.settle()
		c.wantStatus(next, ready)
	}
}

func TestALimitStillCountsItsPoppedJobsAfterARecovery(t *testing.T) {
	for recovered := range partitionCount {
		c := newCluster(t)
		c.do(&api.Limit{Scope: &api.LimitScope{Queue: "mail"}, Concurrency: 1})
		pop := func() []*api.Job {
			c.letHeldRunsTell()
			return c.do(&api.Pop{Queue: "mail", Route: routes[site], LeaseMs: 30 * minute}).GetPop().Jobs
		}
		c.letHeldRunsTell()
		for range 2 {
			c.do(&api.Push{Queue: "mail", Route: routes[site]})
		}
		first := pop()[0]
		c.survivor(recovered)()
		c.letHeldRunsTell()
		c.pass(minute)
		want(t, "jobs beside the one that is leased", len(pop()), 0)
		c.do(&api.Ack{Lease: first.Lease})
		want(t, "jobs after it", len(pop()), 1)
	}
}

// The jobs' partition is slow to come to its leased job, as behind a backlog, while time passes at the gate.
func TestALimitKeepsItsRoomUntilEveryPartitionHasReported(t *testing.T) {
	c, queue := newCluster(t), routes[home]
	c.do(&api.Limit{Scope: &api.LimitScope{Queue: queue}, Concurrency: 1})
	pop := func(p int) []*api.Job {
		c.settle()
		return c.do(&api.Pop{Queue: queue, Route: routes[p], LeaseMs: 30 * minute}).GetPop().Jobs
	}
	c.settle()
	for range 40 * state.StepRows {
		c.do(&api.Push{Queue: "backlog", Route: routes[site]})
	}
	c.do(&api.Push{Queue: queue, Route: routes[site]})
	first := pop(site)[0]
	c.do(&api.Push{Queue: queue, Route: routes[third]})
	c.survivor(third)()
	for range 50 {
		c.pass(second)
		want(t, "jobs beside the one that is leased", len(pop(third)), 0)
	}
	c.do(&api.Ack{Lease: first.Lease})
	want(t, "jobs after it", len(pop(third)), 1)
}

func TestALimitCountsAJobThatBecomesARunDuringTheWalk(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Limit{Scope: &api.LimitScope{Queue: jobs}, Concurrency: 1})
	c.settle()
	for range 40 * state.StepRows {
		c.do(&api.Push{Queue: "backlog", Route: routes[site]})
	}
	first := in(site, "first")
	c.do(&api.Push{Queue: jobs, RunId: first})
	c.settle()
	c.survivor(third)()
	for range 5 {
		c.pass(second)
	}
	c.takeAt(first).step("0", yielding(sleep(60*minute)))
	c.do(&api.Push{Queue: jobs, Route: routes[third]})
	for range 100 {
		c.pass(second)
		c.settle()
		want(t, "jobs beside the run", len(c.do(&api.Pop{Queue: jobs, Route: routes[third]}).GetPop().Jobs), 0)
	}
}

// The recovery loses the return of a permit, and the queue's jobs must be popped to free the disks.
func TestALimitOpensAfterARecoveryOnTheFullestDisks(t *testing.T) {
	c, queue := newCluster(t), routes[home]
	c.do(&api.Limit{Scope: &api.LimitScope{Queue: queue}, Concurrency: 1})
	pop := func() []*api.Job {
		c.settle()
		return c.do(&api.Pop{Queue: queue, Route: routes[site], LeaseMs: 30 * minute}).GetPop().Jobs
	}
	c.settle()
	c.do(&api.Push{Queue: queue, Route: routes[site]})
	first, recoverHome := pop()[0], c.survivor(home)
	c.do(&api.Ack{Lease: first.Lease})
	c.settle()
	c.shortage = api.TotalShortage
	recoverHome()
	c.do(&api.Push{Queue: queue, Route: routes[site]})
	for range 120 {
		c.advance(second)
		for p := range c.partitions {
			c.apply(p, new(viewpb.Entry))
		}
		if len(pop()) > 0 {
			return
		}
	}
	t.Error("the limit is still shut after two minutes")
}

// lendRoom has a busy parent make room for its child, and want it back.
func lendRoom(t *testing.T) (c *cluster, parent, kid *held) {
	c = newCluster(t)
	parent, kid = c.lendRoom()
	return c, parent, kid
}

func (c *cluster) lendRoom() (parent, kid *held) {
	c.limitKey("a", 1)
	parent = c.beginWithKey(in(home, "parent"), "a")
	parent.startAndAwait(0, childWithKey(in(site, "kid"), "a"))
	c.letHeldRunsTell()
	parent.step("0.1/0", signalOr("tick", 200))
	c.letHeldRunsTell()
	return parent, c.takeAt(in(site, "kid"))
}

func TestABusyParentDoesNoWorkWhileItsChildWaitsForAnothersSignal(t *testing.T) {
	for _, waits := range []*api.Command{signalOr("webhook", minute), yielding(signalOr("webhook", minute))} {
		c, parent, kid := lendRoom(t)
		c.do(&api.Start{RunId: in(third, "other"), Workflow: flow, FairnessKey: "a"})
		kid.step("0", waits)
		c.letHeldRunsTell()
		works := c.describe(parent.id()).Status == ready && c.takeAt(parent.id()).step("0.1/0", opening("write")).RetryNow
		want(t, "the parent works in the middle of its child", works, false)

		if c.signal(kid.id(), "webhook", ""); waits.Step.Yield {
			kid = c.takeAt(kid.id())
		}
		kid.finish("")
		c.letHeldRunsTell()
		c.wantStatus(in(third, "other"), waiting)
		want(t, "it works after its child", c.takeAt(parent.id()).step("0.1/0", opening("write")).RetryNow, true)
	}
}

func TestABusyParentSignalsTheChildThatHasItsRoom(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent := c.beginWithKey(in(home, "parent"), "a")
	parent.step("0", childWithKey(kid, "a"))
	poll := func() *api.Command { return wait("poll", &api.Wait{ChildRunId: kid, ForMs: new(3 * second)}) }
	parent.step("1", poll())
	c.letHeldRunsTell()
	want(t, "the parent is taken away", parent.step("2", poll()).Yielded, true)
	c.letHeldRunsTell()
	c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	c.letHeldRunsTell()
	parent = c.takeAt(parent.id())
	want(t, "it polls without room", parent.step("2", poll()).Yielded, false)
	c.letHeldRunsTell()
	parent.step("3", sending(commit("tell"), &api.Signal{RunId: kid, Name: "stop"}))
	c.settle()
	c.wantStatus(kid, ready)
}

func TestAChildThatHandedTheRoomBackInFormat12GetsItAgain(t *testing.T) {
	c := newCluster(t)
	newest := c.at.Format
	c.at.Format = 12
	parent, kid := c.lendRoom()
	kid.step("0", signalOr("stop", minute))
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), ready)
	c.wantStatus(kid.id(), waiting)

	c.at.Format = newest
	parent = c.takeAt(parent.id())
	c.signal(kid.id(), "stop", "")
	c.letHeldRunsTell()
	c.wantStatus(kid.id(), waiting)
	want(t, "the parent is taken away", parent.step("0.1/0", signalOr("tick", 200)).Yielded, true)
	c.letHeldRunsTell()
	c.wantStatus(kid.id(), ready)
}

func TestAChildThatWillGoOnByItselfKeepsTheRoom(t *testing.T) {
	for _, cmd := range []*api.Command{sleep(minute), retry("write", minute)} {
		c, parent, kid := lendRoom(t)
		kid.step("0", yielding(cmd))
		c.letHeldRunsTell()
		c.wantStatus(parent.id(), waiting)
	}
}

func TestABusyParentsRoomGoesToTheChildThatItWaitsForAndThenBack(t *testing.T) {
	c, listener, kid := newCluster(t), in(third, "listener"), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.step("0.1/0", childWithKey(listener, "a"))
	c.settle()
	h.startAndAwait(0, childWithKey(kid, "a"))
	c.letHeldRunsTell()
	h.step("0.1/1", signalOr("tick", 200))
	c.letHeldRunsTell()
	c.takeAt(kid).finish("")
	c.settle()
	c.wantStatus(h.id(), ready)
}

func TestAParentMakesRoomForAGrandchildThatIsOnlyPolled(t *testing.T) {
	c, leaf := newCluster(t), in(third, "leaf")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	middle := c.startAndTake(h, "0", in(site, "middle"))
	h.step("1", yielding(awaitChild(middle.id())))
	middle.step("0", childWithKey(leaf, "a"))
	middle.step("1", wait("poll", &api.Wait{ChildRunId: leaf, ForMs: new(int64)}))
	c.letHeldRunsTell()
	c.wantStatus(leaf, ready)
}

func TestALimitStillCountsItsRunsAfterAVouchHasLostMessages(t *testing.T) {
	for vouched := range partitionCount {
		for holder := range partitionCount {
			c, next := newCluster(t), in(site, "next")
			c.limitKey("a", 1)
			h := c.beginWithKey(in(holder, "first"), "a")
			h.step("0", yielding(sleep(60*minute)))
			oldDisk := c.copyOf(vouched)
			for p := range partitionCount {
				c.do(&api.Start{RunId: in(p, "gone"), Workflow: flow, FairnessKey: "a"})
				c.control(in(p, "gone"), terminate)
			}
			c.settle()
			part := c.partitions[vouched]
			part.store, part.machine, part.skippedTerms = oldDisk, view.New(oldDisk), 1<<format.EraBits
			for hop := range 4 * partitionCount * partitionCount { // Messages are slow, so each recheck is over before the next comes.
				for range 10 {
					c.pass(1)
				}
				c.carry(hop%partitionCount, hop/partitionCount%partitionCount)
			}
			c.do(&api.Start{RunId: next, Workflow: flow, FairnessKey: "a"})
			c.letHeldRunsTell()
			c.pass(minute)
			c.letHeldRunsTell()
			c.wantStatus(next, waiting)
			c.control(h.id(), terminate)
			c.settle()
			c.wantStatus(next, ready)
		}
	}
}
