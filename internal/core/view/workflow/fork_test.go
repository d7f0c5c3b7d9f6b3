package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

func TestAForksCancelReachesTheChildrenThatItHasTakenOver(t *testing.T) {
	for _, waitsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("it waits first: ", waitsFirst), func(t *testing.T) {
			c, w, h := story(t)
			kid := in(site, "kid")
			uid := h.step("0", child(kid)).Event.Effects[0].Uid
			await := func() *api.Command { return wait("await", &api.Wait{ChildRunId: kid, ChildUid: uid}) }
			c.settle()

			stranger := w.begin("stranger")
			c.control(stranger.id(), cancel)
			stranger.step("0", await())
			c.settle()
			want(t, "canceled by a stranger", c.describe(kid).CancelRequested, false)

			for _, name := range []string{"fork", "fork of the fork"} {
				c.control(h.id(), pause)
				c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, name), FromStep: 1})
				h = w.take()
			}
			if waitsFirst {
				h.step("1", await())
			}
			c.control(h.id(), cancel)
			h.step("1", await())
			c.settle()
			want(t, "canceled by the fork", c.describe(kid).CancelRequested, true)
		})
	}
}

func TestAStoppedRunSaysWhetherItMayHaveAnUnrecordedCall(t *testing.T) {
	for _, action := range []api.Control_Action{pause, terminate} {
		t.Run(action.String(), func(t *testing.T) {
			c, w, held := story(t)
			idle := w.begin("idle")
			idle.step("0", yielding(sleep(minute)))
			c.control(held.id(), action)
			c.control(idle.id(), action)
			want(t, "the run that a worker held", c.describe(held.id()).Unsettled, true)
			want(t, "the run that slept", c.describe(idle.id()).Unsettled, false)
		})
	}
}

func sharedChild(id string) *api.Command {
	cmd := child(id)
	cmd.Step.Sent[0].GetStart().IfRunning = useExisting
	return cmd
}

// The child's retention is over by the time that the fork waits for it.
func TestAForkGetsTheEndOfAChildThatIsLongGone(t *testing.T) {
	for _, order := range []string{
		"end expire pause fork", "end wait terminate expire fork", "terminate end fork expire", "pause fork end expire",
		"end expire pause fork pause fork", "pause fork pause fork end expire",
	} {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprint(order, ", shared: ", shared), func(t *testing.T) {
				family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
					if shared {
						c.do(&api.Start{RunId: id, Workflow: flow})
					}
					start := sharedChild(id)
					if strings.HasPrefix(order, "terminate") {
						start = detached(start)
					}
					parent.step("0", start)
					c.settle()
					run := parent.id()
					kid := cw.take()
					for _, word := range strings.Fields(order) {
						switch word {
						case "end":
							kid.finish(largest)
						case "wait":
							c.pass(minute)
						case "expire":
							c.pass(c.describe(id).EndedAtMs + retention + 1 - c.at.Now)
							c.refused(c.ask(&api.DescribeRun{RunId: id}), api.Code_CODE_NOT_FOUND)
						case "pause":
							c.control(run, pause)
						case "terminate":
							c.control(run, terminate)
						case "fork":
							c.do(&api.Fork{RunId: run, NewRunId: run + "f", FromStep: 1})
							run += "f"
						case "replace": // The latest fork's source gives way to a run that ends at once.
							source := strings.TrimSuffix(run, "f")
							c.do(&api.Start{RunId: source, Workflow: "other", IfEnded: replace})
							c.control(source, terminate)
						}
						c.settle()
					}
					fork := c.worker(home, longLease).take()
					want(c.t, "the result", string(fork.step("1", awaitChild(id)).Event.GetResult()) == largest, true)
					fork.finish("")
					c.pass(retention + 1)
					c.wantNoRows()
				})
			})
		}
	}
}

func TestAForkTakesOverAFullHistoryOfChildrenWithinItsBudget(t *testing.T) {
	c, _, h := story(t)
	kid := func(i int) string { return in(site, fmt.Sprintf("%0300d", i)) }
	const children = api.MaxHistorySteps - 1
	for i := range children {
		h.step(fmt.Sprint(i), child(kid(i)))
	}
	c.settle()
	for cw, ended := c.worker(site, longLease), 0; ended < children/2; {
		for _, running := range cw.claim(100) {
			running.finish(largest[:2000])
			ended++
		}
	}
	c.settle()
	c.control(h.id(), pause)
	c.measure(state.MaxItemWork/2, func() { c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: children}) })
}

func TestAForkThatWaitsForNewerCodeKeepsToItsLimit(t *testing.T) {
	c := newCluster(t)
	newer, older := c.deployed(2, 0), c.deployed(1, 0)
	for _, name := range []string{"a", "b", "c"} {
		h := newer.begin(name)
		step := call("on the new path", "")
		step.Step.NeedsVersion = 2
		h.step("0", step)
		h.finish("")
	}
	c.do(&api.Limit{Scope: &api.LimitScope{Workflow: flow}, Concurrency: 1})
	c.settle()
	for _, name := range []string{"a", "b", "c"} {
		c.do(&api.Fork{RunId: in(home, name), NewRunId: in(home, name+"f"), FromStep: 1})
	}
	for range 3 {
		for range 3 {
			c.pass(1)
			c.settle()
			older.findsNothing()
		}
		newer.take().finish("")
	}
}

func TestAForkIsHeldBeforeItsFirstCallOnlyIfItsSourceMayHaveAnUnrecordedOne(t *testing.T) {
	stories := map[string]struct {
		tell func(*worker, *held)
		held bool
	}{
		"a worker holds it":          {func(*worker, *held) {}, true},
		"its worker is gone":         {func(w *worker, _ *held) { w.giveUp() }, true},
		"it was handed back":         {func(_ *worker, h *held) { h.handBack() }, true},
		"it was handed back, clear":  {func(_ *worker, h *held) { h.handBackSettled() }, false},
		"its holder sleeps":          {func(_ *worker, h *held) { h.step("1", sleep(minute)) }, false},
		"it sleeps, with no worker":  {func(w *worker, h *held) { h.step("1", sleep(minute)); w.giveUp() }, false},
		"one of its branches sleeps": {func(_ *worker, h *held) { h.step("1.0/0", sleep(minute)) }, true},
		"its call is to be repeated": {func(_ *worker, h *held) { h.step("1", yielding(retry("charge", minute))) }, true},
		"it is blocked":              {func(_ *worker, h *held) { h.block() }, false},
		"it was blocked, and has opened a call": {func(w *worker, h *held) {
			h.block()
			h.c.control(h.id(), resume)
			w.take().step("1", opening("charge"))
		}, true},
	}
	for name, test := range stories {
		for _, action := range []api.Control_Action{pause, terminate} {
			for forks := 1; forks <= 2; forks++ {
				t.Run(fmt.Sprint(name, ", ", action, ", forks: ", forks), func(t *testing.T) {
					c, w, h := story(t)
					h.step("0", call("reserve", ""))
					test.tell(w, h)
					id := h.id()
					for range forks {
						c.control(id, action)
						c.do(&api.Fork{RunId: id, NewRunId: id + "f", FromStep: 1})
						id += "f"
					}
					w = c.worker(home, longLease)
					fork := w.take()
					want(t, "calls are opened first", fork.OpenCallsFirst, test.held)
					fork.step("1", commit("other steps go on"))
					want(t, "the call may begin", fork.step("2", opening("charge")).RetryNow, !test.held)
					if test.held {
						c.wantStatus(id, paused)
						c.ok(fork.handBack())
						c.control(id, resume)
						want(t, "it may after a resume", w.take().step("2", opening("charge")).RetryNow, true)
					}
				})
			}
		}
	}
}

// The answer to a child's start is still on its way to the source when that is forked.
func TestAForkGetsTheEndThatIsOnItsWayToItsSource(t *testing.T) {
	for _, order := range []string{
		"other end start carry fork", "other end start fork", "other end start carry fork fork",
		"other start carry end fork", "other start carry end expire fork", "start carry end expire fork fork",
		"other end start fork replace replace", "other end start carry fork replace fork replace", "other end start fork fork replace",
		"other end start carry fork expire", "start carry end expire fork replace fork expire",
	} {
		t.Run(order, func(t *testing.T) {
			c, _, parent := story(t)
			id, run := in(site, "child"), parent.id()
			for _, word := range strings.Fields(order) {
				switch word {
				case "other":
					c.do(&api.Start{RunId: id, Workflow: flow})
				case "start":
					cmd := sharedChild(id)
					cmd.Step.Sent[0].GetStart().IfEnded = useExisting
					parent.step("0", cmd)
				case "carry":
					c.carry(home, site)
				case "end":
					c.worker(site, longLease).take().finish(largest)
				case "expire":
					c.pass(retention + 1)
				case "fork":
					c.control(run, pause)
					c.do(&api.Fork{RunId: run, NewRunId: run + "f", FromStep: 1})
					run += "f"
				}
			}
			c.settle()
			fork := c.worker(home, longLease).take()
			if event := fork.step("1", awaitChild(id)).Event; string(event.GetResult()) != largest {
				t.Fatalf("the wait has ended with the failure %v", event.GetFailure())
			}
			fork.finish("")
			c.pass(retention + 1)
			c.settle()
			c.wantNoRows()
		})
	}
}

// The source's id is given to a new run before the answer to its child's start has come.
func TestAForkGetsTheEndThatIsOnItsWayToASourceThatWasReplaced(t *testing.T) {
	c, _, parent := story(t)
	id, run := in(site, "child"), parent.id()
	c.do(&api.Start{RunId: id, Workflow: flow})
	c.worker(site, longLease).take().finish("done")
	cmd := sharedChild(id)
	cmd.Step.Sent[0].GetStart().IfEnded = useExisting
	parent.step("0", cmd)
	c.control(run, pause)
	c.do(&api.Fork{RunId: run, NewRunId: run + "f", FromStep: 1})
	c.do(&api.Start{RunId: run, Workflow: "other", IfEnded: replace})
	c.settle()
	fork := c.worker(home, longLease).take()
	if event := fork.step("1", awaitChild(id)).Event; string(event.GetResult()) != "done" {
		t.Fatalf("the wait has ended with the failure %v", event.GetFailure())
	}
}
