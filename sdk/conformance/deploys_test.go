package conformance

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// These build scripts. A call's label tells it from another of the same name.
func calling(name, label string) string {
	return fmt.Sprintf(`{"op": "call", "name": %q, "value": %q}`, name, label)
}

func list(steps ...string) string { return strings.Join(steps, ", ") }

func changed(before, after string) string {
	return fmt.Sprintf(`{"op": "change", "count": 1, "target": 2, "old": [%s], "steps": [%s]}`, before, after)
}

func inParallel(branches ...string) string {
	return fmt.Sprintf(`{"op": "parallel", "name": "p", "branches": [[%s]]}`, strings.Join(branches, "], ["))
}

var (
	charge = calling("charge", "charge")
	insure = calling("insure", "insure")
	first  = calling("first", "first")
	twin   = calling("charge", "twin")
)

// changes are scripts that differ between editions 0 and 1, with the labels of the calls that each edition makes. The
// first of the labels is the call in which that edition's worker is lost.
var changes = map[string]struct{ script, before, after string }{
	"a call in front":    {list(changed("", insure), charge), "charge", "insure charge"},
	"a commit in front":  {list(changed("", `{"op": "add", "name": "count", "key": "n", "by": 1}`), charge), "charge", "charge"},
	"the same name":      {list(changed("", twin), charge), "charge", "twin charge"},
	"a rename":           {changed(charge, calling("pay", "pay")), "charge", "pay"},
	"a removal":          {list(changed(insure, ""), charge), "insure charge", "charge"},
	"another order":      {changed(list(charge, insure), list(insure, charge)), "charge insure", "insure charge"},
	"a move":             {list(changed(charge, ""), first, changed("", charge)), "first charge", "first charge"},
	"a loop":             {list(calling("charge", "first"), changed("", twin), charge), "charge first", "twin charge first"},
	"a new branch":       {changed(inParallel(charge), inParallel(twin, charge)), "charge", "twin charge"},
	"within a branch":    {inParallel(first, list(changed("", twin), charge)), "charge first", "twin charge first"},
	"between branches":   {inParallel(list(changed(charge, ""), first), changed("", charge)), "first charge", "charge first"},
	"in a child":         {fmt.Sprintf(`{"op": "child", "name": "kid", "run": "kid", "steps": [%s, %s]}`, changed("", twin), charge), "charge", "twin charge"},
	"in a compensation":  {fmt.Sprintf(`{"op": "compensate", "steps": [%s, %s]}, {"op": "fail"}`, changed("", twin), charge), "charge", "twin charge"},
	"a new compensation": {list(fmt.Sprintf(`{"op": "compensate", "steps": [%s]}`, charge), changed("", fmt.Sprintf(`{"op": "compensate", "steps": [%s]}`, twin)), `{"op": "fail"}`), "charge", "twin charge"},
}

// loseInCall starts a script, and returns a worker that has been stopped in the middle of a call.
func loseInCall(c client, script string, edition int, labels string) call {
	label := strings.Fields(labels)[0]
	c.begin(`start {"run": "r", "steps": [%s]}`, script).value()
	worker := c.begin(`work {"edition": %d, "value": %q}`, edition, label)
	worker.awaitEvent("called " + label)
	worker.stop()
	return worker
}

func awaitBlocked(c client, run, by string) {
	c.t.Helper()
	eventually(c.t, "the run to be blocked", func() bool { return c.begin(`describe {"run": %q}`, run).value().(object)["is"] == by })
}

// checkCalls awaits the run's end, and checks that just these calls were made, each under one key of its own.
func checkCalls(c client, labels string, workers ...call) {
	c.t.Helper()
	c.begin(`result {"run": "r"}`).await()
	workers[len(workers)-1].stop()
	keys, owners := map[string]string{}, map[string]string{}
	for _, w := range workers {
		for _, l := range w.told() {
			label, called := strings.CutPrefix(l.Event, "called ")
			if !called {
				continue
			}
			if key, ok := keys[label]; ok && key != l.Key {
				c.t.Errorf("the call %q had two keys", label)
			}
			if owner, ok := owners[l.Key]; ok && owner != label {
				c.t.Errorf("the call %q got the key of %q", label, owner)
			}
			keys[label], owners[l.Key] = l.Key, label
		}
	}
	if got, want := slices.Sorted(maps.Keys(keys)), slices.Sorted(strings.FieldsSeq(labels)); !slices.Equal(got, want) {
		c.t.Errorf("the calls were %v, want %v", got, want)
	}
}

func showRunOnFailure(c client) {
	if c.t.Failed() {
		c.t.Logf("the run: %+v", c.begin(`describe {"run": "r"}`).await())
	}
}

func TestACallUnderWayKeepsItsKeyThroughADeploy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	subjects := map[string]*subject{}
	for sdk := range sdks {
		subjects[sdk] = startSubject(t, sdk)
	}
	var deploys all
	defer deploys.Wait()
	for sdk := range sdks {
		for heirSDK := range sdks {
			if !isPair(sdk, heirSDK) {
				continue
			}
			deploy := func(name string, test func(lost, heir client)) {
				deploys.run(t, fmt.Sprintf("%s/%s+%s", name, sdk, heirSDK), func(t *testing.T) {
					place := newPlace(c)
					lost, heir := client{subjects[sdk], t, place}, client{subjects[heirSDK], t, place}
					defer closeAll(lost, heir)
					defer showRunOnFailure(client{subjects["go"], t, place})
					test(lost, heir)
				})
			}
			for name, change := range changes {
				deploy(name+"/forward", func(lost, heir client) {
					old := loseInCall(lost, change.script, 0, change.before)
					checkCalls(heir, change.before, old, heir.begin(`work {"edition": 1}`))
				})
				deploy(name+"/back and forward", func(lost, heir client) {
					canary := loseInCall(lost, change.script, 1, change.after)
					old := heir.begin("work")
					awaitBlocked(heir, map[bool]string{false: "r", true: "kid"}[name == "in a child"], "mismatch")
					checkCalls(heir, change.after, canary, old, heir.begin(`work {"edition": 1}`))
					old.stop()
				})
			}
			script, after := changes["the same name"].script, changes["the same name"].after
			deploy("the question is removed", func(lost, heir client) {
				checkCalls(heir, after, loseInCall(lost, script, 1, after), heir.begin(`work {"edition": 2}`))
			})
			deploy("the question is back", func(lost, heir client) {
				checkCalls(heir, after, loseInCall(lost, script, 2, after), heir.begin(`work {"edition": 1}`))
			})
			deploy("a blocked run", func(lost, heir client) {
				script := list(`{"op": "bug"}`, strings.Replace(changed(charge, twin), `"count": 1, "target": 2`, `"count": 2`, 1))
				lost.begin(`start {"run": "r", "steps": [%s]}`, script).value()
				broken := lost.begin("work")
				awaitBlocked(lost, "r", "panic")
				broken.stop()
				checkCalls(heir, "charge", loseInCall(lost, script, 1, "charge"), heir.begin(`work {"edition": 2}`))
			})
			deploy("a signal that only the new code can read", func(lost, heir client) {
				lost.begin(`signal {"run": "r", "name": "amount", "value": "eight", "early": true}`).value()
				canary := loseInCall(lost, list(`{"op": "amount"}`, charge), 1, "charge")
				old := heir.begin("work")
				eventually(heir.t, "the old worker to try the run", func() bool {
					run := heir.begin(`describe {"run": "r"}`).value().(object)
					if fmt.Sprint(run["undelivered"]) != "0" {
						heir.t.Fatal("the signal was set aside, though a call has been made for it")
					}
					return run["is"] == "mismatch"
				})
				checkCalls(heir, "charge", canary, old, heir.begin(`work {"edition": 1}`))
				old.stop()
			})
			deploy("no version", func(lost, heir client) {
				script := list(`{"op": "call", "name": "insure", "edition": 1}`, inParallel(`{"op": "now", "edition": 1}, `+charge))
				old, changed := loseInCall(lost, script, 0, "charge"), heir.begin(`work {"edition": 1}`)
				awaitBlocked(heir, "r", "mismatch")
				changed.stop()
				checkCalls(heir, "charge", old, changed, heir.begin("work"))
			})
		}
	}
}

// Old and new workers take runs in turn. Some of those have taken a new path, and others panic in the old code.
func TestOldAndNewWorkersSideBySideNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	const nap = `{"op": "sleep", "name": "nap", "ms": 300}`
	eachSDK(t, func(t *testing.T, sdk string) {
		own := client{startSubject(t, sdk), t, newPlace(c)}
		workers := []call{own.begin("work"), own.begin("work"), own.begin("work"), own.begin(`work {"edition": 1}`)}
		var runs []call
		for i := range 60 {
			script := list(changed("", insure), nap, charge, nap)
			if i%2 == 0 {
				script = list(nap, `{"op": "bug"}`, nap)
			}
			runs = append(runs, own.begin(`execute {"run": "r%d", "steps": [%s]}`, i, script))
		}
		for _, run := range runs {
			run.value()
		}
		for _, worker := range workers {
			worker.stop()
		}
	})
}

// A worker that loses its lease just as it first runs the code leaves the run unsettled, and that rightly keeps it on the
// old path. A stall of the machine can bring that about, so the test starts runs until one is blocked and settled.
func TestABlockedRunTakesTheNewPathOfTheCodeThatMendsIt(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		c := clustertest.Start(t, cluster.Options{Nodes: 1})
		var replies firstReplies
		var firstLease, lastLease atomic.Uint64
		p := startProxy(t, c.Nodes[0].Addr, func(cmd *api.Command) bool {
			if len(cmd.Effects) == 1 && cmd.Effects[0].GetClaim() != nil {
				firstLease.CompareAndSwap(0, cmd.Effects[0].GetClaim().Lease)
				lastLease.Store(cmd.Effects[0].GetClaim().Lease)
			}
			return replies.lose(cmd)
		})
		place := with(with(newPlace(c), "namespace", api.DefaultNamespace), "addr", p.addr)
		own, runs := client{startSubject(t, sdk), t, place}, apiconnect.NewWorkflowsClient(http.DefaultClient, "http://"+c.Nodes[0].Addr)
		old, id := own.begin("work"), ""
		for i := 0; ; i++ {
			id = fmt.Sprint("r", i)
			own.begin(`start {"run": %q, "steps": [{"op": "bug"}, {"op": "change", "count": 1}]}`, id).value()
			awaitBlocked(own, id, "panic")
			info, err := runs.Describe(t.Context(), &api.DescribeRun{RunId: id})
			check(t, err)
			if !info.Unsettled {
				break
			} else if lease := lastLease.Load(); firstLease.Swap(lease) == lease {
				t.Fatalf("run %s was left unsettled by a worker that has made no call, and has kept its lease", id)
			}
		}
		old.stop()
		mended := own.begin(`work {"edition": 1}`)
		own.begin(`result {"run": %q}`, id).want(`"mended new()"`)
		mended.stop()
	})
}

func TestARunThatWaitsForAVersionSaysSoOverHTTP(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 1})
	own := client{startSubject(t, "go"), t, with(newPlace(c), "namespace", api.DefaultNamespace)}
	loseInCall(own, changes["a call in front"].script, 1, "insure")
	old := own.begin("work")
	awaitBlocked(own, "r", "mismatch")
	blocked := parse(t, `{"runs": [{"runId": "r", "needsVersion": 1, "openSteps": [{"name": "insure"}], "failure": {"kind": "KIND_MISMATCH"}}]}`)
	response, err := http.Post("http://"+c.Nodes[0].Addr+apiconnect.WorkflowsListProcedure, "application/json", strings.NewReader(`{"failing": true}`))
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	if !(captures{}).match(blocked, parse(t, string(body))) {
		t.Errorf("the failing runs are %s", body)
	}
	old.stop()
}
