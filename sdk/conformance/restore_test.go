package conformance

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// operate runs the command line against a cluster's first node.
func operate(t *testing.T, c *cluster.Cluster, args ...string) string {
	t.Helper()
	program, err := process.Program(process.Keelson)
	check(t, err)
	out, err := exec.CommandContext(t.Context(), program, append(args, "--addr", c.Nodes[0].Addr)...).CombinedOutput()
	if err != nil {
		t.Fatalf("keelson %s: %v: %s", args, err, out)
	}
	return string(out)
}

// keysOf lists the keys under which a worker has made the calls with a label.
func (k call) keysOf(label string) (keys []string) {
	for _, l := range k.told() {
		if l.Event == "called "+label {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// Three runs are backed up before their calls, and make them in the history that is lost. After the restore the account reads
// another invoice, the booking's wait times out where it had got a signal, and the job's run reads another signal.
func TestAfterARestoreNoCallSilentlyGetsAnothersKeyAndABookingIsChargedOnce(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		old, s := clustertest.Start(t, cluster.Options{Nodes: 1}), startSubject(t, sdk)
		place, backup := newPlace(old), filepath.Join(t.TempDir(), "backup")
		user, runs := client{s, t, place}, []string{"account", "booking", "job"}
		user.begin(`start {"run": "account", "steps": [{"op": "wait"}, %s]}`, calling("charge", "account")).value()
		user.begin(`start {"run": "booking", "steps": [{"op": "wait", "ms": 300}, %s]}`, calling("charge", "booking")).value()
		user.begin(`order {"run": "job", "steps": [{"op": "wait"}, %s]}`, calling("charge", "job")).value()
		user.begin(`start {"run": "plain", "steps": [%s]}`, calling("charge", "plain")).value()
		operate(t, old, "backup", backup)
		user.begin(`signal {"run": "booking", "value": "accepted"}`).value()
		lost := user.begin("work")
		awaitStarted(user, "job")
		for _, run := range []string{"account", "job"} {
			user.begin(`signal {"run": %q, "value": "invoice-1"}`, run).value()
		}
		for _, run := range append(runs, "plain") {
			user.begin(`result {"run": %q}`, run).value()
		}
		lost.stop()

		restored := clustertest.Start(t, cluster.Options{Nodes: 1, Empty: true})
		operate(t, restored, "restore", backup, "--nodes", restored.Nodes[0].Addr)
		user = client{s, t, with(place, "addr", restored.Nodes[0].Addr)}
		worker := user.begin("work")
		awaitStarted(user, "job")
		for _, run := range []string{"account", "job"} {
			user.begin(`signal {"run": %q, "value": "invoice-2"}`, run).value()
		}
		for _, run := range runs {
			eventually(t, run+" to be held", func() bool {
				if keys := worker.keysOf(run); len(keys) > 0 {
					t.Fatalf("%s was charged under %v, and the lost history has used %v", run, keys, lost.keysOf(run))
				}
				return strings.Contains(operate(t, restored, "workflow", "describe", run, "--namespace", place["namespace"].(string)), api.KeyInDoubt)
			})
		}
		user.begin(`result {"run": "plain"}`).value() // It has learned nothing before its call, and needs nobody.

		user.begin(`start {"run": "other", "steps": [{"op": "wait"}]}`).value()
		user.begin(`pause {"run": "other"}`).value()
		if said := operate(t, restored, "workflow", "release", "--namespace", place["namespace"].(string)); !strings.Contains(said, "released 3 runs") {
			t.Fatal(said)
		}
		if result := fmt.Sprint(user.begin(`result {"run": "booking"}`).value()); !strings.Contains(result, "late") {
			t.Errorf("the booking's wait has not ended the other way: %s", result)
		}
		for _, run := range []string{"booking", "plain"} {
			if before, after := lost.keysOf(run), worker.keysOf(run); len(before) != 1 || fmt.Sprint(before) != fmt.Sprint(after) {
				t.Errorf("%s was charged under %v, and then under %v", run, before, after)
			}
		}
		worker.stop()
	})
}

func awaitStarted(c client, run string) {
	c.t.Helper()
	eventually(c.t, run+" to start", func() bool { return c.begin(`describe {"run": %q}`, run).await().Error == nil })
}

// The worker after the restore has an edition of the code with one more step before the child's start.
func TestAfterARestoreAChildHasItsKeysThoughItsParentTakesAStepMore(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		old, s := clustertest.Start(t, cluster.Options{Nodes: 1}), startSubject(t, sdk)
		place, backup := newPlace(old), filepath.Join(t.TempDir(), "backup")
		keysIn := func(c *cluster.Cluster, edition int) []string {
			user := client{s, t, with(place, "addr", c.Nodes[0].Addr)}
			worker := user.begin(`work {"edition": %d}`, edition)
			defer worker.stop()
			user.begin(`result {"run": "booking"}`).value()
			return worker.keysOf("payment")
		}
		client{s, t, place}.begin(`start {"run": "booking", "steps": [{"op": "add", "name": "note", "key": "notes", "by": 1, "edition": 1},
			{"op": "child", "name": "pay", "run": "payment", "steps": [%s]}]}`, calling("charge", "payment")).value()
		operate(t, old, "backup", backup)
		lost := keysIn(old, 0)

		restored := clustertest.Start(t, cluster.Options{Nodes: 1, Empty: true})
		operate(t, restored, "restore", backup, "--nodes", restored.Nodes[0].Addr)
		operate(t, restored, "workflow", "release", "--namespace", place["namespace"].(string))
		if again := keysIn(restored, 1); len(lost) != 1 || fmt.Sprint(again) != fmt.Sprint(lost) {
			t.Errorf("the payment was made under %v, and then under %v", lost, again)
		}
	})
}
