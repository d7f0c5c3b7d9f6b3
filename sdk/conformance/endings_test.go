package conformance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// ending is one way in which code can end. Its step stands between the calls "first" and "charge".
type ending struct {
	step string
	// calls says that the step is a call which tells of itself.
	calls, fails, blocks, cancels bool
	// stops says that the step hangs until its worker is stopped.
	stops bool
}

var endings = map[string]ending{
	"a call's success":      {step: `{"op": "echo", "name": "it", "value": "done"}`},
	"a commit's success":    {step: `{"op": "add", "name": "it", "key": "n", "by": 1}`},
	"a success at last":     {step: `{"op": "call", "name": "it", "fails": 1}`, calls: true},
	"a call's failure":      {step: `{"op": "decline", "name": "it"}`, fails: true},
	"a commit's failure":    {step: `{"op": "commit", "name": "it", "steps": [{"op": "fail"}]}`, fails: true},
	"a last failure":        {step: `{"op": "call", "name": "it", "fails": 1000, "maxAttempts": 2}`, calls: true, fails: true},
	"a time-out":            {step: `{"op": "call", "name": "it", "hang": true, "timeoutMs": 50, "maxAttempts": 1}`, calls: true, fails: true},
	"an ignored time-out":   {step: `{"op": "call", "name": "it", "deaf": true, "timeoutMs": 50, "maxAttempts": 1}`, calls: true, fails: true},
	"a refusal":             {step: `{"op": "add", "name": "it", "key": "n", "by": -1, "min": 0}`, fails: true},
	"the code's failure":    {step: `{"op": "fail"}`, fails: true},
	"a cancel":              {step: `{"op": "quit", "name": "it"}`, cancels: true},
	"a stop":                {step: `{"op": "call", "name": "it", "value": "it", "maxAttempts": 1}`, calls: true, stops: true},
	"a bug":                 {step: `{"op": "bug"}`, blocks: true},
	"a bug in a call":       {step: `{"op": "flawed", "name": "it", "value": "call"}`, blocks: true},
	"a bug in a commit":     {step: `{"op": "flawed", "name": "it", "value": "commit"}`, blocks: true},
	"a result without JSON": {step: `{"op": "flawed", "name": "it", "value": "result"}`, blocks: true},
	"a misuse in a step":    {step: `{"op": "stray", "name": "it", "key": "n"}`, blocks: true},
	"a misuse in the code":  {step: `{"op": "between", "name": "it", "key": "n"}`, blocks: true},
}

func inCompensation(steps string) string {
	return list(`{"op": "compensate", "steps": [`+steps+`]}`, `{"op": "fail"}`)
}

var placesOfEndings = map[string]func(steps string) string{
	"the main line":              func(steps string) string { return steps },
	"a branch":                   func(steps string) string { return inParallel(steps) },
	"a race":                     func(steps string) string { return strings.Replace(inParallel(steps), `"parallel"`, `"race"`, 1) },
	"a compensation":             inCompensation,
	"a branch of a compensation": func(steps string) string { return inCompensation(inParallel(steps)) },
}

// play checks what comes of the ending in one place. It calls started once the run's first call has begun.
func (e ending) play(user client, where string, started func()) {
	hanging := map[bool]string{true: "it"}[e.stops]
	workers := []call{user.begin(`work {"value": %q}`, hanging)}
	user.begin(`start {"run": "r", "steps": [%s]}`, placesOfEndings[where](list(first, e.step, charge))).value()
	workers[0].awaitEvent("called first")
	started()
	if e.blocks {
		awaitBlocked(user, "r", "panic")
	} else if e.stops {
		workers[0].awaitEvent("called it")
	}
	if e.blocks || e.stops {
		workers[0].stop()
		workers = append(workers, user.begin(`work {"edition": 1}`))
	}
	compensates := strings.HasSuffix(where, "compensation")
	calls, status := "first charge", "completed"
	if e.fails {
		calls, status = "first", "failed"
	} else if compensates {
		status = "failed"
	} else if e.cancels {
		calls, status = "first", "canceled"
	}
	if e.calls {
		calls += " it"
	}
	checkCalls(user, calls, workers...)
	user.begin(`describe {"run": "r"}`).want(`{"status": "` + status + `"}`)
}

// Only what the user's code has decided is recorded. A mistake in that code blocks its run, and mended code goes on from there.
func TestEachKindOfEndingMeansTheSameInEveryPlace(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for where := range placesOfEndings {
			var plays all
			for what, ending := range endings {
				plays.run(t, where+"/"+what, func(t *testing.T) { ending.play(client{s, t, newPlace(c)}, where, func() {}) })
			}
			plays.Wait()
		}
	})
}

// Trouble that is not the code's only costs time. A freeze comes as the first run gets under way, and outlasts a lease.
func TestEachKindOfEndingMeansTheSameWhoeverIsHeldUp(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
		s, node := startSubject(t, sdk), c.Nodes[0]
		freeze := func(stop, wake func() error) func() error {
			return sync.OnceValue(func() error {
				stopped := stop()
				time.Sleep(3500 * time.Millisecond)
				return errors.Join(stopped, wake())
			})
		}
		slow := startProxy(t, node.Addr, func(*api.Command) (lose bool) {
			time.Sleep(50 * time.Millisecond)
			return false
		})
		for who, trouble := range map[string]struct {
			addr  string
			begin func() error
		}{
			"a frozen worker": {node.Addr, freeze(func() error { return s.Signal(syscall.SIGSTOP) }, func() error { return s.Signal(syscall.SIGCONT) })},
			"a frozen node":   {node.Addr, freeze(node.Pause, node.Resume)},
			"slow answers":    {slow.addr, func() error { return nil }},
		} {
			var plays all
			for what, ending := range endings {
				plays.run(t, who+"/"+what, func(t *testing.T) {
					user := client{s, t, with(newPlace(c), "addr", trouble.addr)}
					defer closeAll(user)
					ending.play(user, "the main line", func() { check(t, trouble.begin()) })
				})
			}
			plays.Wait()
		}
	})
}

// A job must become a dead letter in the end, so a bug only fails its attempt. A record is never passed over. A stop is in stop_test.go.
func TestEachKindOfEndingMeansTheSameInEveryHandler(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for _, how := range []string{"flaky", "buggy"} {
			user := client{s, t, newPlace(c)}
			user.begin(`push {"value": %q}`, how).value()
			user.begin(`consume {"count": 1, "ms": 3600000}`).want(`["~boom"]`)
			user.begin(`append {"name": "s", "values": [%q]}`, how).value()
			user.begin(`group {"name": "g", "values": ["s"], "count": 1, "fails": 1}`).want(`error {"message": "~boom"}`)
			user.begin(`group {"name": "g", "values": ["s"], "count": 1}`).want(`["s ` + how + `"]`)
		}
	})
}

// The call's next attempt is hours away, so only its run's home can take the success of the first.
func TestALateSuccessIsRecordedDuringALongBackOff(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		answered := filepath.Join(t.TempDir(), "answered")
		worker := user.begin("work")
		slow := fmt.Sprintf(`{"op": "call", "name": "slow", "deaf": true, "key": %q, "timeoutMs": 50, "ms": 36000000}`, answered)
		user.begin(`start {"run": "r", "steps": [%s]}`, list(slow, charge)).value()
		awaitRun(t, c, user, "the time-out", func(run *keelson.RunInfo) bool {
			return len(run.OpenSteps) > 0 && run.OpenSteps[0].Attempts > 0
		})
		check(t, os.WriteFile(answered, nil, 0o600))
		user.begin(`result {"run": "r"}`).want(`"ok ok"`)
		worker.stop()
	})
}

// A worker keeps a run beside its abandoned code, which may yet kill it. That must not stand in the way of its branches and children.
func TestARunStaysBesideItsAbandonedCodeButMakesWayForBranchesAndChildren(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	deaf := func(until string) string {
		return fmt.Sprintf(`{"op": "call", "name": "slow", "deaf": true, "key": %q, "timeoutMs": 50, "ms": 36000000}`, until)
	}
	abandon := func(t *testing.T, sdk, steps string) client {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin("work")
		user.begin(`start {"run": "r", "steps": [%s]}`, steps).value()
		awaitRun(t, c, user, "the time-outs", func(run *keelson.RunInfo) bool {
			failed := slices.DeleteFunc(run.OpenSteps, func(step keelson.OpenStep) bool { return step.Attempts == 0 })
			return len(failed) == strings.Count(steps, "deaf")
		})
		return user
	}
	var cases all
	defer cases.Wait()
	for sdk := range sdks {
		cases.run(t, sdk+"/a death counts", func(t *testing.T) {
			user := abandon(t, sdk, deaf(""))
			user.begin(`execute {"run": "other", "steps": [{"op": "call", "name": "long", "takesMs": 2500}]}`).value()
			check(t, user.Kill())
			awaitRun(t, c, user, "a lost lease", func(run *keelson.RunInfo) bool { return run.LostLeases > 0 })
		})
		for other, steps := range map[string]string{
			"a branch": inParallel(deaf(""), `{"op": "wait"}`),
			"a child":  list(`{"op": "spawn", "name": "kid", "run": "kid", "steps": [{"op": "wait"}]}`, deaf("")),
		} {
			cases.run(t, sdk+"/"+other+" lets the run go", func(t *testing.T) {
				awaitRun(t, c, abandon(t, sdk, steps), "the run to be let go", func(run *keelson.RunInfo) bool { return run.Worker == "" })
			})
		}
		again := strings.Replace(deaf(""), "36000000", "200", 1)
		for other, steps := range map[string]string{
			"a branch": inParallel(again),
			"a parent": list(`{"op": "spawn", "name": "kid", "run": "kid", "steps": [{"op": "wait"}]}`, again),
		} {
			cases.run(t, sdk+"/"+other+" stays in the end", func(t *testing.T) {
				user := abandon(t, sdk, steps)
				awaitRun(t, c, user, "a hold during a back-off", func(run *keelson.RunInfo) bool {
					return run.Worker != "" && run.OpenSteps[0].Attempts >= 4 && !run.OpenSteps[0].WakeAt.IsZero()
				})
				awaitRun(t, c, user, "the run to be let go again", func(run *keelson.RunInfo) bool { return run.Worker == "" })
			})
		}
		cases.run(t, sdk+"/a late success wins a race", func(t *testing.T) {
			answered := filepath.Join(t.TempDir(), "answered")
			user := abandon(t, sdk, strings.Replace(inParallel(deaf(answered), deaf("")), `"parallel"`, `"race"`, 1))
			check(t, os.WriteFile(answered, nil, 0o600))
			user.begin(`result {"run": "r"}`).want(`"ok"`)
		})
	}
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
