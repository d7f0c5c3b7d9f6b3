package conformance

import (
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// They start their own node, with the fixture that the SDK gives its users.
func TestPythonsOwnTests(t *testing.T) { runPytest(t, nil) }

// The SDK reads bytecode to tell whether an exception will be caught, and each version of Python changes that.
func TestTheNewestPythonUnwindsAlike(t *testing.T) {
	runPytest(t, []string{"--newest"}, "tests/test_endings.py")
}

func runPytest(t *testing.T, which []string, files ...string) {
	t.Parallel()
	python, err := process.Python()
	check(t, err)
	program, err := process.Program(process.Keelson)
	check(t, err)
	// By default, all runs of pytest on a machine share a folder, and one can fail while it cleans up after another.
	pytest := []string{"-m", "pytest", "-q", "-p", "keelson.testing", "-p", "no:cacheprovider", "--basetemp", t.TempDir()}
	node{t, "../python", ""}.run("env", slices.Concat([]string{"KEELSON_PROGRAM=" + program, python}, which, pytest, files)...)
}

func TestPythonWorksThroughTheOneNewNodeOfAnOlderCluster(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.Format5, 3)
	check(t, c.Nodes[2].Terminate())
	startThisBuild(t, c.Nodes[2])
	operate(t, c, "cluster", "wait")
	user := userOf(t, startSubject(t, "python"), c)
	var swaps []call
	for range 10 {
		swaps = append(swaps, user.begin(`transact {"steps": [{"op": "swap", "key": "{a}/first"}, {"op": "swap", "key": "{a}/second"}]}`))
	}
	for _, swap := range swaps {
		swap.value()
	}
	user.begin(`get {"key": "{a}/second"}`).want(`"10"`)
	user.begin(`push {"value": "job"}`).value()
	user.begin(`consume {"count": 1, "ms": 3600000}`).want(`["job"]`)
}

// guideWithBusyCallbacks tells of each callback that has kept the event loop busy, by a clock that a crowded machine does not advance.
const guideWithBusyCallbacks = `
import asyncio, runpy, time
def timed(handle, run=asyncio.Handle._run):
    began = time.thread_time()
    run(handle)
    if time.thread_time() - began > 0.25:
        print("busy:", handle)
asyncio.Handle._run = timed
runpy.run_path("examples/shop.py", run_name="__main__")
`

func TestThePythonGuidesProgram(t *testing.T) {
	t.Parallel()
	python, err := process.Python()
	check(t, err)
	said := node{t, "../python", clustertest.Start(t, cluster.Options{Nodes: 1}).Nodes[0].Addr}.run(python, "-X", "dev", "-c", guideWithBusyCallbacks)
	// In that mode asyncio tells of each callback that has taken 100 ms, as any may on a crowded machine.
	said = regexp.MustCompile(`Executing <.*> took [\d.]+ seconds\n`).ReplaceAllString(said, "")
	if want := "{anvil} is down to 7\n0 Sale(item='anvil', count=3)\nshipping 3 anvil\n"; said != want {
		t.Errorf("it said %q, want %q", said, want)
	}
}

// The frozen node has a copy of each add in its socket, and sends those on when it wakes.
func TestPythonLeavesAFrozenNodeWhoseLateCopiesChangeNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 2})
	user := &adder{client: client{startSubject(t, "python"), t, with(newPlace(c), "addr", c.Nodes[0].Addr)}}
	user.round()
	check(t, c.Nodes[0].Pause())
	user.round()
	user.round()
	check(t, c.Nodes[0].Resume())
	check(t, c.AwaitCaughtUp(t.Context()))
	user.round()
}

// The node goes on pinging, and its queue only looks empty.
func TestPythonLeavesANodeThatIsCutOffThoughItOnlyWaitsThere(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 2, Faulty: true})
	user := client{startSubject(t, "python"), t, with(newPlace(c), "addr", c.Nodes[0].Addr)}
	consumer := user.begin(`consume {"count": 2, "ms": 3600000}`)
	user.begin(`push {"value": "before"}`).value()
	playText(t, `count ~> {"ready": 0, "leased": 0}`, user, user)
	_, err := c.Partition(t.Context(), c.Nodes[:1], c.Nodes[1:])
	check(t, err)
	user.begin(`push {"value": "after"}`).value()
	consumer.want(`["before", "after"]`)
}

func TestAPythonWorkerOutlivesItsNode(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c *cluster.Cluster) error{
		"killed": func(c *cluster.Cluster) error { return c.Nodes[0].Kill() },
		"frozen": func(c *cluster.Cluster) error { return c.Nodes[0].Pause() },
		"cut off": func(c *cluster.Cluster) error {
			_, err := c.Partition(t.Context(), c.Nodes[:1], c.Nodes[1:])
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Partitions: 2, Faulty: true})
			user := client{startSubject(t, "python"), t, with(newPlace(c), "addr", c.Nodes[1].Addr)}
			worker := client{user.subject, t, with(user.options, "addr", c.Nodes[0].Addr)}.begin("work")
			user.begin(`start {"run": "long", "steps": [{"op": "call", "name": "long", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}]}`).value()
			worker.awaitEvent("called long")
			user.begin(everyKind).value()
			worker.awaitEvent("starting home")
			before := len(worker.told())
			check(t, harm(c))
			checkWrites(user)
			eventually(t, "the call to be made again", func() bool { return len(keysOf(worker.told()[before:], "called long")) > 0 })
			if keys := keysOf(worker.told(), "called long"); len(slices.Compact(keys)) != 1 || !worker.hasTold("aborted long") {
				t.Errorf("the call was not stopped, or had several keys: %v", worker.told())
			}
		})
	}
}

func keysOf(events []line, event string) (keys []string) {
	for _, l := range events {
		if l.Event == event {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// Each attempt outlasts a lease, so the run could never end if that were lost. The other call's time is up meanwhile, by no fault of its own.
func TestAPythonCallThatBlocksTheEventLoopKeepsItsLeaseAndCostsOthersNoAttempt(t *testing.T) {
	t.Parallel()
	user := client{startSubject(t, "python"), t, newPlace(clustertest.Start(t, cluster.Options{Nodes: 1}))}
	worker := user.begin("work")
	other := user.begin(`execute {"run": "other", "steps": [{"op": "call", "name": "other", "takesMs": 500, "timeoutMs": 10000, "maxAttempts": 1}]}`)
	worker.awaitEvent("called other")
	user.begin(`execute {"run": "r", "steps": [{"op": "call", "name": "block", "blocksMs": 12000}]}`).want(`"ok"`)
	other.want(`"ok"`)
}

// A lease that the node leaves behind runs out every time. A stall of the machine can do the same to one that it means to give up.
func TestARestartOfAPythonWorkersNodeIsNoCrashForItsRuns(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	user := client{startSubject(t, "python"), t, newPlace(c)}
	worker := user.begin("work")
	const restarts = 4
	for i := range restarts {
		began := time.Now()
		user.begin(`start {"run": "r%d", "steps": [{"op": "call", "name": "r%[1]d", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}]}`, i).value()
		called := fmt.Sprint("called r", i)
		worker.awaitEvent(called)
		check(t, c.Nodes[0].Terminate())
		held := time.Since(began)
		check(t, c.Nodes[0].Start(t.Context()))
		eventually(t, "the call to be made again", func() bool { return len(keysOf(worker.told(), called)) > 1 })
		if keys := keysOf(worker.told(), called); len(slices.Compact(keys)) != 1 {
			t.Errorf("the call had several keys: %v", worker.told())
		}
		if (captures{}).fit(t, `{"lostLeases": 0}`, user.begin(`describe {"run": "r%d"}`, i).await()) {
			return
		}
		if held < 3*time.Second { // The node gives the call one second, and the lease lasts longer than these three.
			t.Fatalf("a lease was lost, though the node had stopped %v after the run's start", held)
		}
	}
	t.Errorf("all of %d restarts have counted as crashes", restarts)
}

// The run is tried alone on its last attempt, so a crash would pause it. Its probation does not end, since the proxy keeps word of that back.
func TestARunIsNotPausedForTheLossOfAPythonWorkersNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	for range 3 { // A stall of the machine would count as the run's doing.
		user := client{startSubject(t, "python"), t, newPlace(c)}
		suspect(c, user, 2, `{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}`, "r")
		user.begin(`resume {"run": "r"}`).value()
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return false })
		var paused atomic.Bool
		p.withhold.Store(new(func(cmd *api.Command) bool {
			return !paused.Load() && len(cmd.Effects) == 1 && (cmd.Effects[0].GetProbation().GetSurvived() || cmd.Effects[0].GetYield() != nil)
		}))
		worker := client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
		isPaused := func() bool { return user.begin(`describe {"run": "r"}`).value().(object)["status"] == "paused" }
		eventually(t, "the call", func() bool { return worker.hasTold("called slow") || isPaused() })
		p.thin.cutWorkers()
		eventually(t, "the lease to expire", isPaused)
		paused.Store(true)
		for until := time.Now().Add(giveUp / 3); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			if !isPaused() {
				return
			}
		}
	}
	t.Error("the run has stayed paused")
}

// The node dies under its worker with every lease still live. One call ignores its cancel, and its run must not go on beside it.
func TestAPythonWorkerHandsItsRunsBackThroughAnotherNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	const runs = 20
	for range 3 { // A stall of the machine can still cost a lease.
		user := client{startSubject(t, "python"), t, newPlace(c)}
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return false })
		worker := client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
		user.begin(`start {"run": "deaf", "steps": [{"op": "call", "name": "deaf", "deaf": true}]}`).value()
		for i := range runs {
			user.begin(`start {"run": "r%d", "steps": [{"op": "call", "name": "slow", "hang": true}]}`, i).value()
		}
		called := func(name string, times int) func() bool {
			return func() bool { return len(keysOf(worker.told(), "called "+name)) >= times }
		}
		eventually(t, "the calls", func() bool { return called("slow", runs)() && called("deaf", 1)() })
		p.thin.cutWorkers()
		eventually(t, "the calls to be made again", func() bool { return called("slow", 2*runs)() && called("deaf", 2)() })
		kept := func(run string) bool {
			return (captures{}).fit(t, `{"lostLeases": 0}`, user.begin(`describe {"run": %q}`, run).await())
		}
		if kept("deaf") {
			t.Error("a run was handed back while its call was running")
		}
		allKept := true
		for i := range runs {
			allKept = allKept && kept(fmt.Sprint("r", i))
		}
		if allKept {
			return
		}
	}
	t.Error("runs have lost their leases each time")
}
