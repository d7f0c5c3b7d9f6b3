package trials

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/overlay"
)

// plantedBug overflows the stack, which no recover survives, whenever a key whose name ends in "poison" is put.
// For one that ends in "axe", the process gets SIGKILL, which it cannot tell from an operator's.
var plantedBug = []overlay.Edit{
	{File: "internal/core/view/commands.go", Old: "case *api.Effect_Put:", New: "case *api.Effect_Put: overflowOn(kind.Put.Key); killOn(kind.Put.Key);"},
	{File: "internal/core/view/guard.go", Old: `"runtime/debug"`, New: `"runtime/debug"; "strings"; "syscall"`},
	{File: "internal/core/view/guard.go", Old: "func recoverBug(", New: `
		func init() { debug.SetMaxStack(32 << 20) }
		func overflowOn(key string) { if len(key) > 6 && key[len(key)-6:] == "poison" { overflowOn(key); overflowOn(key) } }
		func killOn(key string) { for strings.HasSuffix(key, "axe") { syscall.Kill(syscall.Getpid(), syscall.SIGKILL) } }
		func recoverBug(`},
}

// keyIn is a key of one partition, whose name has this ending.
func (t *trial) keyIn(partition uint32, ending string) string {
	p := t.NewestLayout(t.ctx).Partition(partition)
	for i := 0; ; i++ {
		if slot := api.RouteSlot(api.DefaultNamespace, fmt.Sprint("r", i)); p.Slot <= slot && slot < p.SlotEnd {
			return fmt.Sprintf("{r%d}/%s", i, ending)
		}
	}
}

// restartCrashed plays the service manager until something has happened.
func (t *trial) restartCrashed(what string, happened func() bool) {
	t.Helper()
	t.await(what, func() bool {
		for _, n := range t.Nodes {
			if crash := n.Excuse(); crash != nil {
				_ = n.Start(t.ctx) // It fails if this node or another dies meanwhile, as they are expected to.
			}
		}
		return t.Crash() == nil && happened()
	})
}

// awaitQuarantine returns the entry for which most of partition 1's replicas stay closed, once the others have no leader.
func (t *trial) awaitQuarantine() (index uint64) {
	t.Helper()
	t.restartCrashed("most replicas are quarantined", func() bool {
		closed, idle := 0, 0
		for _, r := range t.Replicas(t.ctx, 1) {
			if r.Quarantine != nil {
				closed, index = closed+1, r.Quarantine.Item.Index
			} else if r.Holding != nil && r.Leader == 0 && r.CommitIndex == r.AppliedIndex {
				idle++
			}
		}
		return closed >= 2 && closed+idle == len(t.Nodes)
	})
	return index
}

// page is what a node serves at a path.
func (t *trial) page(n *cluster.Node, path string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.ctx, http.MethodGet, "http://"+n.Addr+path, nil)
	t.check(err)
	response, err := http.DefaultClient.Do(request)
	t.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	t.check(err)
	return string(text)
}

func (t *trial) quarantinedNode() *cluster.Node {
	return t.Nodes[slices.IndexFunc(t.Nodes, func(n *cluster.Node) bool { return t.replica(n).GetQuarantine() != nil })]
}

func TestACommandThatKillsItsReplicasIsRefusedAndNothingElseIsLost(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 2})
	t.restartAs(t.build(plantedBug), t.Nodes...)
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues, clients.Workflows, t.startWorker())
	client, poison := t.connect(t.Nodes[0]), t.keyIn(1, "poison")
	answer := make(chan error, 1)
	go func() { answer <- texts.Put(t.ctx, client, poison, "x") }()

	index := t.awaitQuarantine()
	t.check(texts.Put(t.ctx, client, t.keyIn(2, "other"), "the other partition serves"))
	t.requireSays(t.command("status"), fmt.Sprintf("entry %d has killed this node twice, in command", index))
	for _, n := range t.Nodes {
		t.await("every node is ready for a load balancer", func() bool { return !strings.Contains(t.page(n, "/readyz"), "not ready") })
	}
	closed := t.quarantinedNode()
	if series := fmt.Sprintf(`keelson_replica_quarantined_entry{partition="1"} %d`, index); !strings.Contains(t.page(closed, "/metrics"), series) {
		t.Errorf("the metrics lack %s", series)
	}

	// A reboot neither ends the quarantine nor loses the proof that the entry was never applied.
	t.check(closed.Kill(), closed.Reboot())
	t.requireSays(t.command("refuse", 1, index), fmt.Sprintf("node %d does not say whether it has applied", closed.ID()))
	t.check(closed.Start(t.ctx))
	t.await("the node is quarantined again", func() bool { return t.replica(closed).GetQuarantine() != nil })

	t.requireSays(t.command("refuse", 1, index+1), "no replica of partition 1 is quarantined for entry")
	t.operate("refuse", 1, index)
	if err := <-answer; err == nil || !strings.Contains(err.Error(), "an operator has had this refused") {
		t.Errorf("the command's sender got %v", err)
	}
	if got := t.ask(t.Nodes[0], poison, false); got != "absent" && got != "" {
		t.Errorf("the refused command has written %q", got)
	}
	t.progress(load)

	// A replica that replays the entry refuses it again, also in a build in which it would now succeed.
	t.check(t.AwaitCaughtUp(t.ctx))
	member := t.replica(closed).MemberId
	closed.Program = ""
	t.check(closed.Kill(), closed.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	if t.replica(closed).MemberId != member {
		t.Error("the replica was rebuilt")
	}
	t.judge(load, history.Durable, history.Linearizable)
}

// The step's worker is replaced during the outage, so only the log can keep the next one from sending the same effects.
func TestAStepThatKillsItsPartitionFailsInItsRun(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 2})
	t.restartAs(t.build(plantedBug), t.Nodes...)
	client, flow := t.connect(t.Nodes[0]), keelson.NewWorkflow[string, string]("poisoner")
	startWorker := func() (stop func()) {
		worker := keelson.NewWorker(client, keelson.WorkerOptions{})
		flow.Handle(worker, func(run *keelson.Run, key string) (string, error) {
			_, err := keelson.Commit(run, "put", func(tx *keelson.Tx) (bool, error) { return true, texts.PutTx(tx, key, "x") })
			return fmt.Sprint(err), nil
		})
		ctx, cancel := context.WithCancel(t.ctx)
		var running sync.WaitGroup
		running.Go(func() { _ = worker.Run(ctx) }) // If it fails, the run does not end.
		stop = func() { cancel(); running.Wait() }
		t.Cleanup(stop)
		return stop
	}
	stop := startWorker()
	for _, home := range []uint32{1, 2} {
		id := t.keyIn(home, "run")
		var starting sync.WaitGroup
		starting.Go(func() { _, _ = flow.Start(t.ctx, client, id, t.keyIn(1, "poison")) }) // Its answer may be lost with the nodes.

		index := t.awaitQuarantine()
		stop()
		t.requireSays(t.command("refuse", 1, index), "refuses a workflow's step")
		stop = startWorker()
		starting.Wait()
		if told, err := flow.Await(t.ctx, client, id); err != nil || !strings.Contains(told, "an operator has had this refused") {
			t.Fatalf("with the run in partition %d, the step gave %q, and the run %v", home, told, err)
		}
		t.check(t.AwaitCaughtUp(t.ctx))
	}
}

func TestAnEntryThatAReplicaHasAppliedCannotBeRefused(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{})
	weak, poison := t.Nodes[2], t.keyIn(1, "poison")
	weak.Program = t.build(plantedBug)
	t.check(weak.Terminate(), texts.Put(t.ctx, t.connect(t.Nodes[0]), poison, "acknowledged"))
	_ = weak.Start(t.ctx) // It may die before it answers.
	t.restartCrashed("the node with the bug is quarantined", func() bool { return t.replica(weak).GetQuarantine() != nil })

	t.requireSays(t.command("refuse", 1, t.replica(weak).Quarantine.Item.Index, "--force"), "so clients may have heard of it")
	weak.Program = ""
	t.check(weak.Terminate(), weak.Start(t.ctx))
	t.operate("reopen", 1)
	t.check(t.AwaitCaughtUp(t.ctx))
	t.await("the replica has the write", func() bool { return t.ask(weak, poison, true) == "acknowledged" })
}

func TestFiveKillsWithinOneEntryBeginNoQuarantine(tt *testing.T) {
	memoryKills := func() string {
		counts, _ := os.ReadFile("/proc/vmstat")
		return string(regexp.MustCompile(`oom_kill \d+`).Find(counts))
	}
	before := memoryKills()
	t := newTrialOf(tt, cluster.Options{})
	weak, kills := t.Nodes[2], 0
	weak.Program = t.build(plantedBug)
	t.check(weak.Terminate(), texts.Put(t.ctx, t.connect(t.Nodes[0]), t.keyIn(1, "axe"), "acknowledged"))
	_ = weak.Start(t.ctx) // It may die before it answers.
	t.await("the node is quarantined at last", func() bool {
		if weak.Excuse() != nil {
			kills++
			_ = weak.Start(t.ctx)
		}
		return t.Crash() == nil && t.replica(weak).GetQuarantine() != nil
	})
	if before == "" || memoryKills() != before {
		t.Skip("the kernel may have killed for memory, so the node cannot know where its kills came from")
	}
	if kills <= 5 {
		t.Errorf("%d kills have begun a quarantine", kills)
	}
}
