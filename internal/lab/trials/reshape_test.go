package trials

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// book keeps the benchmark's bookings coming, one audited run after the other, until stop is called.
func (t *trial) book() (stop func()) {
	t.Helper()
	w, err := workload.Parse([]byte(`{"shippers": 50, "trucks": 400, "truck_pallets": 60, "second_leg_share": 0.3, "duplicate_share": 0.2,
		"signal_after_s": [0, 4], "timeout_s": [1, 4], "stream_readers": 2, "stale_reads_per_s": 20, "workers": 2,
		"gateway": {"latency_ms": [1, 5], "fail_before": 0.1, "fail_after": 0.1, "decline": 0.2},
		"phases": [{"seconds": 28, "bookings_per_s": 100, "measure": true}]}`))
	t.check(err)
	enough, ended, dir := make(chan struct{}), make(chan struct{}), t.TempDir()
	go func() {
		defer close(ended)
		for {
			result, err := bench.Run(t.ctx, bench.Options{Workload: w, Addr: strings.Join(t.Addrs(), ","), Dir: dir, Progress: t.Output()})
			if err != nil || !result.Passed() {
				t.Errorf("the bookings failed: %v: %+v", err, result)
				return
			}
			select {
			case <-enough:
				return
			default:
			}
		}
	}()
	t.Cleanup(func() { <-ended })
	t.await("bookings are under way", func() bool { return t.Replicas(t.ctx, 1)[t.Nodes[0]].GetCommands() > 1500 })
	return func() {
		close(enough)
		<-ended
	}
}

func TestAClusterGrowsFromOneNodeToNineAndShrinksToThreeUnderBookings(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 1, WillGrow: true})
	stop := t.book()
	t.operate("configure --balance-after 500ms")
	t.addNodes(8)
	t.operate("replicas 3")
	t.operate("split 1")
	t.check(parallel.Each([]*exec.Cmd{t.command("split 1"), t.command("split 2")}, (*exec.Cmd).Run))
	t.await("every node has a replica, and none leads two", func() bool {
		status := t.status()
		return len(status.Operations) == 0 && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
			data := slices.DeleteFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == directory.ID })
			return len(data) == 0 || len(slices.DeleteFunc(data, func(r *api.ReplicaStatus) bool { return r.Role != "leader" })) > 1
		})
	})
	t.operate("status")
	t.requireShape(9, 4)

	// Those that go include the founder, which is the only node that the bookings were told of.
	var removals []*exec.Cmd
	for id := range 6 {
		removals = append(removals, t.command("remove", id+1))
	}
	t.check(parallel.Each(removals, (*exec.Cmd).Run))
	t.awaitNoOperation()
	t.requireShape(3, 4)
	t.operate("status")
	stop()
}

// A stage is told by the layout, and by what the replicas of its first partition report.
type stage func(layout *api.Layout, p *api.Partition, reached uint64) bool

var stages = map[string]stage{
	"drain/wished for": func(layout *api.Layout, p *api.Partition, _ uint64) bool {
		return slices.ContainsFunc(layout.Nodes, func(n *api.Node) bool { return n.Duty == api.Duty_DUTY_DRAIN && slices.Contains(p.Nodes, n.Id) })
	},
	"drain/being copied": func(_ *api.Layout, p *api.Partition, reached uint64) bool { return reached < p.Placed },
	"drain/arrived": func(_ *api.Layout, p *api.Partition, reached uint64) bool {
		return reached == p.Placed && len(p.Leaving) > 0
	},
	"split/wished for":    func(_ *api.Layout, p *api.Partition, _ uint64) bool { return p.SplitAt != 0 && !p.Splitting },
	"split/getting ready": func(_ *api.Layout, p *api.Partition, _ uint64) bool { return p.Splitting },
	"split/divided":       func(_ *api.Layout, p *api.Partition, _ uint64) bool { return p.OtherHalf != 0 },
}

func TestAnOperationOutlivesItsCommandAndItsControllerAtEachStage(tt *testing.T) {
	tt.Parallel()
	for name, at := range stages {
		tt.Run(name, func(tt *testing.T) {
			t := newTrialOf(tt, cluster.Options{Nodes: 4})
			load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues)
			// A stage is short, so the kill may come too late. Then the next operation gets one.
			for hit := false; !hit; {
				before := t.NewestLayout(t.ctx)
				if strings.HasPrefix(name, "drain") {
					node := before.Partition(1).Nodes[0]
					hit = t.interrupt(t.command("drain", node), at)
					if p := t.NewestLayout(t.ctx).Partition(1); slices.Contains(p.Nodes, node) {
						t.Fatalf("node %d was not drained: %v", node, p)
					}
					t.operate("undrain", node)
				} else {
					hit = t.interrupt(t.command("split 1 --at", before.Partition(1).SlotEnd*7/8), at)
					t.requireShape(4, len(before.Partitions))
				}
			}
			t.progress(load)
			t.judge(load, history.Durable, history.Linearizable)
		})
	}
}

// interrupt starts an operation, kills its command and the directory's leader at a stage, and waits
// for the operation to end. It tells whether the stage still lasted when the two were dead.
func (t *trial) interrupt(cmd *exec.Cmd, at stage) (hit bool) {
	t.Helper()
	inStage := func() bool {
		var reached uint64
		for _, r := range t.Replicas(t.ctx, 1) {
			reached = max(reached, r.Placed)
		}
		layout := t.NewestLayout(t.ctx)
		return at(layout, layout.Partition(1), reached)
	}
	t.check(t.AwaitHealthy(t.ctx), cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	t.await("the stage is reached or missed", func() bool { return len(ended) > 0 || inStage() })
	_ = cmd.Process.Kill() // it may have ended
	controller, err := t.Leader(t.ctx, directory.ID)
	t.check(err, controller.Kill())
	hit = inStage()
	t.Log("the command ended with:", <-ended)
	_, err = t.Leader(t.ctx, directory.ID)
	t.check(err, controller.Start(t.ctx))
	t.awaitNoOperation()
	return hit
}

func TestADeadNodeIsReplacedAndABusyPartitionIsSplit(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 6, Zones: []string{"a", "a", "b", "b", "c", "c"}})
	load := t.startLoad(clients.Keys, clients.Counters, clients.Streams, clients.Queues)
	dead, err := t.Leader(t.ctx, 1)
	t.check(err)
	t.operate("configure --replace-after 2s")
	t.check(dead.Kill())
	t.await("no partition names the dead node", func() bool {
		return !slices.ContainsFunc(t.NewestLayout(t.ctx).Partitions, func(p *api.Partition) bool {
			return slices.Contains(slices.Concat(p.Nodes, p.Leaving), dead.ID())
		})
	})
	layout := t.NewestLayout(t.ctx)
	for _, p := range layout.Partitions {
		zones := map[string]bool{}
		for _, n := range layout.Nodes {
			zones[n.Zone] = zones[n.Zone] || slices.Contains(p.Nodes, n.Id)
		}
		if !zones["a"] || !zones["b"] || !zones["c"] {
			t.Errorf("%v is only in the zones %v", p, zones)
		}
	}
	t.check(dead.Start(t.ctx))

	t.operate("configure --split-after 1s --split-commands-per-s 5")
	t.await("the partition is split", func() bool { return len(t.NewestLayout(t.ctx).DataPartitions()) > 1 })
	t.operate("configure --split-after 0")
	t.awaitNoOperation()
	t.progress(load)
	t.judge(load, history.Durable, history.Linearizable)
}
