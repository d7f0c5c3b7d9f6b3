package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// They start their own node, with the fixture that the SDK gives its users.
func TestPythonsOwnTests(t *testing.T) {
	t.Parallel()
	python, err := process.Python()
	check(t, err)
	program, err := process.Program(process.Keelson)
	check(t, err)
	// By default, all runs of pytest on a machine share a folder, and one can fail while it cleans up after another.
	node{t, "../python", ""}.run("env", "KEELSON_PROGRAM="+program,
		python, "-m", "pytest", "-q", "-p", "keelson.testing", "-p", "no:cacheprovider", "--basetemp", t.TempDir())
}

func TestPythonWorksThroughTheOneNewNodeOfAnOlderCluster(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.LastRelease, 3)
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

func TestThePythonGuidesProgram(t *testing.T) {
	t.Parallel()
	python, err := process.Python()
	check(t, err)
	said := node{t, "../python", clustertest.Start(t, cluster.Options{Nodes: 1}).Nodes[0].Addr}.run(python, "-X", "dev", "examples/shop.py")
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

func TestPythonTakesACertificateWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Secure: true})
	ca, err := os.ReadFile(c.Credentials.CA)
	check(t, err)
	saved := filepath.Join(t.TempDir(), "ca.crt")
	check(t, os.WriteFile(saved, fmt.Appendf(nil, "\ufeff%s", ca), 0o600))
	client{startSubject(t, "python"), t, with(newPlace(c), "ca", saved)}.begin(`get {"key": "k"}`).want(`error {"message": "~needs a token"}`)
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
