package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"

	"keelson.dev/keelson/api"
)

// Starts that have gathered during an outage arrive together. Only a few of the random seeds come to that.
func TestABurstOfRunsUnderALimitIsWorkedOff(t *testing.T) {
	const seed, burst = 1, 400
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(newWorld(seed), shape{nodes: 3, partitions: 2, replicas: 3, wander: 1, flushBytes: 32 << 20}, io.Discard)
	err := c.play(func() {
		c.runWhile(c.unwell)
		limit := &api.Limit{Scope: &api.LimitScope{Workflow: workflow, EachKey: true}, Concurrency: 1}
		c.limits.ceilings = append(c.limits.ceilings, limit)
		c.asAuditor(func(t *task) { t.setLimit(limit) })
		c.startLoad()
		for range burst {
			c.clients[firstUserID].work((*task).useWorkflow)
		}
		c.windDown()
		c.audit()
	})
	if err != nil || c.counts["waits for a backlog"] == 0 {
		t.Errorf("after %d waits for a backlog: %v", c.counts["waits for a backlog"], err)
	}
}
