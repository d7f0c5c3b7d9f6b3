package conformance

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Those workers know nothing of the wait, and meet it here in parallel branches.
func TestTheLastReleasesWorkersCompensateOnlyAfterTheChildrenHaveEnded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		place := newPlace(c)
		user := client{startSubject(t, "go"), t, place}
		worker := client{startReleasedSubject(t, process.LastRelease, sdk), t, place}.begin("work")
		defer worker.stop()
		wantRefunds := func(n int) {
			if keys := worker.keysOf("refund"); len(keys) != n {
				t.Fatalf("the refund was made under %q, want %d calls", keys, n)
			}
		}
		user.begin(`start {"run": "parent", "steps": [
			{"op": "compensate", "steps": [{"op": "parallel", "name": "both", "branches": [
				[{"op": "call", "name": "refund"}], [{"op": "add", "name": "undo", "key": "undone", "by": 1}]]}]},
			{"op": "child", "name": "pay", "run": "slow", "steps": [{"op": "compensate", "steps": [{"op": "wait"}]}, {"op": "wait"}]}]}`).value()
		playText(t, `
describe {"run": "parent"} ~> {"open": ["1 wait pay"]}
cancel {"run": "parent"}
describe {"run": "parent"} ~> {"status": "waiting", "awaitsChildren": true}
add {"key": "undone", "by": 10} -> 10
`, user, user)
		wantRefunds(0)
		awaitStarted(user, "slow")
		playText(t, `
terminate {"run": "slow"}
result {"run": "parent"} -> error {"is": "canceled"}
get {"key": "undone"} -> "11"
`, user, user)
		worker.awaitEvent("called refund")
		wantRefunds(1)
	})
}

func TestADetachedChildBlocksItsParentUntilTheRaise(t *testing.T) {
	t.Parallel()
	eachFullSDK(t, func(t *testing.T, sdk string) {
		c, _ := startReleasedCluster(t, process.Format5, 1)
		user := userOf(t, startSubject(t, sdk), c)
		defer user.begin("work").stop()
		block := func(run string) {
			user.begin(`start {"run": %q, "steps": [
				{"op": "compensate", "steps": [{"op": "add", "name": "undo", "key": "undone", "by": 1}]},
				{"op": "spawn", "name": "audit", "run": "%[1]s/audit", "detached": true, "steps": [{"op": "wait"}]}, {"op": "wait"}]}`, run).value()
			awaitBlocked(user, run, "mismatch")
		}
		block("old node")
		check(t, c.Nodes[0].Terminate())
		startThisBuild(t, c.Nodes[0])
		block("new node")
		raise(t, c)
		for _, run := range []string{"old node", "new node"} {
			playText(t, strings.ReplaceAll(`
describe {"run": "RUN"} ~> {"open": ["1 wait nudge"]}
terminate {"run": "RUN"}
signal {"run": "RUN/audit", "value": "still here", "early": true}
result {"run": "RUN/audit"} -> "still here"
`, "RUN", run), user, user)
		}
		user.begin(`add {"key": "undone", "by": 10}`).want("10")
	})
}

// The results of the children overrun the history and its reserve. The run gets them all, and is blocked at its next step.
func TestTheLastReleasesWorkersAreBlockedByAFullHistoryAndStillCompensate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		place := newPlace(c)
		user := client{startSubject(t, "go"), t, place}
		defer client{startReleasedSubject(t, process.LastRelease, sdk), t, place}.begin("work").stop()
		var branches, open []string
		for i := range 12 {
			branches = append(branches, fmt.Sprintf(`[{"op": "child", "name": "pay", "run": "%d", "steps": [{"op": "wait"}, {"op": "large", "count": 1000000}]}]`, i))
			open = append(open, `"~wait pay"`)
		}
		user.begin(`start {"run": "parent", "steps": [
			{"op": "compensate", "steps": [{"op": "add", "name": "undo", "key": "undone", "by": 1}]},
			{"op": "parallel", "name": "all", "branches": [%s]}, {"op": "sleep", "name": "nap", "ms": 1}]}`, strings.Join(branches, ", ")).value()
		playText(t, `describe {"run": "parent"} ~> {"open": [`+strings.Join(open, ", ")+`]}`, user, user)
		for i := range branches {
			user.begin(`signal {"run": "%d", "value": "go", "early": true}`, i).value()
		}
		awaitBlocked(user, "parent", "too_large")
		playText(t, `
add {"key": "undone", "by": 10} -> 10
cancel {"run": "parent"}
result {"run": "parent"} -> error {"is": "canceled"}
get {"key": "undone"} -> "11"
`, user, user)
	})
}
