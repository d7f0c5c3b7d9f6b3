package conformance

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

// The Go worker has each call carry its wait, and keeps the run meanwhile, but only once the cluster has a format for that.
func TestARunWithALongHistoryGoesThroughAnUpgradeAndBackToTheLastReleasesWorkers(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		c, _ := startReleasedCluster(t, process.Format5, 1)
		user := userOf(t, startSubject(t, "go"), c)
		worker := user.begin("work")
		steps := 64
		user.begin(`start {"run": "long", "steps": [%s %s {"op": "wait"}]}`,
			strings.Repeat(`{"op": "add", "name": "count", "key": "n", "by": 1},`, steps),
			strings.Repeat(`{"op": "wait"}, {"op": "call", "name": "answer"},`, 4)).value()
		awaitWait := func() {
			playText(t, fmt.Sprintf(`describe {"run": "long"} ~> {"status": "waiting", "open": ["%d wait nudge"]}`, steps), user, user)
		}
		signal := func() {
			user.begin(`signal {"run": "long", "value": "go on"}`).value()
			steps += 2
		}
		awaitWait()
		for _, stage := range []func(){
			func() {},
			func() { check(t, c.Nodes[0].Terminate()); startThisBuild(t, c.Nodes[0]) },
			func() { raise(t, c) },
			func() {
				worker.stop()
				worker = userOf(t, startReleasedSubject(t, process.LastRelease, sdk), c).begin("work")
			},
		} {
			stage()
			signal()
			awaitWait()
		}
		signal()
		if result := fmt.Sprint(user.begin(`result {"run": "long"}`).value()); strings.Count(result, "go on") != 5 {
			t.Errorf("after five signals the result is %q", result)
		}
		user.begin(`get {"key": "n"}`).want(`"64"`)
		worker.stop()
	})
}
