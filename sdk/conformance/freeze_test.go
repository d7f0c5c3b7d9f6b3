package conformance

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The freeze outlasts a lease. Nobody could have renewed that, and no other node could have served the worker.
func TestAFreezeOfAllNodesCutsNoCallShort(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		c := clustertest.Start(t, cluster.Options{Nodes: 1})
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		run := user.begin(`execute {"run": "r", "steps": [{"op": "call", "name": "long", "takesMs": 7000, "timeoutMs": 600000}]}`)
		worker.awaitEvent("called long")
		check(t, c.Nodes[0].Pause())
		time.Sleep(4 * time.Second)
		check(t, c.Nodes[0].Resume())
		run.want(`"ok"`)
		if calls := len(keysOf(worker.told(), "called long")); calls != 1 {
			t.Errorf("the call was made %d times: %v", calls, worker.told())
		}
	})
}
