//go:build open

package conformance

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAPythonCallOutlastsItsWorkersLink(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	user := client{startSubject(t, "python"), t, newPlace(c)}
	p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return false })
	worker := client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
	user.begin(`start {"run": "r", "steps": [{"op": "call", "name": "slow", "takesMs": 5000}]}`).value()
	worker.awaitEvent("called slow")
	p.thin.cutWorkers()
	user.begin(`result {"run": "r"}`).want(`"ok"`)
	if calls := len(keysOf(worker.told(), "called slow")); calls != 1 {
		t.Errorf("the call was made %d times", calls)
	}
}
