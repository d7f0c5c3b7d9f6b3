package trials

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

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

// useNewField sends a command that format 5 lacks.
func (t *trial) useNewField() error {
	d, err := driver.Connect(t.ctx, driver.Options{Addrs: t.Addrs()})
	t.check(err)
	defer d.Close()
	retain := &api.Retain{Stream: "new", KeepMaxAge: true, MaxBytes: 1}
	_, err = d.Do(t.ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Retain{Retain: retain}}}})
	return err
}

func TestARollingUpgradeUnderLoadCanBeTakenBackUntilTheFormatIsRaised(t *testing.T) {
	t.Parallel()
	t.Run("from format 5", func(t *testing.T) { upgradeUnderLoad(t, process.Format5, format.Oldest) })
	t.Run("from format 9", func(t *testing.T) { upgradeUnderLoad(t, process.Format9, 9) })
	t.Run("from format 12", func(t *testing.T) { upgradeUnderLoad(t, process.Format12, 12) })
	t.Run("from format 13", func(t *testing.T) { upgradeUnderLoad(t, process.Format13, 13) })
}

func upgradeUnderLoad(tt *testing.T, release process.Release, from uint32) {
	old, noOld := release.Program(process.Keelson)
	next, noNext := process.Program(process.Keelson)
	if err := errors.Join(noOld, noNext); err != nil {
		tt.Fatal(err)
	}
	t := newTrialOf(tt, cluster.Options{Partitions: 2, Program: old})
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues, clients.Workflows, t.startWorker())
	if err := t.useNewField(); from == format.Oldest && !driver.Refusal(err).TooNew() {
		t.Fatalf("the last release answers a command of the next format with %v", err)
	}

	t.restartAs(next, t.Nodes[:2]...)
	t.progress(load)
	t.requireSays(t.command("upgrade", format.Newest, "--force"), "node 3 knows only up to format")
	t.restartAs(next, t.Nodes[2])
	t.progress(load)
	if err := t.useNewField(); from == format.Oldest && (driver.Refusal(err).GetCode() != api.Code_CODE_INVALID || !driver.Refusal(err).TooNew() ||
		!strings.Contains(err.Error(), "keelson cluster upgrade")) {
		t.Fatalf("a command of the next format gave %v", err)
	}
	t.restartAs(old, t.Nodes[:2]...)
	t.progress(load)
	t.awaitFormat(from)

	t.restartAs(next, t.Nodes[:2]...)
	t.check(t.Nodes[2].Kill())
	t.requireSays(t.command("upgrade", format.Newest, "--force"), "node 3 does not say")
	t.check(t.Nodes[2].Start(t.ctx))
	t.operate("upgrade", format.Newest, "--force")
	t.check(t.useNewField())
	t.awaitFormat(format.Newest)
	t.progress(load)

	// Going back is now refused, and harms nothing.
	n := t.Nodes[0]
	member := t.replica(n).MemberId
	t.check(n.Terminate())
	t.requireSays(exec.CommandContext(t.ctx, old, "node", "--dir", n.Dir, "--listen", n.Addr), "upgrade this program")
	t.check(n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	if t.replica(n).MemberId != member {
		t.Error("the replica was rebuilt")
	}
	t.judge(load, history.Durable, history.Linearizable)
}
