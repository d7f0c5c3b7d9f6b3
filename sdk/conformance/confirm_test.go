package conformance

import (
	"fmt"
	"sync"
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
