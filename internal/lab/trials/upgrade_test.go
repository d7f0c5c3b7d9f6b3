package trials

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/overlay"
)

const nextFormat = format.Newest + 1

// nextRelease is built from this source with one more format. In that, every entry takes a number from
// the counter, so replicas that disagreed on the format would differ at once, and a put can have a TTL.
var nextRelease = []overlay.Edit{
	{File: "internal/format/format.go", Old: fmt.Sprint("Newest = ", format.Newest), New: fmt.Sprint("Newest = ", nextFormat)},
	{File: "internal/format/shape.go", Old: "]uint32{", New: `]uint32{"keelson.v1.Put.ttl_ms": Newest,`},
	{File: "internal/view/machine.go", Old: "tx.Begin(at, term)", New: fmt.Sprintf("if tx.Begin(at, term); tx.Format == %d { tx.Next() }", nextFormat)},
}

// build makes the keelson program from edited source.
func (t *trial) build(edits []overlay.Edit) (program string) {
	t.Helper()
	root, err := filepath.Abs("../../..")
	t.check(err)
	dir := t.TempDir()
	edited, err := overlay.Write(dir, root, edits)
	t.check(err)
	program = filepath.Join(dir, "keelson")
	if output, err := exec.Command("go", "build", "-C", root, "-overlay", edited, "-o", program, "./"+process.Keelson).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

func (t *trial) restartAs(program string, nodes ...*cluster.Node) {
	t.Helper()
	for _, n := range nodes {
		n.Program = program
		t.check(n.Terminate(), n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	}
}

func (t *trial) awaitFormat(want uint32) {
	t.Helper()
	t.await(fmt.Sprint("every replica has format ", want), func() bool {
		return !slices.ContainsFunc(t.status().Nodes, func(n *api.NodeStatus) bool {
			return n.Error != "" || slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Format != want })
		})
	})
}

func TestARollingUpgradeUnderLoadCanBeTakenBackUntilTheFormatIsRaised(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 2})
	next := t.build(nextRelease)
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues, clients.Workflows, t.startWorker())
	useNewField := func() error { return texts.WithTTL(time.Hour).Put(t.ctx, t.connect(t.Nodes[0]), "k", "v") }

	t.restartAs(next, t.Nodes[:2]...)
	t.progress(load)
	t.requireSays(t.command("upgrade", nextFormat, "--force"), "node 3 knows only up to format")
	t.restartAs(next, t.Nodes[2])
	t.progress(load)
	if err := useNewField(); !errors.Is(err, keelson.ErrInvalid) || !strings.Contains(err.Error(), "keelson cluster upgrade") {
		t.Fatalf("a command of the next format gave %v", err)
	}
	t.restartAs("", t.Nodes[:2]...)
	t.progress(load)
	t.awaitFormat(format.Newest)

	t.restartAs(next, t.Nodes[:2]...)
	t.check(t.Nodes[2].Kill())
	t.requireSays(t.command("upgrade", nextFormat, "--force"), "node 3 does not say")
	t.check(t.Nodes[2].Start(t.ctx))
	t.operate("upgrade", nextFormat, "--force")
	t.check(useNewField())
	t.awaitFormat(nextFormat)
	t.progress(load)

	// Going back is now refused, and harms nothing.
	n := t.Nodes[0]
	member := t.replica(n).MemberId
	old, err := process.Program(process.Keelson)
	t.check(err, n.Terminate())
	t.requireSays(exec.CommandContext(t.ctx, old, "node", "--dir", n.Dir, "--listen", n.Addr), "upgrade this program")
	t.check(n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	if t.replica(n).MemberId != member {
		t.Error("the replica was rebuilt")
	}
	t.judge(load, history.Durable, history.Linearizable)
}
