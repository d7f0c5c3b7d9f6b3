package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// footprintEvery spaces the looks at the nodes' memory and folders.
const footprintEvery = 10 * time.Second

func (r *run) showProgress(ctx context.Context) {
	r.say("\n%6s %10s %10s %10s %22s", "second", "steps/s", "in flight", "ended", "time to reserve p50, p99")
	before, _ := r.crew.progress()
	for t := time.Second; r.sleepUntil(ctx, t) == nil; t += time.Second {
		now, _ := r.crew.progress()
		reserve := r.crew.takeLatency()
		r.say("%6d %10d %10d %10d %10.1f %10.1f ms", t/time.Second, now.steps-before.steps, now.taken-now.ended, now.ended, reserve.P50, reserve.P99)
		before = now
		if err := r.crash(); err != nil {
			r.abort(err)
		}
	}
}

func (r *run) crash() error {
	if r.cluster == nil {
		return r.crew.crash()
	}
	return errors.Join(r.crew.crash(), r.cluster.Crash())
}

// watchCosts reads the cost at the edges of the phases.
func (r *run) watchCosts(ctx context.Context) error {
	for phase := range len(r.Workload.Phases) + 1 {
		if err := r.sleepUntil(ctx, r.Workload.PhaseStart(phase)); err != nil {
			return err
		}
		cost := r.crew.cost()
		cost.Harness += part.OwnCPU()
		cost.Stolen = process.Stolen()
		if r.cluster != nil {
			cost.Nodes = r.cluster.Usage()
		}
		r.costs = append(r.costs, cost)
	}
	return nil
}

// watchStored reads the size of the state at the edges of the phases.
func (r *run) watchStored(ctx context.Context) error {
	sizes := map[uint32]int64{} // by partition. One that does not answer keeps its last.
	for phase := range len(r.Workload.Phases) + 1 {
		copies := map[uint32][]uint64{}
		for _, replica := range r.replicasAt(ctx, phase) {
			copies[replica.Partition] = append(copies[replica.Partition], replica.Bytes)
		}
		for partition, bytes := range copies {
			slices.Sort(bytes) // The median leaves out a copy that is being rebuilt.
			sizes[partition] = int64(bytes[len(bytes)/2])
		}
		var sum int64
		for _, size := range sizes {
			sum += size
		}
		r.stored = append(r.stored, sum)
	}
	return context.Cause(ctx)
}

// watchFootprint looks at the nodes until the last phase ends. It also tells what it sees, since a run
// that fills the disk has no figures.
func (r *run) watchFootprint(ctx context.Context) error {
	var before time.Duration
	for t := time.Duration(0); r.cluster != nil && t <= r.Workload.Length(); t += footprintEvery {
		if err := r.sleepUntil(ctx, t); err != nil {
			return err
		}
		usage := r.cluster.Usage()
		f := figures.Footprint{Second: int(t / time.Second), RSS: usage.RSSBytes >> 20}
		for _, n := range r.cluster.Nodes {
			f.Folder = max(f.Folder, n.FolderBytes()>>20)
		}
		if t > 0 {
			f.Cores = (usage.CPU - before).Seconds() / footprintEvery.Seconds()
			r.footprints = append(r.footprints, f)
			r.say("The nodes use %.1f cores, and each at most %d MB of memory and %d MB of disk.", f.Cores, f.RSS, f.Folder)
		}
		before = usage.CPU
	}
	return nil
}

// watchLogs tells whether the measured phases were long enough to pay for cutting the logs, and what made their slow entries slow.
func (r *run) watchLogs(ctx context.Context) error {
	first, last := -1, -1
	for i, p := range r.Workload.Phases {
		if p.Measure && first < 0 {
			first = i
		}
		if p.Measure {
			last = i
		}
	}
	if first < 0 {
		return nil
	}
	before, after := r.replicasAt(ctx, first), r.replicasAt(ctx, last+1)
	r.logs.Replicas = len(before)
	for replica, status := range before {
		if after[replica].GetFirstIndex() > status.FirstIndex {
			r.logs.Truncated++
		}
	}
	r.slow.Causes = map[string]figures.SlowCause{}
	for replica, status := range after {
		addSlowEntries(&r.slow, before[replica].GetLed(), status.Led)
	}
	return context.Cause(ctx)
}

// addSlowEntries adds what a replica has led between two readings. Counts that have fallen were lost in a restart.
func addSlowEntries(sum *figures.SlowEntries, before, after *api.Work) {
	for _, n := range after.GetCommits().GetCounts() {
		sum.Of += int64(n)
	}
	if before.GetCommands() > after.GetCommands() {
		before = nil
	}
	for _, n := range before.GetCommits().GetCounts() {
		sum.Of -= int64(n)
	}
	for _, now := range after.GetSlow() {
		then := new(api.SlowEntries)
		if i := slices.IndexFunc(before.GetSlow(), func(s *api.SlowEntries) bool { return s.Cause == now.Cause }); i >= 0 {
			then = before.Slow[i]
		}
		if now.Entries > then.Entries && now.TotalUs > then.TotalUs {
			cause := sum.Causes[now.Cause]
			cause.Entries += int64(now.Entries - then.Entries)
			cause.Ms += float64(now.TotalUs-then.TotalUs) / 1000
			sum.Causes[now.Cause] = cause
		}
	}
}

// replicasAt gives the statuses of the data partitions' replicas, by node and partition, when a phase begins. Nodes that are down have none.
func (r *run) replicasAt(ctx context.Context, phase int) map[[2]uint32]*api.ReplicaStatus {
	_ = r.sleepUntil(ctx, r.Workload.PhaseStart(phase))
	ctx, cancel := context.WithTimeout(ctx, aimTimeout)
	defer cancel()
	status, _ := r.admin().Status(ctx, &api.Empty{})
	statuses := map[[2]uint32]*api.ReplicaStatus{}
	for _, n := range status.GetNodes() {
		for _, replica := range n.Replicas {
			if replica.Partition != 0 {
				statuses[[2]uint32{n.Node.GetId(), replica.Partition}] = replica
			}
		}
	}
	return statuses
}
