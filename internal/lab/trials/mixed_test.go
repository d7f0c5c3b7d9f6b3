package trials

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// mixed is a cluster of the last release under load, whose first node has been upgraded.
type mixed struct {
	*trial
	old, next string
	load      *clients.Load
}

func newMixed(tt *testing.T) mixed {
	old, noOld := process.Format5.Program(process.Keelson)
	next, noNext := process.Program(process.Keelson)
	if err := errors.Join(noOld, noNext); err != nil {
		tt.Fatal(err)
	}
	t := mixed{trial: newTrialOf(tt, cluster.Options{Partitions: 2, Program: old}), old: old, next: next}
	t.load = t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues, clients.Workflows, clients.Outboxes, t.startWorker())
	t.restartAs(next, t.Nodes[0])
	t.progress(t.load)
	return t
}

func (t mixed) cutPower(nodes ...*cluster.Node) {
	t.Helper()
	t.check(parallel.Each(nodes, func(n *cluster.Node) error { return errors.Join(n.Kill(), n.Reboot()) }))
	t.check(parallel.Each(nodes, func(n *cluster.Node) error { return n.Start(t.ctx) }))
}

// keepDeciding is an operator after a loss. A run of an older format gives its children keys by their steps' numbers, so one that
// starts a child only after the raise is paused over keys that may be new. No release ends that, so those runs alone are resumed, once each.
func (t mixed) keepDeciding() {
	t.keepReleasing(t.Addrs())
	client, resumed := t.connect(t.Nodes[0]), map[string]bool{}
	t.keepDoing(func(ctx context.Context) {
		for run, err := range client.Runs(ctx, keelson.RunFilter{Status: keelson.RunPaused}) {
			if err != nil || resumed[run.ID] || run.Workflow != "errand" && run.Workflow != "chore" {
				continue
			}
			if run.Err != nil && strings.Contains(run.Err.Error(), "may be new") {
				resumed[run.ID] = client.ResumeRun(ctx, run.ID) == nil
			}
		}
	})
}

func (t mixed) raiseAndJudge() {
	t.Helper()
	t.operate("upgrade", format.Newest, "--force")
	t.awaitFormat(format.Newest)
	t.progress(t.load)
	t.judge(t.load, history.Durable, history.Linearizable)
}

func TestAnUpgradeGoesOnAfterAPowerCutAndAVouchHalfway(tt *testing.T) {
	t := newMixed(tt)
	t.cutPower(t.Nodes...)
	t.progress(t.load)
	t.check(t.AwaitCaughtUp(t.ctx), t.Nodes[2].Kill())
	t.progress(t.load)
	t.cutPower(t.Nodes[:2]...)
	t.await("every group waits for a vouch", func() bool { return len(t.status().Standstill.GetGroups()) == 3 })
	t.operate("vouch --all --without 3 --force --addr", t.Nodes[1].Addr+","+t.Nodes[0].Addr) // The first does not know this request.
	t.keepDeciding()
	t.progress(t.load)
	t.check(t.Nodes[2].Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	t.restartAs(t.old, t.Nodes[0])
	t.restartAs(t.next, t.Nodes...)
	t.raiseAndJudge()
}

func TestTheLastReleaseGoesOnFromWhatAnUpgradedHeirHasRecovered(tt *testing.T) {
	t := newMixed(tt)
	heir := t.Nodes[0]
	t.check(t.Nodes[2].Kill())
	t.progress(t.load)
	t.check(t.Nodes[1].Kill())
	t.recoverWithout(t.Nodes[1:]...)
	t.keepDeciding()
	for _, heir.Program = range []string{t.old, t.next} {
		t.progress(t.load)
		t.check(heir.Kill(), heir.Start(t.ctx))
	}
	t.check(t.Nodes[1].Start(t.ctx), t.Nodes[2].Start(t.ctx))
	t.await("the nodes that were given up have ended", func() bool { return t.Nodes[1].Ended() && t.Nodes[2].Ended() })
	t.addNodes(2)
	t.awaitNoOperation()
	t.restartAs(t.next, t.Members()[1:]...)
	t.raiseAndJudge()
}

func TestARaiseOutlivesAPowerCutAmidASplitAndAMove(tt *testing.T) {
	t := newMixed(tt)
	t.addNodes(1)
	t.restartAs(t.next, t.Members()[1:]...)
	t.operate("split 1 --no-wait")
	t.operate("drain 2 --no-wait")
	t.operate("upgrade", format.Newest, "--force")
	t.cutPower(t.Members()...)
	t.progress(t.load)
	t.awaitNoOperation()
	t.awaitFormat(format.Newest)
	backup := filepath.Join(t.TempDir(), "backup")
	t.keelson("backup", backup, "--addr", strings.Join(t.Addrs(), ","))
	t.keelson("backup", "verify", backup)
	t.judge(t.load, history.Durable, history.Linearizable)
}
