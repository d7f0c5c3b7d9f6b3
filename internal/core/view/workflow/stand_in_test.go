package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

// forkChild has a child make a call, and forks it after that.
func (c *cluster) forkChild(kid *held) *held {
	c.t.Helper()
	kid.step("0", call("reserve", ""))
	defer c.outlastStrayCalls() // Its worker still holds it.
	return c.worker(owner(api.NameSlot(namespace, kid.id())), longLease).forkOf(kid, 1)
}

// afterAFork is what may happen before the parent next needs its child. Each gives the run that then stands in for the child.
var afterAFork = map[string]func(c *cluster, source string, fork *held) *held{
	"at once":                func(_ *cluster, _ string, fork *held) *held { return fork },
	"after a fork of it":     func(c *cluster, _ string, fork *held) *held { return c.forkChild(fork) },
	"after its continuation": func(c *cluster, _ string, fork *held) *held { fork.continueAsNew(""); return c.takeAt(fork.id()) },
	"after the source's retention": func(c *cluster, _ string, fork *held) *held {
		c.control(fork.id(), pause)
		c.pass(retention + 1)
		c.control(fork.id(), resume)
		return c.takeAt(fork.id())
	},
	"after the source's replacement and retention": func(c *cluster, source string, fork *held) *held {
		start := &api.Start{RunId: source, Workflow: "other", IfEnded: replace}
		if c.at.Format >= 14 {
			c.refused(c.tryEffect(start), api.Code_CODE_ALREADY_EXISTS)
		} else {
			c.do(start)
			c.control(source, terminate)
		}
		c.at.Format = format.Newest
		c.pass(retention + 1)
		return c.takeAt(fork.id())
	},
}

// forkedFamilies tells a story of each parent that waits for a child which was forked.
func forkedFamilies(t *testing.T, tell func(c *cluster, parent, source string, fork *held)) {
	forkedFamiliesIn(t, 13, tell) // There the source can be replaced, which outlasts the raise.
	forkedFamiliesIn(t, format.Newest, tell)
}

func forkedFamiliesIn(t *testing.T, f uint32, tell func(c *cluster, parent, source string, fork *held)) {
	for name, after := range afterAFork {
		t.Run(fmt.Sprint(name, " in format ", f), func(t *testing.T) {
			t.Parallel()
			family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
				c.at.Format = f
				kid := c.startAndTake(parent, "0", id)
				parent.step("1", yielding(awaitChild(id)))
				fork := after(c, id, c.forkChild(kid))
				c.settle()
				c.wantHistory(parent.id(), "0:child")
				tell(c, parent.id(), id, fork)
			})
		})
	}
}

func TestAParentGetsTheResultOfItsChildsFork(t *testing.T) {
	forkedFamilies(t, func(c *cluster, parent, _ string, fork *held) {
		want(c.t, "the fork's parent", c.describe(fork.id()).ParentRunId, parent)
		fork.finish("paid")
		c.wantAwaitedChildren(parent)
		c.wantHistory(parent, "0:child 1:await=paid")
		c.takeAt(parent).finish("")
		c.pass(retention + 1)
		c.settle()
		c.wantNoRows()
	})
}

func TestACanceledParentWaitsForItsChildsFork(t *testing.T) {
	forkedFamilies(t, func(c *cluster, parent, source string, fork *held) {
		c.control(parent, cancel)
		c.takeAt(parent).step("2", refund())
		c.wantFate(fork.id(), "cancel")
		c.wantAwaitedChildren(parent, source)
		fork.fail()
		c.wantAwaitedChildren(parent)
	})
}

func TestATerminateReachesAChildsFork(t *testing.T) {
	forkedFamilies(t, func(c *cluster, parent, _ string, fork *held) {
		c.control(parent, terminate)
		c.wantFate(fork.id(), "terminate")
	})
}

func TestAParentsForkGetsTheResultOfItsChildsFork(t *testing.T) {
	forkedFamilies(t, func(c *cluster, parent, source string, fork *held) {
		c.control(parent, pause)
		c.do(&api.Fork{RunId: parent, NewRunId: parent + "f", FromStep: 1})
		c.takeAt(parent+"f").step("1", awaitChild(source))
		c.settle()
		fork.finish("paid")
		c.settle()
		c.wantHistory(parent+"f", "0:child 1:await=paid")
	})
}

func TestTheForkOfACanceledChildIsCanceled(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		parent.step("1", refund())
		c.settle()
		c.wantFate(c.forkChild(kid).id(), "cancel")
		c.wantAwaitedChildren(parent.id(), id)
	})
}

func TestACancelSparesTheForkOfADetachedChild(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		parent.step("0", detached(child(id)))
		parent.step("1", awaitChild(id))
		c.settle()
		fork := c.forkChild(c.takeAt(id))
		c.control(parent.id(), cancel)
		c.wantFate(fork.id(), "nothing")
	})
}

func TestACancelReachesTheForkOfAnAwaitedChildFromFormat5(t *testing.T) {
	c, id := newCluster(t), in(site, "child")
	var parent, kid *held
	c.beforeTheRaise(func() {
		parent = c.worker(home, longLease).begin("b1")
		kid = c.startAndTake(parent, "0", id)
		parent.step("1", awaitChild(id))
	})
	fork := c.forkChild(kid)
	c.control(parent.id(), cancel)
	c.wantFate(fork.id(), "cancel")
}

func TestARecoveredParentFindsItsChildsFork(t *testing.T) {
	id := in(site, "child")
	t.Run("its start is lost", func(t *testing.T) {
		c, w, parent := story(t)
		c.ok(parent.handBack())
		recoverHome := c.survivor(home)
		fork := c.forkChild(c.startAndTake(w.take(), "0", id))
		recoverHome()
		parent = c.takeAt(parent.id())
		parent.step("0", child(id))
		parent.step("1", refund())
		c.wantAwaitedChildren(parent.id(), id)
		c.wantFate(fork.id(), "cancel")
	})
	t.Run("the end is lost", func(t *testing.T) {
		c, _, parent := story(t)
		fork := c.forkChild(c.startAndTake(parent, "0", id))
		parent.step("1", yielding(awaitChild(id)))
		recoverHome := c.survivor(home)
		fork.finish("paid")
		c.settle()
		recoverHome()
		c.settle()
		c.wantHistory(parent.id(), "0:child 1:await=paid")
	})
}

func TestAChildsForkCannotWaitForItsParent(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		fork := c.forkChild(c.startAndTake(parent, "0", id))
		fork.step("1", sharedChild(parent.id()))
		fork.step("2", awaitChild(parent.id()))
		c.settle()
		c.wantHistory(fork.id(), "0:reserve 1:child 2:await!refused")
	})
}

func TestAStandInThatHasContinuedGetsItsOwnSignalToItsSource(t *testing.T) {
	c, _, parent := story(t)
	kid := c.startAndTake(parent, "0", in(site, "kid"))
	fork := c.forkChild(kid)
	fork.continueAsNew("")
	fork = c.takeAt(fork.id())
	fork.step("0", commit("tell", &api.Signal{RunId: kid.id(), Name: "go", Payload: []byte("sent")}))
	want(t, "the signal", string(fork.step("1", wait("go", &api.Wait{Signal: "go"})).Event.GetResult()), "sent")
}
