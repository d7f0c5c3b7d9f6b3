//go:build open

package conformance

import (
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

func TestAnOlderWorkersCallOutlastsAHeldStartBesideIt(t *testing.T) {
	user := client{startSubject(t, "go"), t, newPlace(clustertest.Start(t, cluster.Options{Nodes: 1}))}
	worker := client{startReleasedSubject(t, process.Format9, "typescript"), t, user.options}.begin("work")
	user.begin(`start {"run": "r", "steps": [{"op": "parallel", "name": "both", "branches": [` +
		`[{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000}],` +
		`[{"op": "race", "name": "first", "branches": [[{"op": "wait"}], [` +
		`{"op": "compensate", "steps": [{"op": "spawn", "name": "undo", "run": "undo", "steps": []}]},` +
		`{"op": "child", "name": "kid", "run": "kid", "steps": [` +
		`{"op": "compensate", "steps": [{"op": "sleep", "name": "nap", "ms": 3000}]}, {"op": "wait"}]}]]}]]}]}`).value()
	worker.awaitEvent("called slow")
	playText(t, `describe {"run": "kid"} ~> {"open": ["0 wait nudge"]}`, user, user)
	user.begin(`signal {"run": "r", "value": "go"}`).value()
	user.begin(`result {"run": "undo"}`).value()
	if worker.hasTold("aborted slow") {
		t.Errorf("the call was cut short, and has had the keys %q", worker.keysOf("slow"))
	}
}
