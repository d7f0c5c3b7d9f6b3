//go:build open

package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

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
