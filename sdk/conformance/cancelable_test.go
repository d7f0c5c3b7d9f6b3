package conformance

import (
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestACancelReachesACancelableCall(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	const (
		refund = `{"op": "compensate", "steps": [{"op": "call", "name": "refund"}]}`
		// Its error would be the step's outcome, since it is that of the last attempt.
		hangs = `{"op": "call", "name": "scan", "hang": true, "cancelable": true, "maxAttempts": 1, "catch": %v}`
	)
	// outlast lets a worker hear of a cancel: it has ended a call that was canceled later.
	outlast := func(j job, worker call) {
		j.begin(`start {"run": "later", "steps": [{"op": "call", "name": "later", "hang": true, "cancelable": true}]}`).value()
		worker.awaitEvent("called later")
		j.begin(`cancel {"run": "later"}`).value()
		worker.awaitEvent("aborted later")
	}
	cases := map[string]func(j job, worker call){
		"an error becomes the cancel's": func(j job, worker call) {
			j.start(fmt.Sprintf(hangs, true))
			worker.awaitEvent("called scan")
			j.begin(`cancel {"run": "r"}`).value()
			j.begin(`result {"run": "r"}`).want(`"caught:canceled"`)
		},
		"in a child's branch, before the refund": func(j job, worker call) {
			j.start(fmt.Sprintf(`%s, {"op": "child", "name": "kid", "run": "kid", "steps": [{"op": "parallel", "name": "all", "branches": [[%s]]}]}`,
				refund, fmt.Sprintf(hangs, false)))
			worker.awaitEvent("called scan")
			j.begin(`cancel {"run": "r"}`).value()
			worker.awaitEvent("called refund")
			at := func(event string) int {
				return slices.IndexFunc(worker.told(), func(l line) bool { return l.Event == event })
			}
			if at("aborted scan") < 0 || at("aborted scan") > at("called refund") {
				j.t.Errorf("the refund has overtaken the call: %v", worker.told())
			}
		},
		"a success is waited for and recorded": func(j job, worker call) {
			j.start(fmt.Sprintf(`%s, {"op": "call", "name": "scan", "deaf": true, "key": %q, "cancelable": true}`, refund, j.gate))
			worker.awaitEvent("called scan")
			j.begin(`cancel {"run": "r"}`).value()
			outlast(j, worker)
			if worker.hasTold("called refund") {
				j.t.Error("the refund has overtaken the call")
			}
			j.openGate()
			j.begin(`result {"run": "r"}`).want(`"ok"`)
		},
		"it can still checkpoint": func(j job, worker call) {
			j.start(j.pages(true, `, "cancelable": true`))
			worker.awaitEvent("page 2")
			j.begin(`cancel {"run": "r"}`).value()
			outlast(j, worker)
			j.openGate()
			j.begin(`result {"run": "r"}`).want(`"ok"`)
			j.wantOutput("begin", "0", "1", "2", "3")
		},
		"a compensation and a plain call go on": func(j job, worker call) {
			j.begin(`start {"run": "plain", "steps": [{"op": "call", "name": "plain", "hang": true}]}`).value()
			j.start(`{"op": "compensate", "steps": [{"op": "call", "name": "refund", "hang": true, "cancelable": true}]}, {"op": "wait"}`)
			worker.awaitEvent("called plain")
			awaitRun(j.t, c, j.client, "the wait", func(run *keelson.RunInfo) bool { return len(run.OpenSteps) > 0 })
			j.begin(`cancel {"run": "plain"}`).value()
			j.begin(`cancel {"run": "r"}`).value()
			worker.awaitEvent("called refund")
			outlast(j, worker)
			if worker.hasTold("aborted refund") || worker.hasTold("aborted plain") {
				j.t.Errorf("a call was interrupted: %v", worker.told())
			}
		},
		"a lost race": func(j job, worker call) {
			j.start(fmt.Sprintf(`{"op": "race", "name": "first", "branches": [[%s], [{"op": "wait"}]]}`, fmt.Sprintf(hangs, false)))
			worker.awaitEvent("called scan")
			j.begin(`signal {"run": "r", "value": "won"}`).value()
			j.begin(`result {"run": "r"}`).want(`"won"`)
		},
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var each all
		defer each.Wait()
		for name, play := range cases {
			each.run(t, name, func(t *testing.T) {
				j := newJob(client{s, t, newPlace(c)})
				worker := j.begin("work")
				defer worker.stop()
				play(j, worker)
			})
		}
	})
}
