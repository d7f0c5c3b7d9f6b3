package conformance

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The proxy plays a busy leader, which refuses one kind of command. A thin client knows no partitions, so its node repeats those.
func TestWhatABusyLeaderRefusesWaitsInTheClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	const start, signal = `start {"run": "%s", "steps": []}`, `signal {"run": "%s", "value": "go", "early": true}`
	const push, backlog = `push {"value": "%s"}`, 64
	eachFullSDK(t, func(t *testing.T, sdk string) {
		subject := startSubject(t, sdk)
		for paced, other := range map[string]string{push: start, start: signal, signal: push} {
			var refusals atomic.Int64
			var sentLate atomic.Bool
			p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
			p.answer.Store(new(func(cmd *api.Command, _ *api.Query) *api.Reply {
				text := string(api.Encode(cmd))
				if !strings.Contains(text, "paced-") {
					return nil
				}
				if refusals.Add(1); strings.Contains(text, "paced-late") {
					sentLate.Store(true)
				}
				return &api.Reply{Error: &api.Error{Code: api.Code_CODE_OVERLOADED, Message: "busy", LeaderCommits: true}}
			}))
			user := client{subject, t, with(newPlace(c), "addr", p.addr)}
			user.begin(other, "connects").value()
			var calls []call
			for i := range backlog {
				calls = append(calls, user.begin(paced, fmt.Sprint("paced-", i)))
			}
			eventually(t, "the first refusals", func() bool { return refusals.Load() >= backlog })
			calls = append(calls, user.begin(paced, "paced-late"))
			user.begin(other, "passes").value()
			before := refusals.Load()
			eventually(t, "more refusals", func() bool { return refusals.Load() >= before+backlog/4 })
			if sentLate.Load() {
				t.Errorf("%s was sent while the leader refused those before it", calls[backlog].asked)
			}
			p.answer.Store(nil)
			for _, k := range calls {
				k.value()
			}
		}
	})
}

// The proxy refuses the starts in one partition. Those of the same workflow in the other must go on.
func TestABacklogForOnePartitionShutsOutNoOther(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	const start = `start {"run": "%s", "steps": []}`
	for name, fault := range map[string]struct {
		refusal *api.Error
		backlog int
	}{
		"busy": {&api.Error{Code: api.Code_CODE_OVERLOADED, Message: "busy", LeaderCommits: true}, 64},
		"down": {&api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "down"}, 1100}, // Python has 1,024 requests under way at most.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSDK(t, func(t *testing.T, sdk string) {
				p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
				user := client{startSubject(t, sdk), t, with(newPlace(c), "addr", p.addr)}
				routeIn := func(half uint32) string {
					for i := 0; ; i++ {
						if route := fmt.Sprintf("{%d}", i); api.NameSlot(user.options["namespace"].(string), route)/(api.Slots/2) == half {
							return route
						}
					}
				}
				stuck, sound := routeIn(0), routeIn(1)
				var refusals atomic.Int64
				p.answer.Store(new(func(cmd *api.Command, _ *api.Query) *api.Reply {
					if !strings.Contains(string(api.Encode(cmd)), "stuck-") {
						return nil
					}
					refusals.Add(1)
					return &api.Reply{Error: fault.refusal}
				}))
				user.begin(start, sound+"connects").value()
				var calls []call
				for i := range fault.backlog {
					calls = append(calls, user.begin(start, fmt.Sprint(stuck, "stuck-", i)))
				}
				eventually(t, "the first refusals", func() bool { return refusals.Load() >= int64(fault.backlog) })
				user.begin(start, sound+"passes").value()
				p.answer.Store(nil)
				for _, k := range calls {
					k.value()
				}
			})
		})
	}
}
