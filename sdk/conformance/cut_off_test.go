package conformance

import (
	"sync"
	"syscall"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker/workertest"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAWorkerThatWasOnlyCutOffEndsItsSuspectsPause(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`start {"run": "suspect", "steps": [{"op": "call", "name": "suspect"}]}`).value()
		check(t, workertest.Crash(t.Context(), c.Addrs(), user.options["namespace"].(string), "script", 3, "suspect"))
		frozen := startSubject(t, sdk)
		var once sync.Once
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return false })
		p.withhold.Store(new(func(cmd *api.Command) bool {
			if len(cmd.Effects) == 1 && cmd.Effects[0].GetProbation().GetBegin() {
				once.Do(func() { _ = frozen.Signal(syscall.SIGSTOP) }) // If it fails, the pause never comes.
			}
			return false
		}))
		client{frozen, t, with(user.options, "addr", p.addr)}.begin("work")
		isPaused := func() bool { return user.begin(`describe {"run": "suspect"}`).value().(object)["status"] == "paused" }
		eventually(t, "the pause", isPaused)
		check(t, frozen.Signal(syscall.SIGCONT))
		eventually(t, "its end", func() bool { return !isPaused() })
		check(t, frozen.Kill())
	})
}
