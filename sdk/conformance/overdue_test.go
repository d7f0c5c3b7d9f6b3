package conformance

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/node/nodetest"
)

var sitOutDefaults = flag.Bool("sit-out-defaults", false, "also run the test that waits five minutes for a call's default time-out")

func TestTheDefaultTimeOutAbandonsNoCall(t *testing.T) {
	if !*sitOutDefaults {
		t.Skip("it takes five minutes, and needs -sit-out-defaults")
	}
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	var cases all
	defer cases.Wait()
	for sdk := range sdks {
		cases.run(t, sdk, func(t *testing.T) { outlastTheDefault(t, client{startSubject(t, sdk), t, newPlace(c)}) })
	}
}

// A Python worker has its node's default, which can be made shorter in this process. The other SDKs do the same in their own tests.
func TestAShortenedDefaultTimeOutAbandonsNoCallInPython(t *testing.T) {
	was := worker.DefaultCallTimeout
	worker.DefaultCallTimeout = 50 * time.Millisecond
	t.Cleanup(func() { worker.DefaultCallTimeout = was })
	c := nodetest.Start(t, nodetest.Options{Partitions: 1})
	outlastTheDefault(t, client{startSubject(t, "python"), t, object{"addr": c.Addrs[0], "namespace": "overdue"}})
}

// outlastTheDefault has three calls ignore their default time-out. One then succeeds, one's run is canceled, and one loses a race.
func outlastTheDefault(t *testing.T, user client) {
	operator, err := keelson.Connect(t.Context(), keelson.Options{Addr: user.options["addr"].(string), Namespace: user.options["namespace"].(string)})
	check(t, err)
	defer operator.Close()
	answered := filepath.Join(t.TempDir(), "answered")
	defer user.begin("work").stop()
	deaf := func(until string) string {
		return fmt.Sprintf(`{"op": "call", "name": "slow", "deaf": true, "key": %q, "maxAttempts": 1}`, until)
	}
	user.begin(`start {"run": "slow", "steps": [%s]}`, deaf(answered)).value()
	user.begin(`start {"run": "canceled", "steps": [%s]}`, deaf("")).value()
	user.begin(`start {"run": "loser", "steps": [{"op": "race", "name": "first", "branches": [[%s], [{"op": "wait"}]]}]}`, deaf("")).value()
	time.Sleep(worker.DefaultCallTimeout)
	eventually(t, "three failing runs", func() bool {
		overdue := 0
		for run, err := range operator.Runs(t.Context(), keelson.RunFilter{Failing: true}) {
			check(t, err)
			for _, step := range run.OpenSteps {
				if step.Attempts == 0 && strings.Contains(step.LastError, "and is waited for") {
					overdue++
				}
			}
		}
		return overdue == 3
	})
	user.begin(`cancel {"run": "canceled"}`).value()
	user.begin(`result {"run": "canceled"}`).want(`error {"message": "*"}`)
	user.begin(`signal {"run": "loser", "value": "won"}`).value()
	user.begin(`result {"run": "loser"}`).want(`"won"`)
	check(t, os.WriteFile(answered, nil, 0o600))
	user.begin(`result {"run": "slow"}`).want(`"ok"`)
}

// The call that is still under way has the default time-out, so only the lost race ends it in time.
func TestARaceIsWonBesideAnAbandonedCall(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		defer user.begin("work").stop()
		user.begin(`start {"run": "r", "steps": [{"op": "race", "name": "first", "branches": [[{"op": "call", "name": "road", "hang": true}], ` +
			`[{"op": "call", "name": "rail", "deaf": true, "timeoutMs": 50, "maxAttempts": 1, "catch": true}, {"op": "amount"}], [{"op": "wait"}]]}]}`).value()
		awaitRun(t, c, user, "the abandoned call's failure", func(run *keelson.RunInfo) bool { return run.Steps > 0 })
		user.begin(`signal {"run": "r", "value": "won"}`).value()
		user.begin(`result {"run": "r"}`).want(`"won"`)
	})
}

// Only the branch whose code has been abandoned can end the call that hangs, and it needs further attempts and steps for that.
func TestBranchesGoOnBesideAHungCallAfterCodeWasAbandoned(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const hung, fallback = `{"op": "call", "name": "road", "hang": true}`, `{"op": "call", "name": "list price"}`
	deaf := func(op string, attempts int) string {
		return fmt.Sprintf(`{"op": %q, "name": "rail", "deaf": true, "timeoutMs": 50, "maxAttempts": %d, "catch": true}`, op, attempts)
	}
	cases := map[string]string{
		"call":    fmt.Sprintf(`[%s, %s]`, deaf("call", 2), fallback),
		"commit":  fmt.Sprintf(`[%s, %s]`, deaf("commit", 2), fallback),
		"sibling": fmt.Sprintf(`[%s], [{"op": "sleep", "name": "patience", "ms": 4000}, %s]`, deaf("call", 0), fallback),
		"loser": fmt.Sprintf(`[{"op": "race", "name": "inner", "branches": [[%s], [{"op": "sleep", "name": "patience", "ms": 500}]]}, %s]`,
			deaf("call", 0), fallback),
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		defer user.begin("work").stop()
		for run, branches := range cases {
			user.begin(`start {"run": %q, "steps": [{"op": "race", "name": "first", "branches": [[%s], %s]}]}`, run, hung, branches).value()
		}
		for run, want := range map[string]string{"call": "caught: ok", "commit": "caught: ok", "sibling": "ok", "loser": "ok"} {
			user.begin(`result {"run": %q}`, run).want(strconv.Quote(want))
		}
	})
}
