package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func callThenWait(result string) *api.Command {
	cmd := yielding(call("ask", result))
	cmd.Step.ThenName, cmd.Step.ThenWait = "answer", &api.Wait{Signal: "answer"}
	return cmd
}

func TestACallThatCarriesAWaitLeavesTheSameHistoryAsTwoCommands(t *testing.T) {
	for name, story := range map[string]struct {
		before func(c *cluster, id string)
		over   bool
	}{
		"the wait stays open":  {func(*cluster, string) {}, false},
		"the signal was early": {func(c *cluster, id string) { c.signal(id, "answer", "yes") }, true},
		"the run is canceled":  {func(c *cluster, id string) { c.control(id, cancel) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w := c.worker(home, longLease)
			apart, together := w.begin("apart"), w.begin("together")
			story.before(c, apart.id())
			story.before(c, together.id())
			apart.step("0", call("ask", "asked"))
			apart.step("1", yielding(wait("answer", &api.Wait{Signal: "answer"})))
			outcome := together.step("0", callThenWait("asked"))
			want(t, "the call's result", string(outcome.Event.Result), "asked")
			want(t, "the wait began", outcome.WaitBegan, true)
			want(t, "it is over", outcome.WaitEvent != nil, story.over)
			want(t, "yielded", outcome.Yielded, !story.over)
			c.wantStatus(together.id(), c.describe(apart.id()).Status)
			c.signal(apart.id(), "answer", "later")
			c.signal(together.id(), "answer", "later")
			want(t, "events", len(c.events(together.id())), 2)
			c.wantHistory(together.id(), show(c.events(apart.id())...))
		})
	}
}

func TestALargeCallLeavesItsWaitToAnotherCommand(t *testing.T) {
	c := newCluster(t)
	h := c.worker(home, longLease).begin("r")
	outcome := h.step("0", callThenWait(strings.Repeat("x", 20<<10)))
	want(t, "the wait began", outcome.WaitBegan, false)
	want(t, "events", len(c.events(h.id())), 1)
	c.wantStatus(h.id(), running)
}
