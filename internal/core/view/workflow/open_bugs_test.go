//go:build open

package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

func TestAParentThatWaitsForItsHeldChildsSignalMakesRoom(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.step("0", childWithKey(kid, "a"))
	h.step("1", yielding(wait("ready", &api.Wait{Signal: "ready"})))
	c.letHeldRunsTell()
	c.wantStatus(kid, ready)
}

func TestAParentThatStoodAsideGetsItsRoomBackWhenItStopsWaiting(t *testing.T) {
	c, parent, _ := timedOutOnChild(t)
	if parent.step("0.1/1", opening("work")).Yielded {
		c.letHeldRunsTell()
		c.wantStatus(parent.id(), ready)
	}
}

func TestABranchsWaitThatEndsAsItsWorkerLetsGoIsTheNextHoldersToTrace(t *testing.T) {
	c, w, h := story(t)
	h.step("0.0/0", signalOr("b", minute))
	wait := signalOr("a", minute)
	wait.Trace = &api.Trace{Traceparent: "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}
	seen := h.step("0.1/0", wait).News
	c.signal(h.id(), "a", "")
	h.yield(seen)
	want(t, "events that were seen", w.take().Seen, 0)
}

func TestAStandInHandsBackAllSignalsFromOutboxes(t *testing.T) {
	c, fork, _ := floodStandIn(t, 2*api.MaxUnreadSignals, 10)
	fork.finish("")
	c.pass(0)
	want(t, "signals that are listed", len(c.undelivered()), 0)
}

// Twice as many would pass state.MaxItemWork.
func TestTheEndOfAStandInCostsLittleBehindManyWithFullTapes(t *testing.T) {
	c, _, h := story(t)
	id := in(site, "kid")
	fork := c.startAndTake(h, "0", id)
	for i := range 5 {
		if fork = c.forkChild(fork); i >= 3 { // The fourth hands its keys back to all before it.
			c.fillTape(fork)
		}
	}
	c.measure(3*state.PhaseWork, func() { fork.finish("") })
}

func (c *cluster) fillTape(h *held) {
	const perGeneration = 1024
	for i := range api.SignalKeysKept {
		c.send(keyed(h.id(), fmt.Sprint(h.id(), i)))
		if h.read(fmt.Sprint(i % perGeneration)); i%perGeneration == perGeneration-1 {
			h.continueAsNew("")
			*h = *c.takeAt(h.id())
		}
	}
}

// A worker that yields with a call open leaves what a lost one does.
func TestATimeOutStrikesWithoutRoomBesideACallThatWasLeftOpen(t *testing.T) {
	c, parent, kid := timedOutBeside(t, opening("report"))
	parent.step("0.1/1", win())
	c.wantFate(kid, "cancel")
}
