package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// fitting is how many values of the largest size a history has room for, if their waits began before it was full.
const fitting = api.MaxHistoryBytes / api.MaxValueBytes

var largest = strings.Repeat("x", api.MaxValueBytes)

func TestWaitsForLargeResultsOfChildrenLeaveRoomForCompensations(t *testing.T) {
	for _, order := range []string{"the waits come first", "the children end first"} {
		t.Run(order, func(t *testing.T) {
			c, w, h := story(t)
			const children = 20
			kid := func(i int) string { return in(site, fmt.Sprint("kid", i)) }
			waitForAll := func() {
				for i := range children {
					h.step(fmt.Sprintf("0.%d/1", i), awaitChild(kid(i)))
				}
			}
			for i := range children {
				h.step(fmt.Sprintf("0.%d/0", i), child(kid(i)))
			}
			if order == "the waits come first" {
				waitForAll()
			}
			c.settle()
			for _, running := range c.worker(site, longLease).claim(children) {
				running.finish(largest)
			}
			c.settle()
			waitForAll()
			c.ok(h.handBack())

			h = w.take()
			for i := range children {
				want(t, "bytes in the result", len(c.ok(h.await(fmt.Sprintf("0.%d/1", i))).GetStep().Event.Result), len(largest))
			}
			h.step("0", join())
			h.step("1", compensating(call("undo", "")))
		})
	}
}

func TestASignalThatDoesNotFitInTheHistoryIsKeptForTheNextGeneration(t *testing.T) {
	c, w, h := story(t)
	const waits = 13
	for i := range waits {
		h.step(fmt.Sprintf("0.%d/0", i), signalOr("s", minute))
	}
	h.yield(0)
	for range fitting {
		c.signal(h.id(), "s", largest)
	}
	c.signal(h.id(), "s", "y"+largest[1:])
	h = w.take()
	want(t, "waits that have ended", len(h.History), fitting)
	for i := range waits {
		if i < fitting {
			want(t, "bytes in the result", len(h.History[i].Result), len(largest))
		} else {
			c.refused(h.try(fmt.Sprintf("0.%d/0", i), signalOr("s", minute)), api.Code_CODE_TOO_LARGE)
		}
	}

	h.continueAsNew("")
	want(t, "the signal", w.take().step("0", signalOr("s", minute)).Event.Result[0], 'y')
}

func failedCall(name string) *api.Command {
	cmd := call(name, "")
	cmd.Step.Failure = &api.Failure{Kind: api.Failure_KIND_REFUSED, Message: "too large"}
	return cmd
}

// fill records steps until one is refused, and returns the next place.
func (h *held) fill(from int, step func() *api.Command) (next int) {
	for next = from; h.try(fmt.Sprint(next), step()).GetStep().GetEvent() != nil; {
		next++
	}
	return next
}

func TestEveryStepOfAFullHistoryCanBeCompensatedAndThenTheRunIsPaused(t *testing.T) {
	c, _, h := story(t)
	full := h.fill(0, func() *api.Command { return call("take", "") })
	end := h.fill(full, func() *api.Command { return compensating(call("give back", "")) })
	want(t, "room for two compensating steps for each other", end-full >= 2*api.MaxHistorySteps, true)
	want(t, "the worker is to send it again", h.step(fmt.Sprint(end), compensating(failedCall("give back"))).TooEarly, true)
	c.refused(h.try(fmt.Sprint(end), compensating(failedCall("give back"))), api.Code_CODE_LEASE_LOST)
	c.wantStatus(h.id(), paused)
}

func TestCompensationsWithLargeResultsLeaveRoomForTheOthers(t *testing.T) {
	c, w, h := story(t)
	next := 0
	for size := len(largest); size > 256; size /= 2 {
		next = h.fill(next, func() *api.Command { return compensating(call("large", largest[:size])) })
	}
	end := h.fill(next, func() *api.Command { return compensating(call("small", "")) })
	want(t, "room for as many small ones as a history has steps", end-next >= api.MaxHistorySteps, true)
	c.ok(h.handBack())
	want(t, "events for the next worker", len(w.take().History), end)
}

func TestARunThatFillsItsReserveWithFailuresEndsOnlyIfItHasNothingToUndo(t *testing.T) {
	for first, status := range map[api.StepKind]api.RunStatus{api.StepKind_STEP_KIND_CALL: paused, api.StepKind_STEP_KIND_VALUE: running} {
		t.Run(first.String(), func(t *testing.T) {
			c, _, h := story(t)
			h.step("0", &api.Command{Step: &api.Step{Name: "first", Kind: first}})
			c.control(h.id(), api.Control_ACTION_CANCEL) // Any other run is blocked at half of its reserve.
			h.fill(1, func() *api.Command {
				cmd := failedCall("again")
				cmd.Step.Kind = api.StepKind_STEP_KIND_COMMIT
				return cmd
			})
			c.wantStatus(h.id(), status)
		})
	}
}

// A loop that asks after its sleep whether to continue as new goes by this alone. Only a call ends these doubts, and it may never make one.
func TestADoubtDoesNotKeepASleepingLoopFromContinuingAsNew(t *testing.T) {
	for name, doubt := range map[string]func(c *cluster, w *worker, h *held){
		"a recovery": func(c *cluster, _ *worker, h *held) {
			h.step("1", yielding(sleep(second)))
			c.survivor(home)()
		},
		"a fork of a held run": func(_ *cluster, w *worker, h *held) { w.forkOf(h, 1).step("1", yielding(sleep(second))) },
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			h.step("0", commit("poll", add(in(home, "polls"))))
			doubt(c, w, h)
			c.pass(second + 1)
			w = c.worker(home, longLease)
			h = w.take()
			want(t, "settled", h.Settled, true)

			h.continueAsNew("")
			h = w.take()
			h.step("0", commit("poll", add(in(home, "polls"))))
			h.step("1", opening("charge"))
			c.wantStatus(h.id(), paused)
		})
	}
}

func TestAFullParentAndItsFullChildCompensateInTurn(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, _ *worker, id string) {
		poll := func() *api.Command {
			cmd := commit("poll")
			cmd.Step.Result = []byte(largest)
			return cmd
		}
		refuse := func(h *held) *api.StepOutcome {
			cmd := commit("poll")
			cmd.Step.Failure = h.try("8", poll()).Error.AsFailure()
			return h.step("8", cmd)
		}
		kid := c.startAndTake(parent, "0", id)
		kid.step("0", commit("first"))
		for _, h := range []*held{parent, kid} {
			for i := 1; i < 8; i++ {
				h.step(fmt.Sprint(i), poll())
			}
			want(c.t, "blocked", refuse(h).Yielded, true)
		}
		c.control(parent.id(), cancel)
		c.settle()
		c.control(id, pause)
		parent = w.take()
		want(c.t, "the parent's step", show(refuse(parent).Event), "8:poll!canceled")
		parent.step("9", refund())
		c.wantAwaitedChildren(parent.id(), id)

		c.control(id, resume)
		kid = c.takeAt(id)
		want(c.t, "the child's step", show(refuse(kid).Event), "8:poll!canceled")
		kid.fail()
		c.settle()
		want(c.t, "the compensation", show(w.take().step("9", refund()).Event), "9:refund")
	})
}

func TestWaitsLeaveRoomForACallThatIsUnderWayBesideThem(t *testing.T) {
	c, _, h := story(t)
	for i := 1; i < api.MaxBranches; i++ {
		h.step(fmt.Sprintf("0.%d/0", i), signalOr(fmt.Sprint("s", i), minute))
	}
	for i, size := 1, len(largest); size > 0; i++ {
		c.signal(h.id(), fmt.Sprint("s", i), largest[:size])
		reply := h.await(fmt.Sprintf("0.%d/0", i))
		if reply.Error != nil && i > fitting {
			c.refused(reply, api.Code_CODE_NOT_FOUND) // The wait was withdrawn.
		} else {
			want(t, "bytes in the result", len(c.ok(reply).GetStep().GetEvent().GetResult()), size)
		}
		if size <= 256 || reply.Error != nil {
			size /= 2
		}
	}
	h.step("0.0/0", call("charge", largest[:1000]))
}

func TestEveryBranchThatWaitsForOneChildGetsItsLargeResult(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		places := times(api.MaxBranches, func(i int) string { return fmt.Sprintf("1.%d/0", i) })
		for _, at := range places {
			parent.step(at, awaitChild(id))
		}
		kid.finish(largest)
		c.settle()
		for _, at := range places {
			want(c.t, "bytes in the result", len(c.ok(parent.await(at)).GetStep().Event.Result), len(largest))
		}
	})
}

func TestStepsThatFailOrGiveValuesLeaveRoomForACancel(t *testing.T) {
	for name, step := range map[string]*api.Step{
		"failures": {Kind: api.StepKind_STEP_KIND_COMMIT, Failure: &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no such item"}},
		"values":   {Kind: api.StepKind_STEP_KIND_VALUE},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			h.step("0", call("lock", ""))
			full := h.fill(1, func() *api.Command {
				return &api.Command{Step: &api.Step{Name: "item", Kind: step.Kind, Failure: step.Failure}}
			})
			want(t, "the steps before the block", full, api.MaxHistorySteps+api.ReserveHistorySteps/2)
			c.control(h.id(), api.Control_ACTION_CANCEL)
			h = w.take()
			want(t, "the next step", h.step(fmt.Sprint(full), failedCall("item")).Event != nil, true)
			want(t, "the compensation", h.step(fmt.Sprint(full+1), compensating(call("unlock", ""))).Event != nil, true)
		})
	}
}

func TestTheAdviceToContinueAsNewHasRoomWhereOtherValuesHaveNone(t *testing.T) {
	_, _, h := story(t)
	const full = api.MaxHistorySteps + api.ReserveHistorySteps/2
	h.fill(0, func() *api.Command { return call("take", "") })
	advice := &api.Command{Step: &api.Step{Name: "keelson: continue as new", Kind: api.StepKind_STEP_KIND_VALUE}}
	want(t, "the advice is recorded", h.step(fmt.Sprint(full), advice).Event != nil, true)
}

func TestAStepOfABranchFailsInAFullHistory(t *testing.T) {
	t.Parallel()
	for _, format := range []uint32{13, 14} {
		c, w, h := anotherStory(t)
		c.at.Format = format
		for i := range fitting + 1 {
			h.step(fmt.Sprintf("0.%d/0", i), signalOr("s", minute))
		}
		h.yield(0)
		for range fitting + 1 {
			c.signal(h.id(), "s", largest)
		}
		h = w.take()
		place, cmd := fmt.Sprintf("0.%d/0", fitting), signalOr("s", 0)
		cmd.Step.Failure = h.try(place, signalOr("s", minute)).Error.AsFailure()
		outcome := h.step(place, cmd)
		if want(t, "blocked", outcome.Yielded, format == 13); format == 13 {
			continue
		}
		want(t, "the wait", outcome.Event.Failure.GetKind(), api.Failure_KIND_REFUSED)
		h.step("0", join())
		h.continueAsNew("")
		want(t, "bytes of the signal that had no room", len(w.take().step("0", signalOr("s", minute)).Event.Result), len(largest))
	}
}

func TestABranchsFailuresLeaveTheBytesOfTheReserve(t *testing.T) {
	t.Parallel()
	_, _, h := anotherStory(t)
	commit := func(result string) *api.Command {
		return &api.Command{Step: &api.Step{Kind: api.StepKind_STEP_KIND_COMMIT, Name: "save", Result: []byte(result)}}
	}
	for i := range fitting {
		if i == fitting-1 {
			h.step(fmt.Sprint("0.0/", i), commit(largest[:len(largest)/2]))
		} else {
			h.step(fmt.Sprint("0.0/", i), commit(largest))
		}
	}
	const failureBytes = 3000
	for i := fitting; ; i++ {
		place, cmd := fmt.Sprint("0.0/", i), commit("")
		cmd.Step.Failure = h.try(place, commit(largest)).Error.AsFailure()
		cmd.Step.Failure.Message = strings.Repeat("x", failureBytes) + `"` + cmd.Step.Failure.Message
		if h.step(place, cmd).Yielded {
			return
		}
		if i*failureBytes > api.ReserveHistoryBytes/2 {
			t.Fatalf("the run is not blocked after %d failures", i)
		}
	}
}
