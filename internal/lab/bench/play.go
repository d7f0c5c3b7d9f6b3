package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/trust"
)

const (
	// leadTime lets every part hear when the first phase starts before it does.
	leadTime = 300 * time.Millisecond
	// drainLimit is how long after the last deadline every booking must have ended.
	drainLimit = 60 * time.Second
	// quietTime without a step, once nothing more is due, means that the rest was not observed.
	quietTime = time.Second
	// footprintEvery spaces the looks at the nodes' memory and folders.
	footprintEvery = 10 * time.Second
	// maxProfile bounds the length of a CPU profile.
	maxProfile = 30 * time.Second
)

// play goes through the phases and the drain.
func (r *run) play(ctx context.Context) error {
	lastDue := r.lastDue()
	r.source.Start = time.Now().Add(leadTime).Truncate(time.Millisecond)
	r.crew.start(r.source.Start)

	watching, stopWatching := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { r.showProgress(watching) })

	drained := make(chan struct{})
	tasks := []func() error{
		func() error { return r.meter(ctx) },
		func() error { return r.watchFootprint(ctx) },
		func() error { return r.watchLogs(ctx) },
		func() error { return r.injectFaults(ctx) },
		func() error { return r.profile(ctx) },
		func() error { return r.audit.OutrunRetention(ctx, r.source, drained) },
		func() error {
			defer close(drained)
			return r.drain(ctx, lastDue)
		},
	}
	err := parallel.Each(tasks, func(task func() error) error {
		err := task()
		if err != nil {
			r.abort(err)
		}
		return err
	})
	if err != nil {
		return err
	}
	stopWatching()
	r.say("Auditing.")
	r.drained = time.Now()
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	return r.audit.AwaitEnds(ctx, r.source, r.source.Start.Add(lastDue+drainLimit))
}

// lastDue is the last deadline of a booking or a lease, or the end of the last phase or fault.
func (r *run) lastDue() time.Duration {
	w := r.Workload
	last := max(w.Length(), w.LeasedJobs.ExpireAt.Duration())
	for _, f := range w.Faults {
		last = max(last, (f.At + f.For).Duration())
	}
	longest := workload.Seconds(max(w.Timeout[1], w.SignalAfter[1])).Duration() + w.TimeoutAlign.Duration()
	for i := r.schedule.Len() - 1; i >= 0 && r.schedule.Arrival(i)+longest > last; i-- {
		b := r.schedule.Booking(i)
		last = max(last, b.Deadline)
		if b.Signaled {
			last = max(last, b.SignalAt)
		}
	}
	return last
}

func (r *run) now() time.Duration { return time.Since(r.source.Start) }

func (r *run) sleepUntil(ctx context.Context, t time.Duration) error {
	wait.For(ctx, t-r.now())
	return context.Cause(ctx)
}

// drain returns when the observations say that all is done, or have stopped coming. The cluster has
// the last word, but asking it while bookings still run would disturb their figures.
func (r *run) drain(ctx context.Context, lastDue time.Duration) error {
	for t := r.Workload.Length(); t < lastDue+drainLimit; t += 100 * time.Millisecond {
		if err := r.sleepUntil(ctx, t); err != nil {
			return err
		}
		counts, idle := r.crew.progress()
		quiet := time.Since(counts.lastStep)
		ended := counts.ended == r.schedule.Len() && counts.jobs == r.Workload.LeasedJobs.Count && quiet > quietTime/10
		if idle && (ended || t > lastDue+quietTime && quiet > quietTime) {
			return nil
		}
	}
	r.say("The run has not drained %s after its last deadline. What is unfinished will fail the audit.", drainLimit)
	return nil
}

func (r *run) showProgress(ctx context.Context) {
	r.say("\n%6s %10s %10s %10s %22s", "second", "steps/s", "in flight", "ended", "time to reserve p50, p99")
	var before counts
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

// meter reads the cost at the edges of the phases.
func (r *run) meter(ctx context.Context) error {
	for phase := range len(r.Workload.Phases) + 1 {
		if err := r.sleepUntil(ctx, r.Workload.PhaseStart(phase)); err != nil {
			return err
		}
		cost := r.crew.cost()
		cost.Harness += part.OwnCPU()
		if r.cluster != nil {
			cost.Nodes = r.cluster.Usage()
		}
		r.costs = append(r.costs, cost)
	}
	return nil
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

// watchLogs tells whether the measured phases were long enough to pay for cutting the logs.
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
	before, after := r.logStarts(ctx, first), r.logStarts(ctx, last+1)
	r.logs.Replicas = len(before)
	for replica, start := range before {
		if after[replica] > start {
			r.logs.Truncated++
		}
	}
	return context.Cause(ctx)
}

// logStarts are the first indexes, by node and partition, when a phase begins. Nodes that are down have none.
func (r *run) logStarts(ctx context.Context, phase int) map[[2]uint32]uint64 {
	_ = r.sleepUntil(ctx, r.Workload.PhaseStart(phase))
	ctx, cancel := context.WithTimeout(ctx, aimTimeout)
	defer cancel()
	status, _ := r.admin().Status(ctx, &api.Empty{})
	starts := map[[2]uint32]uint64{}
	for _, n := range status.GetNodes() {
		for _, replica := range n.Replicas {
			if replica.Partition != 0 {
				starts[[2]uint32{n.Node.GetId(), replica.Partition}] = replica.FirstIndex
			}
		}
	}
	return starts
}

// profile has every node and part profile itself. A node that is down has no profile.
func (r *run) profile(ctx context.Context) error {
	phase := slices.IndexFunc(r.Workload.Phases, func(p workload.Phase) bool { return p.Measure })
	if r.Profiles == "" || phase < 0 {
		return nil
	}
	if err := errors.Join(os.MkdirAll(r.Profiles, 0o755), r.sleepUntil(ctx, r.Workload.PhaseStart(phase))); err != nil {
		return err
	}
	length := max(min(r.Workload.Phases[phase].Seconds.Duration()-time.Second, maxProfile), time.Second).Truncate(time.Second)
	r.crew.order(part.Order{Profile: length})
	err := parallel.Each(r.source.Driver.Layout().Nodes, func(n *api.Node) error {
		url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", trust.URL(n.Addr), length/time.Second)
		return r.download(ctx, url, "node"+fmt.Sprint(n.Id))
	})
	if err != nil {
		r.say("Some nodes have no profile: %v", err)
	}
	return nil
}

func (r *run) download(ctx context.Context, url, name string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := r.reach.HTTP(0).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("%s: %s", url, response.Status), err)
	}
	return r.saveProfile(name, profile)
}

func (r *run) saveProfile(name string, profile []byte) error {
	return os.WriteFile(filepath.Join(r.Profiles, filepath.Base(name)+".prof"), profile, 0o644)
}
