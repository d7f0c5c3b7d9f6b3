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
