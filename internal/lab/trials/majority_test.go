package trials

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// recoverWithout does as the report says, once the survivors miss their leaders.
func (t *trial) recoverWithout(lost ...*cluster.Node) {
	t.Helper()
	var ids []uint32
	for _, n := range lost {
		ids = append(ids, n.ID())
	}
	slices.Sort(ids)
	confirm := strings.TrimSpace(strings.Trim(fmt.Sprint(ids), "[]") + " --force")
	t.await("the report names the lost nodes", func() bool { return t.says(t.command("recover"), "keelson cluster recover "+confirm) })
	t.operate("recover", confirm)
}

// keepReleasing is an operator who releases the runs whose idempotency keys are in doubt, until the trial ends.
func (t *trial) keepReleasing(addrs []string) {
	program, err := process.Program(process.Keelson)
	t.check(err)
	t.keepDoing(func(ctx context.Context) {
		_ = exec.CommandContext(ctx, program, "workflow", "release", "--addr", strings.Join(addrs, ",")).Run()
	})
}

// keepResumingRivals resumes, once each, the runs whose keys may be new because the load has called their start again without a key.
// A recovery cannot know which call has come first. Any other run must go on by a release.
func (t *trial) keepResumingRivals(client *keelson.Client, load *clients.Load) {
	resumed := map[string]bool{}
	t.keepDoing(func(ctx context.Context) {
		for run, err := range client.Runs(ctx, keelson.RunFilter{Status: keelson.RunPaused}) {
			if err != nil || resumed[run.ID] || run.Err == nil || !strings.Contains(run.Err.Error(), "may be new") {
				continue
			}
			starts := 0
			for _, op := range load.Ops() {
				if op.Kind == history.Start && op.Name == run.ID {
					starts++
				}
			}
			t.Logf("the keys of %s may be new, after %d calls of its start", run.ID, starts)
			resumed[run.ID] = starts > 1 && client.ResumeRun(ctx, run.ID) == nil
		}
	})
}

// keepDoing repeats an operator's chore, which may fail while nodes are down. A run that stays paused fails the trial.
func (t *trial) keepDoing(chore func(context.Context)) {
	ctx, stop := context.WithCancel(t.ctx)
	var doing sync.WaitGroup
	t.Cleanup(func() { stop(); doing.Wait() })
	doing.Go(func() {
		for ; ctx.Err() == nil; wait.For(ctx, 500*time.Millisecond) {
			chore(ctx)
		}
	})
}

// The first node dies well before the second, so the survivor has every write, and every promise must hold.
func TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 2, Faulty: true})
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues, clients.Workflows, clients.Outboxes, t.startWorker())
	second, first, survivor := t.roles()
	t.check(texts.Put(t.ctx, t.connect(survivor), "k", "old"), first.Kill())
	t.progress(load)
	t.requireSays(t.command("recover", first.ID(), "--force"), "nothing to recover")

	heal := t.isolate(survivor)
	t.requireSays(t.command("recover", first.ID(), second.ID(), "--force"), "cannot be given up")
	t.check(second.Kill(), heal(t.ctx))
	before := t.NewestLayout(t.ctx).Version
	t.await("the report is given", func() bool { return t.says(t.command("recover"), "Nothing has been changed") })
	t.requireSays(t.command("recover", first.ID(), "--force"), "give it up too")
	if t.NewestLayout(t.ctx).Version != before {
		t.Fatal("the layout has changed without a recovery")
	}
	t.recoverWithout(first, second)
	t.keepReleasing(t.Addrs())
	t.keepResumingRivals(t.connect(survivor), load)
	t.progress(load)
	t.check(texts.Put(t.ctx, t.connect(survivor), "k", "new"))

	// The two are a majority of every old group, and their machines vouch for their disks.
	answers := make(chan string, 2)
	for _, n := range []*cluster.Node{first, second} {
		go func() {
			var answer string
			for answer == "" && !n.Ended() && t.ctx.Err() == nil {
				answer = t.ask(n, "k", true)
			}
			answers <- answer
		}()
	}
	t.check(parallel.Each([]*cluster.Node{first, second}, func(n *cluster.Node) error { return n.Start(t.ctx) }))
	if answer := <-answers + <-answers; answer != "" {
		t.Fatalf("a node that was given up has answered %q", answer)
	}

	t.addNodes(2)
	t.awaitNoOperation()
	t.requireShape(3, 2)
	t.check(survivor.Kill())
	t.progress(load)
	t.check(survivor.Start(t.ctx))
	t.judge(load, history.Durable, history.Linearizable)
}

// The directory and partition 1 are on the other three nodes, and never stop.
func TestAfterARecoveryThatLosesWritesNothingWaitsForEver(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 6, Partitions: 2})
	load := t.startLoad(clients.Workflows, clients.Outboxes, t.startWorker())
	hosts, key := t.Hosts(2), clients.KeyIn(t.Layout.Partition(2), "k")
	client := t.connect(t.Hosts(1)[0])
	t.check(texts.Put(t.ctx, client, key, "kept"), t.AwaitCaughtUp(t.ctx), hosts[0].Kill())
	t.progress(load)
	t.check(texts.Put(t.ctx, client, key, "lost"))
	lost, err := texts.Lookup(t.ctx, client, key)
	t.check(err, hosts[1].Kill(), hosts[2].Kill(), hosts[0].Start(t.ctx))
	t.recoverWithout(hosts[1], hosts[2])

	// This client has seen an index, and a version, that the heir never reached.
	if text, err := texts.Get(t.ctx, client, key, keelson.GetOptions{Stale: true}); text != "kept" {
		t.Fatalf("the key holds %q: %v", text, err)
	}
	t.check(texts.Put(t.ctx, client, key, "new"))
	if now, err := texts.Lookup(t.ctx, client, key); now.Version <= lost.Version {
		t.Fatalf("version %d comes after %d: %v", now.Version, lost.Version, err)
	}
	t.progress(load)
	load.Close()
	var open []keelson.RunInfo
	defer func() {
		for _, run := range open[:min(len(open), 10)] {
			ctx, cancel := context.WithTimeout(context.Background(), chance) // The trial's own has ended.
			h, err := client.RunHistory(ctx, run.ID)
			cancel()
			t.Logf("one of %d runs that have not ended: %+v\nits history: %+v (error: %v)", len(open), run, h, err)
		}
	}()
	t.await("every run has ended", func() bool {
		open = t.resumeAll(client)
		return len(open) == 0
	})
	t.awaitNoOperation()
	t.requireShape(4, 2)
}

// resumeAll is an operator who would rather do a step twice than not at all, and who sends again the
// signals that are waited for. It returns the runs that have not ended.
func (t *trial) resumeAll(client *keelson.Client) (open []keelson.RunInfo) {
	for run, err := range client.Runs(t.ctx, keelson.RunFilter{}) {
		t.check(err)
		if run.Status == keelson.RunPaused {
			t.Log("resume", run.ID, run.Err)
			// The load's last resume may have landed since the list was read, and the run may have ended.
			if err := client.ResumeRun(t.ctx, run.ID); !errors.Is(err, keelson.ErrWrongStatus) {
				t.check(err)
			} else if now, unread := client.DescribeRun(t.ctx, run.ID); unread != nil || now.Status == keelson.RunPaused {
				t.check(err, unread)
			}
		}
		if slices.ContainsFunc(run.OpenSteps, func(step keelson.OpenStep) bool { return step.Signal == "nudge" }) {
			_, _ = keelson.NewSignal[string]("nudge").Send(t.ctx, client, run.ID, "", keelson.SignalOptions{}) // it may have ended since
		}
		if run.EndedAt.IsZero() {
			open = append(open, run)
		}
	}
	return open
}

func TestAPartitionIsRecoveredAtEachStageOfASplit(tt *testing.T) {
	tt.Parallel()
	for _, name := range []string{"split/getting ready", "split/divided"} {
		tt.Run(name, func(tt *testing.T) {
			t := newTrialOf(tt, cluster.Options{})
			leader, follower, survivor := t.roles()
			client := t.connect(survivor) // It lives through the split and the recovery.
			for i := range 50 {
				t.check(texts.Put(t.ctx, client, fmt.Sprint("k", i), "kept"))
			}
			t.check(t.AwaitCaughtUp(t.ctx))
			t.operate("split 1 --no-wait")
			t.await("the stage is reached", func() bool {
				layout := t.NewestLayout(t.ctx)
				return stages[name](layout, layout.Partition(1), 0) || len(layout.Partitions) == 3
			})
			t.check(leader.Kill(), follower.Kill())
			t.recoverWithout(leader, follower)
			t.addNodes(2)
			t.awaitNoOperation()
			t.requireShape(3, 2)
			for i := range 50 {
				if text, err := texts.Get(t.ctx, client, fmt.Sprint("k", i)); text != "kept" {
					t.Fatalf("key %d holds %q: %v", i, text, err)
				}
			}
		})
	}
}

// No node is given up here: they all answer, with nothing on their disks.
func TestADirectoryWithNoCopyLeftIsMadeAnewFromTheLayout(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{})
	t.operate("configure --watch-window 77s")
	t.await("every node has the layout", func() bool {
		return !slices.ContainsFunc(t.status().Nodes, func(n *api.NodeStatus) bool { return n.LayoutVersion < 2 })
	})
	for _, n := range t.Nodes {
		t.check(n.Terminate(), os.RemoveAll(filepath.Join(n.Dir, fmt.Sprint("partition-", directory.ID))))
	}
	t.check(parallel.Each(t.Nodes, func(n *cluster.Node) error { return n.Start(t.ctx) }))
	t.recoverWithout()
	t.awaitNoOperation()
	t.requireShape(3, 1)
	t.requireSays(t.command("configure --run-retention 1h"), "1m17s")
}
