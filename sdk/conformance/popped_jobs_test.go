package conformance

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// Python has no pop in a step.
func TestNoCallIsMadeForAPoppedJobThatAnotherConsumerHas(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const take = `{"op": "commit", "name": "take", "steps": [{"op": "take", "route": "depot", "ms": 1}]}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		subject := startSubject(t, sdk)
		for _, before := range []string{
			take,
			`{"op": "parallel", "name": "all", "branches": [[` + take + `], []]}`,
			take + `, {"op": "add", "name": "refused", "key": "depot", "by": 2, "max": 1, "catch": true}`,
		} {
			user := client{subject, t, newPlace(c)}
			playText(t, fmt.Sprintf(`work
push {"value": "parcel", "route": "depot"}
start {"run": "r", "steps": [%s, {"op": "wait"}, {"op": "call", "name": "deliver"}]}
event waiting nudge
pop -> {"attempt": 2}
signal {"run": "r", "value": "go"}
result {"run": "r"} -> error {"message": "~was not made"}`, before), user, user)
		}
	})
}
