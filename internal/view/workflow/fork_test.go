package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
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
