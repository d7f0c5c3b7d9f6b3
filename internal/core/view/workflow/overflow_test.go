package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

func TestResultsThatAreKeptApartGoWithTheirHistory(t *testing.T) {
	const branches = 14
	resultOf := func(branch int) string { return largest[1:] + string(rune('a'+branch)) }
	for name, end := range map[string]func(*cluster, *worker, *held){
		"the run ends": func(_ *cluster, _ *worker, h *held) { h.finish("done") },
		"it continues as new": func(c *cluster, w *worker, h *held) {
			h.continueAsNew("again")
			next := w.take()
			want(c.t, "a full history", next.step("0", call("small", "")).HistoryFull, false)
			next.finish("done")
		},
		"it is replaced": func(c *cluster, w *worker, h *held) {
			c.do(&api.Start{Workflow: h.Workflow, RunId: h.id(), IfRunning: replace})
			w.take().finish("done")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w := c.worker(home, minute)
			h := w.begin("r")
			for branch := range branches {
				h.step(fmt.Sprintf("0.%d/0", branch), call("charge", resultOf(branch)))
			}
			want(t, "the last result is kept apart", c.events(h.id())[branches-1].ResultApart != 0, true)
			for branch := range branches {
				event := h.await(fmt.Sprintf("0.%d/0", branch)).GetStep().GetEvent()
				want(t, "the right result", string(event.GetResult()) == resultOf(branch), true)
			}
			h.step("0", join())
			end(c, w, h)
			c.pass(retention + minute)
			c.pass(retention + minute)
			c.wantNoRows()
		})
	}
}

func TestTheFailuresOfAWideParallelAreKeptApartToo(t *testing.T) {
	const branches = 48
	c := newCluster(t)
	h := c.worker(home, minute).begin("r")
	details := []byte(largest[:len(largest)/4])
	for branch := range branches {
		cmd := call("charge", "")
		cmd.Step.Failure = &api.Failure{Message: fmt.Sprint(branch), Causes: []*api.Cause{{Code: "declined", Details: details}}}
		want(t, "a recorded failure", h.step(fmt.Sprintf("0.%d/0", branch), cmd).GetEvent().GetFailure().GetMessage(), fmt.Sprint(branch))
	}
	want(t, "a result after them is recorded", h.step(fmt.Sprintf("0.%d/0", branches), call("charge", largest)).Event != nil, true)
	for branch := range branches {
		failure := h.await(fmt.Sprintf("0.%d/0", branch)).GetStep().GetEvent().GetFailure()
		want(t, "the message", failure.Message, fmt.Sprint(branch))
		want(t, "the details' size", len(failure.Causes[0].Details), len(details))
	}
}

func TestOnlyARunWithNoCallInDoubtRefusesItsFirstCalls(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, minute)
	h := w.begin("r")
	leave := func(settled bool) {
		c.do(&api.Yield{Hold: h.Hold, Reason: &api.Yield_HandBack{HandBack: true}, Settled: settled})
		h = w.take()
	}
	leave(true)
	want(t, "with room in the history", h.RefuseNewCalls, false)
	for branch := range 9 {
		h.step(fmt.Sprintf("0.%d/0", branch), call("charge", largest))
	}
	leave(true)
	want(t, "with all calls recorded", h.RefuseNewCalls, true)
	leave(false)
	want(t, "with a call in doubt", h.RefuseNewCalls, false)
}

// The next holder cannot know which branches the lost one had begun a second call in, so it makes them all.
func TestASecondRoundOfCallsAfterALostWorkerIsRecorded(t *testing.T) {
	const branches = 140
	c := newCluster(t)
	w := c.worker(home, minute)
	c.do(&api.Start{RunId: in(home, "r"), Workflow: flow})
	for round := range 2 {
		h := w.take()
		for branch := range branches {
			if reply := h.try(fmt.Sprintf("0.%d/%d", branch, round), call("charge", largest)); reply.GetStep().GetEvent() == nil {
				t.Fatalf("call %d of branch %d has been made, and cannot be recorded", round, branch)
			}
		}
		w.giveUp()
		w = c.worker(home, minute)
	}
}

func TestAFanOutGoesOnIfSomeChildrenEndBeforeOthersBegin(t *testing.T) {
	c, w, h := story(t)
	for branch := range 14 {
		id := in(home, fmt.Sprint("kid", branch))
		h.step(fmt.Sprintf("0.%d/0", branch), child(id))
		c.settle()
		w.take().finish(largest)
		c.settle()
		want(t, "the result's size", len(h.step(fmt.Sprintf("0.%d/1", branch), awaitChild(id)).Event.GetResult()), len(largest))
	}
	want(t, "the join is recorded", h.step("0", join()).Event != nil, true)
	c.refused(h.try("1", child(in(home, "more"))), api.Code_CODE_TOO_LARGE)
}
