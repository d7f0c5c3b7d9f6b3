package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// family runs a story twice: with the child in its parent's partition, and in another.
func family(t *testing.T, tell func(c *cluster, w *worker, parent *held, childWorker *worker, childID string)) {
	for _, p := range []int{home, site} {
		t.Run(fmt.Sprint("child in partition ", p), func(t *testing.T) {
			c, w, parent := story(t)
			tell(c, w, parent, c.worker(p, longLease), in(p, "child"))
		})
	}
}

func TestAChildsEndWakesItsParent(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		parent.step("1", yielding(awaitChild(id)))
		c.settle()
		want(c.t, "parent", c.describe(id).ParentRunId, parent.id())
		cw.take().continueAsNew("")
		c.settle()
		c.wantStatus(parent.id(), waiting)
		cw.take().finish("done")
		c.settle()
		want(c.t, "history", show(w.take().History...), "0:child 1:await=done")
	})
}

func TestAChildsEndOutlivesTheChild(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		c.settle()
		cw.take()
		c.control(id, terminate)
		c.outlastStrayCalls()
		c.pass(retention + 1)
		c.refused(c.ask(&api.DescribeRun{RunId: id}), api.Code_CODE_NOT_FOUND)
		parent = c.worker(home, longLease).take()
		parent.step("1", awaitChild(id))
		parent.step("2", awaitChild(id))
		c.wantHistory(parent.id(), "0:child 1:await!terminated 2:await!terminated")
		parent.finish("")
		c.pass(retention + 1)
		c.wantNoRows()
	})
}

func TestAWaitForAChildThatCannotBeFails(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
		cw.begin("child")
		parent.step("0", child(id))
		parent.step("1", awaitChild(id))
		c.settle()
		parent.step("2", awaitChild(id+" that never was"))
		c.settle()
		c.wantHistory(parent.id(), "0:child 1:await!refused 2:await!refused")
	})
}

func TestAnEndForAFormerSelfReachesNobody(t *testing.T) {
	c, _, parent := story(t)
	cw, id := c.worker(site, longLease), in(site, "child")
	parent.step("0", child(id))
	c.settle()
	cw.take().finish("first")
	c.pass(retention + 1)

	// The end is still on its way while the parent continues as new, and uses the child's id again.
	w := c.worker(home, longLease)
	w.take().continueAsNew("")
	parent = w.take()
	parent.step("0", child(id))
	parent.step("1", awaitChild(id))
	c.settle()
	c.wantHistory(parent.id(), "0:child")
	c.worker(site, longLease).take().finish("second")
	c.settle()
	c.wantHistory(parent.id(), "0:child 1:await=second")
}

func TestAForkCanAwaitItsSourcesChildButAStrangerCannotCancelIt(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		c.settle()
		kid := cw.take()
		c.control(parent.id(), pause)
		// A fork from before the child's start has not taken it over.
		canceled, patient := in(home, "canceled"), in(home, "patient")
		c.do(&api.Fork{RunId: parent.id(), NewRunId: canceled})
		w.take().step("0", awaitChild(id))
		c.control(canceled, cancel)
		c.settle()
		want(c.t, "cancel requested", c.describe(id).CancelRequested, false)
		c.control(canceled, terminate)
		c.do(&api.Fork{RunId: parent.id(), NewRunId: patient, FromStep: 1})
		w.take().step("1", awaitChild(id))
		kid.finish("done")
		c.settle()
		c.wantHistory(patient, "0:child 1:await=done")
	})
}

func TestCancelReachesChildrenWhetherOrNotTheyAreWaitedFor(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		before, after, never := id+"1", id+"2", id+"3"
		for i, id := range []string{before, after, never} {
			parent.step(fmt.Sprint(i), child(id))
		}
		parent.step("3", awaitChild(before))
		c.control(parent.id(), cancel)
		parent.step("4", awaitChild(after))
		c.settle()
		for _, id := range []string{before, after, never} {
			want(c.t, "cancel requested of "+id, c.describe(id).CancelRequested, true)
		}
	})
}

func TestOnlyParentsThatStillWaitCountTowardTheLimit(t *testing.T) {
	for name, leave := range map[string]func(*worker, *held){
		"they end":             func(_ *worker, h *held) { h.finish("") },
		"they are terminated":  func(_ *worker, h *held) { h.c.control(h.id(), terminate) },
		"they continue as new": func(w *worker, h *held) { h.continueAsNew(""); w.take() },
	} {
		t.Run(name, func(t *testing.T) {
			family(t, func(c *cluster, w *worker, first *held, cw *worker, id string) {
				first.step("0", detached(sharedChild(id)))
				c.settle()
				kid := cw.take()
				leave(w, first)
				join := func(name string, i int) *held {
					h := w.begin(fmt.Sprint(name, i))
					h.step("0", sharedChild(id))
					h.step("1", awaitChild(id))
					c.settle()
					return h
				}
				for i := range api.MaxFollowers + 1 {
					leave(w, join("gone", i))
				}
				waiters := times(api.MaxFollowers+1, func(i int) *held { return join("waits", i) })
				want(c.t, "parent", c.describe(id).ParentRunId, first.id())
				kid.finish("done")
				c.settle()
				for _, waiter := range waiters[:api.MaxFollowers] {
					c.wantHistory(waiter.id(), "0:child 1:await=done")
				}
				c.wantHistory(waiters[api.MaxFollowers].id(), "0:child 1:await!refused")
			})
		})
	}
}

func TestAForkFindsASharedChildThatHasForgottenItsSource(t *testing.T) {
	family(t, func(c *cluster, w *worker, source *held, cw *worker, id string) {
		kid := cw.begin("child")
		source.step("0", sharedChild(id))
		source.finish("")
		for i := range api.MaxFollowers {
			h := w.begin(fmt.Sprint("later", i))
			h.step("0", sharedChild(id))
			h.finish("")
			c.settle()
		}
		c.do(&api.Fork{RunId: source.id(), NewRunId: in(home, "fork"), FromStep: 1})
		w.take().step("1", awaitChild(id))
		c.settle()
		kid.finish("done")
		c.settle()
		c.wantHistory(in(home, "fork"), "0:child 1:await=done")
	})
}

func TestAStepThatReplacesAChildEndsTheWaitForIt(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		parent.step("0", child(id))
		parent.step("1.0/0", awaitChild(id))
		c.settle()
		parent.step("1.1/0", commit("replace", replacing(id, "second")))
		c.settle()
		history := show(c.events(parent.id())...)
		want(c.t, history, strings.Contains(history, "1.0/0:await!terminated") && strings.Contains(history, "1.1/0:replace"), true)
	})
}
