package conformance

import (
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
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

// Each run's old code has a step of the new one's name in its place, and no version guards the change.
func TestAWorkerOfTheLastReleaseBlocksARunWithASelectOrARace(t *testing.T) {
	t.Parallel()
	c := startUnraisedCluster(t, cluster.Options{Nodes: 1})
	const (
		start  = `start {"run": %q, "steps": [{"op": "change", "count": 1, "target": 1, "old": [%s], "steps": [%s]}, {"op": "wait"}]}`
		wait   = `{"op": "wait"}`
		choose = `{"op": "select", "name": "nudge"}`
	)
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		old := client{startReleasedSubject(t, process.Format5, sdk), t, user.options}
		worker := user.begin(`work {"edition": 1}`)
		user.begin(start, "recorded", wait, choose).value()
		user.begin(start, "raced", inParallel(wait, first), `{"op": "race", "name": "p", "branches": [[`+wait+`], [`+first+`]]}`).value()
		playText(t, `meanwhile update {"run": "recorded", "value": "5"}
describe {"run": "recorded"} ~> {"open": ["1 wait nudge"]}
describe {"run": "raced"} ~> {"open": ["1 wait nudge"]}`, user, user)
		worker.stop()

		runs := map[string]string{"recorded": `"new(ignored) on"`, "raced": `"new(ok) on"`}
		worker = old.begin("work")
		for run := range runs {
			user.begin(`signal {"run": %q, "value": "on"}`, run).value()
			eventually(t, "the run to be blocked", func() bool {
				info := user.begin(`describe {"run": %q}`, run).value().(object)
				if info["status"] == "completed" || info["status"] == "failed" || info["is"] == "panic" {
					t.Fatalf("the old worker has misread the run %s: %v", run, info)
				}
				return info["is"] == "mismatch"
			})
		}
		worker.stop()
		defer user.begin(`work {"edition": 1}`).stop()
		for run, result := range runs {
			user.begin(`result {"run": %q}`, run).want(result)
		}
	})
}
