// Package scale starts a large cluster with `keelson dev`, and shows what it costs when idle, that
// every partition serves, and how it gets over the loss of many leaders at once.
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/workloads"
)

// Options say how large the cluster is, and how long each stage of the run.
type Options struct {
	Nodes, Partitions int
	// Port is the first node's. The others follow it.
	Port int
	// Kill is how many leaders are killed, of which no two are in one group.
	Kill int
	// Workers is how many are attached with nothing to do.
	Workers int
	// Settle is how long the cluster is left alone before its idle cost is measured, and Watch for how long that is.
	Settle, Watch time.Duration
	// Bookings is for how long bookings arrive, at the rate of smoke.json.
	Bookings time.Duration
	// Dir is where to make a folder for data and logs. That of a run that fails is kept.
	Dir      string
	Progress io.Writer
}

// Result has the figures of a run in which every answer was right.
type Result struct {
	Ready time.Duration
	// Fresh is measured before any use, and Used after every partition has served and the bookings have ended.
	Fresh, Used Idle
	// Recovery is from the first kill until every partition has taken a write that began after the last.
	Recovery time.Duration
}

// The aims are for 999 nodes with 333 partitions, on one machine with 32 cores.
const (
	readyAim    = 2 * time.Minute
	memoryAim   = 60 << 20
	coresAim    = 4
	recoveryAim = 10 * time.Second
)

// Misses names the aims that were not met.
func (r *Result) Misses() error {
	var misses []error
	check := func(met bool, format string, args ...any) {
		if !met {
			misses = append(misses, fmt.Errorf(format, args...))
		}
	}
	check(r.Ready <= readyAim, "the cluster was not ready within %v", readyAim)
	check(max(r.Fresh.RSS.Most, r.Used.RSS.Most) <= memoryAim, "an idle node took more than %d MiB", memoryAim>>20)
	check(max(r.Fresh.Cores, r.Used.Cores) < coresAim, "the idle cluster took %d cores or more", coresAim)
	check(r.Recovery <= recoveryAim, "not every partition served again within %v", recoveryAim)
	return errors.Join(misses...)
}

// giveUp ends a stage that is stuck.
const giveUp = 3 * time.Minute

type run struct {
	Options
	Result
	cluster *devCluster
	// client is the one connection through which all partitions are used.
	client *keelson.Client
	routes []string // one in each partition
}

// Run fails if any answer is wrong or anything is lost. It judges no time.
func Run(ctx context.Context, opts Options) (_ *Result, err error) {
	dir, err := os.MkdirTemp(opts.Dir, "tidewell-scale-")
	if err != nil {
		return nil, err
	}
	r := &run{Options: opts, cluster: newDevCluster(dir, opts)}
	defer func() {
		if r.client != nil {
			_ = r.client.Close()
		}
		if err = errors.Join(err, r.cluster.stop()); err != nil {
			r.say("The logs are in %s.", dir)
		} else {
			err = os.RemoveAll(dir)
		}
	}()
	for _, stage := range []func(context.Context) error{r.start, r.watchFresh, r.useAll, r.book, r.watchUsed, r.watchWorkers, r.killLeaders} {
		ctx, cancel := context.WithTimeout(ctx, giveUp+opts.Settle+opts.Watch+opts.Bookings)
		err := stage(ctx)
		cancel()
		if err != nil {
			return nil, err
		}
	}
	return &r.Result, nil
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) start(ctx context.Context) error {
	began := time.Now()
	if err := r.cluster.start(ctx); err != nil {
		return err
	}
	r.Ready = time.Since(began)
	r.say("%d nodes with %d partitions were ready after %.1f s.", r.Nodes, r.Partitions, r.Ready.Seconds())
	return nil
}

func (r *run) book(ctx context.Context) error {
	w, err := workload.Parse(workloads.Smoke)
	if err != nil {
		return err
	}
	w.Faults, w.Phases[0].Seconds = nil, workload.Seconds(r.Bookings.Seconds())
	log, err := os.Create(filepath.Join(r.cluster.dir, "bookings.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	result, err := bench.Run(ctx, bench.Options{Workload: w, Addr: r.cluster.seeds(), Dir: r.cluster.dir, Progress: log})
	if err != nil {
		return fmt.Errorf("run bookings: %w", err)
	}
	if !result.Passed() {
		return fmt.Errorf("the bookings failed their audit: %s", result.Audit)
	}
	r.say("%d bookings passed their audit. Time to reserve was %.1f ms at p50, and %.1f at p99.",
		w.Schedule().Len(), result.TimeToReserve.P50, result.TimeToReserve.P99)
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	wait.For(ctx, d)
	return ctx.Err()
}
