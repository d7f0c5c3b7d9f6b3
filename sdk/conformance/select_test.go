package conformance

import (
	"testing"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

func TestSelectsAndRacesBlockTheirRunsUntilTheRaise(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.Format5, 1)
	check(t, c.Nodes[0].Kill())
	startThisBuild(t, c.Nodes[0])
	var users []client
	for sdk := range sdks {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		users = append(users, user)
		defer user.begin("work").stop()
		user.begin(`start {"run": "select", "steps": [{"op": "call", "name": "ask"}, {"op": "select", "name": "s", "key": "n", "value": "got "}]}`).value()
		user.begin(`start {"run": "race", "steps": [{"op": "race", "name": "r", "branches": [[{"op": "wait"}], [{"op": "call", "name": "ask"}]]}]}`).value()
		user.begin(`update {"run": "select", "value": "5"}`).want(`error {"code": "invalid", "unknown": false}`)
	}
	for _, user := range users {
		awaitBlocked(user, "select", "mismatch")
		awaitBlocked(user, "race", "mismatch")
	}
	raise(t, c)
	for _, user := range users {
		user.begin(`update {"run": "select", "value": "5"}`).want(`"got 5"`)
		user.begin(`result {"run": "select"}`).want(`"ok booked"`)
		user.begin(`result {"run": "race"}`).want(`"ok"`)
	}
}
