package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// fitting is how many values of the largest size a history has room for.
const fitting = api.MaxHistoryBytes/api.MaxValueBytes - 1

var largest = strings.Repeat("x", api.MaxValueBytes)

// wantRefusedWaits checks that the first waits of a history have their results, and that the others were refused as too large.
func wantRefusedWaits(t *testing.T, events []*api.Event, waits int) {
	t.Helper()
	var seen int
	for _, e := range events {
		if e.Kind != api.StepKind_STEP_KIND_WAIT {
			continue
		}
		if seen++; seen <= fitting {
			want(t, "bytes in the result", len(e.Result), len(largest))
			continue
		}
		want(t, "kind of failure", e.Failure.GetKind(), api.Failure_KIND_REFUSED)
		want(t, "code", string(e.Failure.Details), string(api.Encode(&api.Error{Code: api.Code_CODE_TOO_LARGE})))
	}
	want(t, "waits", seen, waits)
}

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
			wantRefusedWaits(t, h.History, children)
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
	wantRefusedWaits(t, h.History, waits)
	h.step("0", join())
	want(t, "a later wait", h.step("1", signalOr("s", minute)).Event.Failure.GetKind(), api.Failure_KIND_REFUSED)

	h.continueAsNew("")
	want(t, "the signal", w.take().step("0", signalOr("s", minute)).Event.Result[0], 'y')
}
