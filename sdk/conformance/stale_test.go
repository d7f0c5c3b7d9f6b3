package conformance

import (
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// A run's steps may have written in any partition, whose followers may lag. So once a client has seen a run's end, in whichever
// way, only the leader can answer its next stale read.
func TestAStaleReadAfterTheEndOfARunIsLinearizable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`start {"run": "r", "steps": []}`).value()
		user.begin(`terminate {"run": "r"}`).value()

		var wasStale atomic.Bool
		endOfWait := &api.Reply{Kind: &api.Reply_Step{Step: &api.StepOutcome{Event: &api.Event{Kind: api.StepKind_STEP_KIND_WAIT}}}}
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
		p.answer.Store(new(func(_ *api.Command, query *api.Query) *api.Reply {
			if query.GetGet() != nil {
				wasStale.Store(query.Consistency == api.Consistency_CONSISTENCY_STALE)
			}
			if query.GetDescribeQueue() != nil { // A real worker would hear other news as well, so the reply is slipped to another request.
				return endOfWait
			}
			return nil
		}))
		reader := client{user.subject, t, with(user.options, "addr", p.addr)}
		readsStale := func() bool {
			reader.begin(`get {"key": "k", "stale": true}`).value()
			return wasStale.Load()
		}
		for way, sees := range map[string]func(){
			"a list": func() { reader.begin("runs").value() },
			"a signal": func() {
				reader.begin(`signal {"run": "r", "name": "s", "value": "v"}`).want(`error {"code": "run_ended"}`)
			},
			"a wait for a child": func() { reader.begin("count").await() },
			"a pause":            func() { reader.begin(`pause {"run": "r"}`).want(`error {"code": "wrong_status"}`) },
			"a start": func() {
				reader.begin(`start {"run": "r", "steps": [{"op": "now"}]}`).want(`error {"code": "already_exists"}`)
			},
		} {
			if way == "a wait for a child" && fullSDKs[sdk] == nil {
				continue // Only a worker hears of that, and a thin client that has one reads nothing stale.
			}
			if readsStale(); !readsStale() {
				t.Fatal("a stale read is linearizable for no reason")
			}
			if sees(); readsStale() {
				t.Errorf("%s has told of the run's end, and a follower may answer the next read", way)
			}
		}
	})
}
