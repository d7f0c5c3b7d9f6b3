package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson"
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

// The call's next attempt is hours away, so its run has left the worker when the first succeeds.
func TestALateSuccessIsRecordedAfterItsRunHasLeftTheWorker(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		answered := filepath.Join(t.TempDir(), "answered")
		worker := user.begin("work")
		slow := fmt.Sprintf(`{"op": "call", "name": "slow", "deaf": true, "key": %q, "timeoutMs": 50, "ms": 36000000}`, answered)
		user.begin(`start {"run": "r", "steps": [%s]}`, list(slow, charge)).value()
		awaitRun(t, c, user, "the time-out", func(run *keelson.RunInfo) bool {
			return len(run.OpenSteps) > 0 && run.OpenSteps[0].Attempts > 0 && run.Worker == ""
		})
		check(t, os.WriteFile(answered, nil, 0o600))
		user.begin(`result {"run": "r"}`).want(`"ok ok"`)
		worker.stop()
	})
}

// awaitRun waits for something about the run "r" that subjects do not tell.
func awaitRun(t *testing.T, c *cluster.Cluster, user client, what string, happened func(*keelson.RunInfo) bool) {
	t.Helper()
	observer, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Nodes[0].Addr, Namespace: user.options["namespace"].(string)})
	check(t, err)
	defer observer.Close()
	eventually(t, what, func() bool {
		run, err := observer.DescribeRun(t.Context(), "r")
		check(t, err)
		return happened(&run)
	})
}

// The consumer's next extension is refused, as if the lease had been lost.
func TestAHandlerThatHasAckedItsJobGoesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`push {"value": "a"}`).value()
		consumer := user.begin(`slowJobs {"early": true, "leaseMs": 12000, "takesMs": 5000}`)
		eventually(t, "the handler's end", func() bool { return consumer.hasTold("ended slow") || consumer.hasTold("aborted slow") })
		if consumer.hasTold("aborted slow") {
			t.Error("the handler was cut short")
		}
	})
}
