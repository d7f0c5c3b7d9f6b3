package workflow_test

import (
	"fmt"
	"runtime/debug"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

const stopWaiting = api.Control_ACTION_STOP_WAITING

func detached(cmd *api.Command) *api.Command {
	cmd.Step.Sent[0].GetStart().Detached = true
	return cmd
}

func (h *held) fail() {
	h.c.t.Helper()
	h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "boom"}}})
}

func refund() *api.Command { return compensating(commit("refund", add(in(home, "refunds")))) }

// wantFate says what has reached a run, once all messages have arrived.
func (c *cluster) wantFate(id, fate string) {
	c.t.Helper()
	c.settle()
	got := "nothing"
	if info := c.describe(id); info.Status == terminated {
		got = "terminate"
	} else if info.CancelRequested {
		got = "cancel"
	}
	want(c.t, "what has reached "+id, got, fate)
}

func (c *cluster) wantAwaitedChildren(id string, children ...string) {
	c.t.Helper()
	c.settle()
	info := c.describe(id)
	want(c.t, "the compensations of "+id+" wait", info.AwaitsChildren, len(children) > 0)
	want(c.t, "its unfinished children", fmt.Sprint(info.UnfinishedChildren, info.UnfinishedChildIds), fmt.Sprint(len(children), children))
}

var parentEndings = map[string]struct {
	end  func(*held)
	fate string
}{
	"cancel":       {func(h *held) { h.c.control(h.id(), cancel) }, "cancel"},
	"failure":      {(*held).fail, "cancel"},
	"compensation": {func(h *held) { h.step(fmt.Sprint(len(h.c.events(h.id()))), refund()) }, "cancel"},
	"terminate":    {func(h *held) { h.c.control(h.id(), terminate) }, "terminate"},
	"both":         {func(h *held) { h.c.control(h.id(), cancel); h.c.control(h.id(), terminate) }, "terminate"},
	"replacement":  {func(h *held) { h.c.do(replacing(h.id(), "next")) }, "terminate"},
	"completion":   {func(h *held) { h.finish("") }, "nothing"},
}

func TestAParentsEndReachesOnlyTheChildrenThatItHasCreatedAndKept(t *testing.T) {
	for name, test := range map[string]struct {
		start   func(c *cluster, w *worker, parent *held, id string) *held
		reached bool
	}{
		"a child":            {func(c *cluster, _ *worker, h *held, id string) *held { h.step("0", child(id)); c.settle(); return h }, true},
		"a start on its way": {func(_ *cluster, _ *worker, h *held, id string) *held { h.step("0", child(id)); return h }, true},
		"a child that has continued as new": {func(c *cluster, _ *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id).continueAsNew("")
			return h
		}, true},
		"a child that waits for its id": {func(c *cluster, _ *worker, h *held, id string) *held {
			c.do(startOf(id))
			c.takeAt(id).step("0", openAt(third))
			h.step("0", replacingChild(id))
			return h
		}, true},
		"an earlier generation's child": {func(c *cluster, w *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id)
			h.continueAsNew("")
			return w.take()
		}, true},
		"the child of a fork's source": {func(c *cluster, w *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id)
			return w.forkOf(w.forkOf(h, 1), 1)
		}, true},
		"a child whose start the fork has not copied": {func(c *cluster, w *worker, h *held, id string) *held {
			h.step("0", call("reserve", ""))
			c.startAndTake(h, "1", id)
			return w.forkOf(h, 1)
		}, true},
		"the child of a source that keeps its effects": {func(c *cluster, w *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id)
			return w.forkOf(h, 0)
		}, false},
		"a detached child": {func(_ *cluster, _ *worker, h *held, id string) *held { h.step("0", detached(child(id))); return h }, false},
		"an existing run": {func(c *cluster, _ *worker, h *held, id string) *held {
			c.do(startOf(id))
			h.step("0", sharedChild(id))
			return h
		}, false},
		"the run that has refused its id": {func(c *cluster, _ *worker, h *held, id string) *held {
			c.do(startOf(id))
			h.step("0", child(id))
			return h
		}, false},
		"the run that has replaced a child": {func(c *cluster, _ *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id)
			c.do(replacing(id, "other"))
			return h
		}, false},
		"the child of an earlier run with its id": {func(c *cluster, w *worker, h *held, id string) *held {
			c.startAndTake(h, "0", id)
			h.finish("")
			c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: replace})
			h = w.take()
			h.step("0", sharedChild(id))
			return h
		}, false},
	} {
		for how, ending := range parentEndings {
			t.Run(name+", "+how, func(t *testing.T) {
				family(t, func(c *cluster, w *worker, parent *held, _ *worker, id string) {
					ending.end(test.start(c, w, parent, id))
					c.settle()
					c.pass(2 * second) // A visit is over.
					c.wantFate(id, map[bool]string{true: ending.fate, false: "nothing"}[test.reached])
				})
			})
		}
	}
}

func (c *cluster) takeAt(id string) *held {
	c.t.Helper()
	return c.worker(owner(api.NameSlot(namespace, id)), longLease).take()
}

func (c *cluster) startAndTake(parent *held, at, id string) *held {
	c.t.Helper()
	parent.step(at, child(id))
	c.settle()
	return c.takeAt(id)
}

func (w *worker) forkOf(h *held, from uint32) *held {
	w.c.t.Helper()
	w.c.control(h.id(), pause)
	w.c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f", FromStep: from})
	return w.take()
}

func TestACancelSparesADetachedChildThatIsWaitedFor(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		parent.step("0", detached(child(id)))
		parent.step("1", awaitChild(id))
		c.control(parent.id(), cancel)
		want(c.t, "the compensation", show(parent.step("2", refund()).Event), "2:refund")
		c.wantFate(id, "nothing")
	})
}

func TestCompensationsWaitForTheWholeTree(t *testing.T) {
	for name, first := range map[string]func() *api.Command{
		"a commit": refund, "a call": func() *api.Command { return compensating(opening("refund")) },
		"a visit": func() *api.Command { return compensating(openAt(third)) },
	} {
		t.Run(name, func(t *testing.T) {
			family(t, func(c *cluster, w *worker, parent *held, _ *worker, id string) {
				kid := c.startAndTake(parent, "0", id)
				grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
				want(c.t, "yielded", parent.step("1", first()).Yielded, true)
				c.wantAwaitedChildren(parent.id(), id)
				c.wantFate(grandchild.id(), "cancel")

				kid.fail()
				c.wantStatus(id, failed)
				c.control(parent.id(), pause)
				c.control(parent.id(), resume)
				c.control(parent.id(), cancel)
				c.wantAwaitedChildren(parent.id(), id)
				c.wantStatus(parent.id(), waiting)
				w.findsNothing()

				grandchild.finish("paid after all")
				c.wantAwaitedChildren(parent.id())
				parent = w.take()
				want(c.t, "what the wait has left", fmt.Sprint(show(parent.History...), parent.OpenSteps), "0:child[]")
				parent.step("1", refund())
				want(c.t, "refunds", c.value(in(home, "refunds")), "1")
				parent.fail()
				c.pass(retention + 1)
				c.wantNoRows()
			})
		})
	}
}

func TestCompensationsWaitForTheChildrenOfAFailedChildThatWasReplaced(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
		kid.fail()
		c.do(&api.Start{RunId: id, Workflow: flow, IfEnded: replace})
		parent.step("1", refund())
		c.wantAwaitedChildren(parent.id(), id)
		grandchild.fail()
		c.wantAwaitedChildren(parent.id())
	})
}

func TestCompensationsDoNotWaitForWhatNoOrderReaches(t *testing.T) {
	for name, start := range map[string]func(c *cluster, parent *held, id string){
		"an existing run": func(c *cluster, h *held, id string) { c.do(startOf(id)); h.step("0", sharedChild(id)) },
		"a refused start": func(c *cluster, h *held, id string) { c.do(startOf(id)); h.step("0", child(id)) },
		"a refused message": func(c *cluster, h *held, id string) {
			c.refuseNext(site, api.EntryItem_KIND_MESSAGE)
			h.step("0", child(id))
		},
		"the child of a completed child": func(c *cluster, h *held, id string) {
			kid := c.startAndTake(h, "0", id)
			kid.step("0", child(in(third, "grandchild")))
			kid.finish("")
		},
		"a child that was replaced before it began": func(c *cluster, h *held, id string) {
			c.do(startOf(id))
			c.takeAt(id).step("0", openAt(third))
			h.step("0", replacingChild(id))
			c.settle()
			c.do(replacing(id, "third"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, parent := story(t)
			start(c, parent, in(site, "child"))
			c.wantAwaitedChildren(parent.id())
			want(t, "the compensation", show(parent.step("1", refund()).Event), "1:refund")
		})
	}
}

func TestOnlyATerminateReachesTheChildOfACompensation(t *testing.T) {
	for how, ending := range parentEndings {
		t.Run(how, func(t *testing.T) {
			family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
				parent.step("0", compensating(child(id)))
				want(c.t, "the next compensation", show(parent.step("1", refund()).Event), "1:refund")
				ending.end(parent)
				c.wantFate(id, map[bool]string{true: "terminate", false: "nothing"}[ending.fate == "terminate"])
			})
		})
	}
}

func TestAnOperatorEndsTheWaitForChildren(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, _ *worker, id string) {
		c.startAndTake(parent, "0", id)
		c.refused(c.tryEffect(&api.Control{RunId: parent.id(), Action: stopWaiting}), api.Code_CODE_WRONG_STATUS)
		parent.step("1", refund())
		c.control(parent.id(), stopWaiting)
		c.control(parent.id(), stopWaiting)
		parent = w.take()
		parent.step("1", refund())
		parent.step("2", refund())
		parent.fail()
		c.wantHistory(parent.id(), "0:child 1:refund 2:refund")
		c.wantFate(id, "cancel")

		c.pass(retention + 1) // The scope outlasts its run.
		c.control(id, terminate)
		c.pass(retention + 1)
		c.settle()
		c.wantNoRows()
	})
}

func TestAChildThatReplacesItsParentHasThatStepRecorded(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		c.signal(id, "s", "go")
		kid.step("0", signalOr("s", minute))
		kid.step("1", commit("replace", replacing(parent.id(), "next")))
		c.wantFate(id, "terminate")
		c.wantHistory(id, "0:s=go 1:replace")
	})
}

func TestAFullHistoryOfChildrenIsStoppedWithinTheBudget(t *testing.T) {
	for how, p := range map[string]int{"compensation": home, "replacement": site} {
		t.Run(how, func(t *testing.T) {
			c, _, h := story(t)
			ids := times(api.MaxHistorySteps, func(i int) string { return in(p, fmt.Sprint("kid", i)) })
			for i, id := range ids {
				h.step(fmt.Sprint(i), child(id))
			}
			ending := parentEndings[how]
			c.measure(state.PhaseWork, func() { ending.end(h) })
			c.measure(state.PhaseWork+3*state.YieldWork, c.settle)
			for _, id := range ids {
				c.wantFate(id, ending.fate)
			}
			info := c.describe(h.id())
			want(t, "the wait", fmt.Sprint(info.AwaitsChildren, info.UnfinishedChildren, len(info.UnfinishedChildIds)),
				map[string]string{"compensation": "true 10000 8", "replacement": "false 0 0"}[how])
		})
	}
}

func TestADeepTreeIsTerminatedAndLeavesWithoutRecursion(t *testing.T) {
	c := newCluster(t)
	ids := c.worker(home, longLease).tree(1, 3000)
	defer debug.SetMaxStack(debug.SetMaxStack(mib))
	c.control(ids[0], terminate)
	c.wantFate(ids[len(ids)-1], "terminate")
	c.outlastStrayCalls()
	c.pass(retention + 1)
	c.settle()
	c.wantNoRows()
}

func TestARecoveryLeavesNoChildUnstoppedAndNoCompensationWaiting(t *testing.T) {
	id := in(site, "child")
	t.Run("the order is lost", func(t *testing.T) {
		c, _, parent := story(t)
		c.startAndTake(parent, "0", id)
		recoverSite := c.survivor(site)
		parent.fail()
		c.settle()
		recoverSite()
		c.wantFate(id, "cancel")
	})
	t.Run("the start is lost", func(t *testing.T) {
		c, _, parent := story(t)
		recoverSite := c.survivor(site)
		parent.step("0", child(id))
		parent.step("1", refund())
		c.wantAwaitedChildren(parent.id(), id)
		recoverSite()
		c.wantAwaitedChildren(parent.id())
	})
	t.Run("the end is lost", func(t *testing.T) {
		c, _, parent := story(t)
		kid := c.startAndTake(parent, "0", id)
		parent.step("1", refund())
		c.settle()
		recoverHome := c.survivor(home)
		kid.fail()
		c.settle()
		recoverHome()
		c.wantAwaitedChildren(parent.id())
	})
	t.Run("the parent starts it again", func(t *testing.T) {
		c, w, parent := story(t)
		c.ok(parent.handBack())
		recoverHome := c.survivor(home)
		c.startAndTake(w.take(), "0", id)
		recoverHome()
		parent = c.takeAt(parent.id())
		parent.step("0", child(id))
		c.wantFate(id, "nothing")
		parent.step("1", refund())
		c.wantAwaitedChildren(parent.id(), id)
		c.wantFate(id, "cancel")
	})
}

func TestAChildFromFormat5IsCanceledOnlyWhileItIsWaitedFor(t *testing.T) {
	for _, p := range []int{home, site} {
		c := newCluster(t)
		awaited, other, newer := in(p, "awaited"), in(p, "other"), in(p, "newer")
		var parent *held
		c.beforeTheRaise(func() {
			parent = c.worker(home, longLease).begin("b1")
			parent.step("0", child(awaited))
			parent.step("1", child(other))
		})
		parent.step("2", child(newer))
		parent.step("3", awaitChild(awaited))
		c.control(parent.id(), cancel)
		parent.step("4", refund())
		c.wantAwaitedChildren(parent.id(), newer)
		c.control(parent.id(), terminate)
		c.wantFate(awaited, "cancel")
		c.wantFate(other, "nothing")
		c.wantFate(newer, "terminate")
	}
}

func TestCompensationsWaitForTheCanceledChildrenOfAChildThatHasEnded(t *testing.T) {
	for name, end := range map[string]func(c *cluster, parent, kid *held){
		"it completes in spite of the cancel": func(c *cluster, parent, kid *held) {
			c.control(parent.id(), cancel)
			c.settle()
			kid.finish("0 of 1 paid")
		},
		"its retention is over": func(c *cluster, _, kid *held) { kid.fail() },
		"it was replaced, and its retention is over": func(c *cluster, _, kid *held) {
			kid.fail()
			c.do(&api.Start{RunId: kid.id(), Workflow: "other", IfEnded: replace})
		},
	} {
		t.Run(name, func(t *testing.T) {
			family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
				kid := c.startAndTake(parent, "0", id)
				grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
				end(c, parent, kid)
				c.settle()
				c.pass(retention + 1)
				c.takeAt(parent.id()).step("1", refund())
				c.wantAwaitedChildren(parent.id(), id)

				c.takeAt(grandchild.id()).finish("paid after all")
				c.wantAwaitedChildren(parent.id())
				c.takeAt(parent.id()).fail()
				c.tryEffect(&api.Control{RunId: id, Action: terminate})
				c.pass(retention + 1)
				c.settle()
				c.wantNoRows()
			})
		})
	}
}

func TestATerminateReachesTheChildrenThatKeepAnEndedChildUnfinished(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
		c.control(parent.id(), cancel)
		c.settle()
		kid.fail()
		c.control(parent.id(), terminate)
		c.wantFate(grandchild.id(), "terminate")
		c.wantStatus(id, failed)
		c.outlastStrayCalls()
		c.wantAwaitedChildren(parent.id())
	})
}

func TestARepeatedStartOfAFailedChildWaitsForItsCanceledChildren(t *testing.T) {
	c, w, parent := story(t)
	id := in(site, "child")
	c.ok(parent.handBack())
	recoverHome := c.survivor(home)
	kid := c.startAndTake(w.take(), "0", id)
	grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
	kid.fail()
	c.settle()
	recoverHome()
	parent = c.takeAt(parent.id())
	parent.step("0", child(id))
	c.settle()
	parent.step("1", refund())
	c.wantAwaitedChildren(parent.id(), id)
	grandchild.fail()
	c.wantAwaitedChildren(parent.id())
}

func TestAFailureThatHasCanceledChildrenKeepsItsVersion(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0", in(home, "kid"))
	h.step("1", refund())
	c.wantFate(kid.id(), "cancel")
	kid.finish("")
	c.settle()
	newer := c.deployed(1, 1)
	h = newer.take()
	want(t, "the version under which newer code replays the failure", c.describe(h.id()).Version, 0)
	h.step("1", refund())
	h.handBackSettled()
	want(t, "the version once the failure is in the history", c.describe(newer.take().id()).Version, 1)
}
