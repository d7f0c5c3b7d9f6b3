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

// The proxy plays a busy leader, which refuses one kind of command.
func TestWhatABusyLeaderRefusesWaitsInTheClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	const start, signal = `start {"run": "%s", "steps": []}`, `signal {"run": "%s", "value": "go", "early": true}`
	const push, backlog = `push {"value": "%s"}`, 64
	eachSDK(t, func(t *testing.T, sdk string) {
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
