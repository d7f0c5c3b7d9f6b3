package conformance

import (
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// Only what the user's code has decided is recorded. A mistake in that code blocks its run, and mended code goes on from there.
func TestEachKindOfEndingMeansTheSameInEveryPlace(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	endings := map[string]struct {
		step          string
		fails, blocks bool
	}{
		"a success":            {step: `{"op": "echo", "name": "it", "value": "done"}`},
		"a step's failure":     {step: `{"op": "decline", "name": "it"}`, fails: true},
		"the code's failure":   {step: `{"op": "fail"}`, fails: true},
		"a bug":                {step: `{"op": "bug"}`, blocks: true},
		"a misuse in a step":   {step: `{"op": "stray", "name": "it", "key": "n"}`, blocks: true},
		"a misuse in the code": {step: `{"op": "between", "name": "it", "key": "n"}`, blocks: true},
	}
	places := map[string]func(steps string) string{
		"the main line":  func(steps string) string { return steps },
		"a branch":       func(steps string) string { return inParallel(steps) },
		"a race":         func(steps string) string { return strings.Replace(inParallel(steps), `"parallel"`, `"race"`, 1) },
		"a compensation": func(steps string) string { return list(`{"op": "compensate", "steps": [`+steps+`]}`, `{"op": "fail"}`) },
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for where, place := range places {
			var plays all
			for what, ending := range endings {
				plays.run(t, where+"/"+what, func(t *testing.T) {
					user := client{s, t, newPlace(c)}
					workers := []call{user.begin("work")}
					user.begin(`start {"run": "r", "steps": [%s]}`, place(list(first, ending.step, charge))).value()
					if ending.blocks {
						awaitBlocked(user, "r", "panic")
						workers[0].stop()
						workers = append(workers, user.begin(`work {"edition": 1}`))
					}
					calls, status := "first charge", "completed"
					if ending.fails {
						calls = "first"
					}
					if ending.fails || where == "a compensation" {
						status = "failed"
					}
					checkCalls(user, calls, workers...)
					user.begin(`describe {"run": "r"}`).want(`{"status": "` + status + `"}`)
				})
			}
			plays.Wait()
		}
	})
}
