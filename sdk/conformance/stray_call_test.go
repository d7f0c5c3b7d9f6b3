package conformance

import (
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The worker never hears of the terminate, so only its own timer can end the charge.
func TestACallHasEndedBeforeItsRefundThoughItsWorkerHearsNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	faults := map[string]struct {
		answer *api.Reply
		renews bool
	}{
		"its lease lives, and its questions are refused": {&api.Reply{Error: api.Errorf(api.Code_CODE_OVERLOADED, "no room for reads")}, true},
		"a deposed leader answers its questions":         {&api.Reply{Kind: &api.Reply_Step{Step: &api.StepOutcome{RetryNow: true}}}, false},
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		var waits []func()
		for name, fault := range faults { // They take their time side by side.
			user := client{startSubject(t, sdk), t, newPlace(c)}
			var cutOff atomic.Bool // It also loses the answers to waiting claims, which would tell of the lease's end.
			p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return cutOff.Load() })
			p.withhold.Store(new(func(*api.Command) bool { return cutOff.Load() }))
			deaf := client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
			user.begin(`start {"run": "order", "steps": [
				{"op": "compensate", "steps": [{"op": "call", "name": "refund"}]},
				{"op": "child", "name": "pay", "run": "payment", "steps": [{"op": "call", "name": "charge", "hang": true, "timeoutMs": 600000}]}]}`).value()
			deaf.awaitEvent("called charge")
			playText(t, `describe {"run": "order"} ~> {"status": "waiting", "open": ["1 wait pay"]}`, user, user)

			p.answer.Store(new(func(_ *api.Command, q *api.Query) *api.Reply {
				if q.GetAwaitStep() != nil && q.GetAwaitStep().Hold.RunId == "payment" {
					return fault.answer
				}
				return nil
			}))
			cutOff.Store(!fault.renews)
			user.begin(`terminate {"run": "payment"}`).value()
			healthy := user.begin("work")
			waits = append(waits, func() {
				eventually(t, "the refund", func() bool { return deaf.hasTold("called refund") || healthy.hasTold("called refund") })
				if !deaf.hasTold("aborted charge") {
					t.Errorf("if %s, the charge goes on after its refund", name)
				}
				check(t, user.Kill())
			})
		}
		for _, wait := range waits {
			wait()
		}
	})
}
