package conformance

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The operations go on to a second route only if their key was absent. It is, when they first read it, but no longer when
// they have the answer. So the outcome must be that of the next attempt, whose conditional put fails.
func TestARefusalThatRestsOnAStaleReadIsAConflict(t *testing.T) {
	t.Parallel()
	const operations = `{"op": "swap", "key": %[1]q}, {"op": "put", "key": %[1]q, "value": "2", "ifValue": "1"}, {"op": "put", "key": "{other}", "value": "x"}`
	c := clustertest.Start(t, cluster.Options{})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var spoiled sync.Map
		f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, _ *api.Answer) verdict {
			if query := new(api.Query); query.UnmarshalVT(call.Query) == nil && query.GetGet() != nil {
				if _, again := spoiled.LoadOrStore(query.GetGet().Key, nil); !again {
					<-user.begin(`add {"key": %q, "by": 100}`, query.GetGet().Key).answer
				}
			}
			return passOn
		}})
		misled := client{user.subject, t, with(user.options, "addr", f.first)}
		misled.begin(`transact {"steps": [%s]}`, fmt.Sprintf(operations, "{a}")).want(`error {"code": "conflict"}`)
		misled.begin("work")
		user.begin(`execute {"run": "r", "steps": [{"op": "commit", "name": "c", "steps": [%s]}]}`, fmt.Sprintf(operations, "{b}")).
			want(`error {"is": "conflict"}`)
	})
}

// The first copy of the commit applies, and its answer is lost. The second is refused by a node that has not asked the log.
// The transaction's own write has made its read stale by then, which must not pass for a conflict.
func TestATransactionInDoubtIsNotRunAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var copies atomic.Int32
		f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, a *api.Answer) verdict {
			if cmd := new(api.Command); cmd.UnmarshalVT(call.Command) != nil || len(cmd.Effects) == 0 {
				return passOn
			}
			switch copies.Add(1) {
			case 1:
				return hangUp
			case 2:
				a.Reply, a.Index = api.Errorf(api.Code_CODE_INVALID, "the command is too new").Encoded(), 0
			}
			return passOn
		}})
		misled := client{user.subject, t, with(user.options, "addr", f.first)}
		misled.begin(`transact {"steps": [{"op": "get", "key": "k"}, {"op": "add", "key": "k", "by": 1}]}`).
			want(`error {"code": "invalid", "unknown": true}`)
		user.begin(`add {"key": "k", "by": 0}`).want(`1`)
	})
}
