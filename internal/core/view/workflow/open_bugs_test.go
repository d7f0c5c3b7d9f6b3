//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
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
