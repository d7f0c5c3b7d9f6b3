package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// opening is what a worker sends before the code of a call, if its activation asks for that.
func opening(name string) *api.Command {
	cmd := retry(name, 0)
	cmd.Step.Retry = &api.Retry{Postponed: true}
	return cmd
}

// afterLoss recovers home as it is, and gives the story's run to a new worker.
func afterLoss(t *testing.T) (*cluster, *worker, *held) {
	c, w, _ := story(t)
	w.giveUp()
	c.survivor(home)()
	w = c.worker(home, longLease)
	h := w.take()
	want(t, "calls are opened first", h.OpenCallsFirst, true)
	return c, w, h
}

func (c *cluster) wantKeyInDoubt(id string, inDoubt bool) {
	c.t.Helper()
	want(c.t, "a key is in doubt", c.describe(id).HasKeyInDoubt(), inDoubt)
}

func TestACallIsHeldIfItsRunMayHaveTakenAnotherPathSinceALoss(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*cluster, *held)
		held   bool
	}{
		"a sleep":         {func(c *cluster, h *held) { h.step("0", sleep(5)); c.pass(10) }, false},
		"a signal":        {func(c *cluster, h *held) { c.signal(h.id(), "s", "2"); h.step("0", signalOr("s", 5)) }, true},
		"a time-out":      {func(c *cluster, h *held) { h.step("0", signalOr("s", 5)); c.pass(10) }, true},
		"a commit":        {func(_ *cluster, h *held) { h.step("0", commit("read")) }, true},
		"a remote commit": {func(c *cluster, h *held) { h.step("0", commit("read", add(in(site, "n")))); c.settle() }, true},
		"a call":          {func(_ *cluster, h *held) { h.step("0", opening("ask")); h.step("0", call("ask", "2")) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := afterLoss(t)
			test.before(c, h)
			want(t, "the call may begin", h.step("1", opening("charge")).RetryNow, !test.held)
			c.wantKeyInDoubt(h.id(), test.held)
			if test.held {
				c.ok(h.handBack())
				c.control(h.id(), resume)
				h = w.take()
				want(t, "calls are opened first after the release", h.OpenCallsFirst, false)
				h.step("1", call("charge", ""))
				want(t, "a later call may begin", h.step("2", opening("charge")).RetryNow, true)
			}
		})
	}
}

func TestDoubtAboutKeysPassesToWhatARunStarts(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0", child(in(site, "kid")))
	c.settle()
	kid := c.worker(site, longLease).take()
	kid.step("0", commit("read"))
	kid.step("1", opening("charge"))
	c.wantKeyInDoubt(kid.id(), true)

	h.continueAsNew("")
	h = w.take()
	h.step("0", child(in(site, "another")))
	c.wantNewKey(h.id(), true)
}

func TestARunThatStartsAfterALossIsNotHeld(t *testing.T) {
	_, w, _ := afterLoss(t)
	h := w.begin("new")
	h.step("0", commit("read"))
	want(t, "calls are opened first", h.OpenCallsFirst, false)
	want(t, "the call may begin", h.step("1", opening("charge")).RetryNow, true)
}

func TestAnActivationTellsOfCallsThatALostHistoryMayHaveMadeAlsoOnceTheDoubtHasEnded(t *testing.T) {
	c, w, h := afterLoss(t)
	want(t, "calls are in doubt", h.CallsInDoubt, true)
	h.step("0", commit("pop"))
	h.step("1", opening("charge"))
	c.ok(h.handBack())
	c.control(h.id(), api.Control_ACTION_RESUME)
	h = w.take()
	want(t, "calls are in doubt", h.CallsInDoubt, false)
	want(t, "the events in doubt", h.EventsInDoubt, 1)
}
