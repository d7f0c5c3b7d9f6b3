// Package bench runs a workload file as workloads/README.md describes: it starts the cluster and the
// parts, injects the faults, waits for the drain, audits every answer, and works out the figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/clocks"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/fill"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// startTimeout bounds the founding of a cluster, and the return of a node.
	startTimeout = 2 * time.Minute
	// auditTimeout bounds the reading of the evidence.
	auditTimeout = 15 * time.Minute
)

// Options say what to run, and where.
type Options struct {
	Workload *workload.Workload
	// Addr is a running cluster. Without it, one of Nodes and Partitions is started.
	Addr              string
	Nodes, Partitions int
	// Secure gives that one TLS and tokens. For a running cluster, they are in the environment.
	Secure bool
	// OneConnection is the SDK's option of that name, for the workers and the generator that the benchmark starts.
	OneConnection bool
	// Listen is where to wait for parts that are started by hand. Without it, they are started here.
	Listen string
	// GeneratorZone is one of Zones, or AwayFromLeader. Without it, the generator has the zone after the last worker's.
	GeneratorZone string
	// GeneratorCores is how many cores the generator has to itself, and NodeCores how many the nodes have together.
	// The calling process gives them up until the run ends.
	GeneratorCores, NodeCores int
	// LeaderZones are preferred for the leaders of a cluster that the benchmark founds.
	LeaderZones []string
	// FollowerRows is cluster.Options.Rows.
	FollowerRows []string
	// WorkerCommand starts a worker in place of `tidewell worker`, and is given the same flags.
	WorkerCommand []string
	// Drain takes the place of DrainLimit, for a run that is meant to fall behind.
	Drain time.Duration
	// PowerCut cuts the power of all nodes after the drain, so that the audit sees only what they had synced.
	PowerCut bool
	// Archive is the store to which a shipper runs meanwhile, if it has an address.
	Archive cluster.Store
	// Dir is where to make a folder for data and logs. The logs of a run that fails are kept.
	Dir string
	// Profiles is a folder for CPU profiles of the first measured phase.
	Profiles string
	// Traces is a file for figures.Run.WriteTraces.
	Traces string
	// Progress hears what happens, a line at a time.
	Progress io.Writer
}

// run is one benchmark, from setUp to close.
type run struct {
	Options
	schedule *workload.Schedule
	folder   string
	abort    context.CancelCauseFunc

	cluster     *cluster.Cluster // nil if it is somebody else's
	credentials cluster.Credentials
	reach       trust.Client
	source      audit.Source
	homes       []uint32         // each truck's partition
	shipper     *cluster.Shipper // nil without an archive
	crew        *crew
	audit       *audit.Audit
	// clocks are those of the processes that it has not started.
	clocks clocks.Set

	// allCores are those that this process had. Each list is empty unless some have been set apart.
	allCores, generatorCores, nodeCores []int

	// inPowerCut lets a test change the nodes' disks while their power is off.
	inPowerCut func() error

	costs      []figures.Cost
	stored     []int64
	stores     []figures.StoreCounts
	filled     *figures.Fill
	footprints []figures.Footprint
	logs       figures.Logs
	slow       figures.SlowEntries
	drained    time.Time

	machineEvents []figures.Event

	mu     sync.Mutex // for Progress, faults and late
	faults []figures.Fault
	late   error // of a fault that met no load
}

// Run returns a Result also for a failed audit. An error means that the run could not be carried out.
func Run(ctx context.Context, opts Options) (result *figures.Result, err error) {
	r := &run{Options: opts, schedule: opts.Workload.Schedule()}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		err = errors.Join(err, r.close(err == nil && result.Passed()), r.reuniteCores())
	}()
	if err := r.setUp(ctx); err != nil {
		return nil, err
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	if result, err = r.conclude(ctx); err == nil && result.Passed() && r.late != nil {
		return nil, r.late
	}
	return result, err
}

func (r *run) setUp(ctx context.Context) (err error) {
	if err := errors.Join(r.checkFaults(), r.checkPowerCut(), r.checkNetwork(), r.checkCold(), r.divideCores()); err != nil {
		return err
	}
	if r.folder, err = os.MkdirTemp(r.Dir, "tidewell-"); err != nil {
		return err
	}
	if err := r.reachCluster(ctx); err != nil {
		return err
	}
	if err := r.checkFilled(ctx); err != nil {
		return err
	}
	r.say("Setting up %d trucks, a gateway and %d workers for %d bookings.", r.Workload.Trucks, r.Workload.Workers, r.schedule.Len())
	layout := r.source.Driver.Layout()
	for truck := range r.Workload.Trucks {
		slot := api.NameSlot(r.source.Namespace, tidewell.Truck(workload.TruckName(truck)))
		r.homes = append(r.homes, layout.Owner(slot).Id)
	}
	if err := r.placeGenerator(ctx); err != nil {
		return err
	}
	r.audit = audit.New(r.schedule)
	if r.crew, err = r.startCrew(ctx); err != nil {
		return err
	}
	r.askClocks(ctx)
	if err := r.crew.awaitSleepers(ctx); err != nil {
		return err
	}
	addr, err := r.crew.awaitReady(ctx)
	if err == nil {
		err = r.awaitClocks(ctx)
	}
	if r.source.Gateway = gateway.NewClient(addr); err == nil && r.Archive.Address != "" {
		r.say("Shipping to %s, and waiting for a base.", r.Archive.Address)
		r.shipper, err = r.cluster.Ship(ctx, r.Archive)
	}
	return err
}

func (r *run) reachCluster(ctx context.Context) (err error) {
	addr, src := r.Addr, &r.source
	src.Namespace = api.DefaultNamespace
	if addr != "" {
		if !r.Workload.Filled() {
			src.Namespace = "tidewell-" + strconv.FormatInt(time.Now().UnixMilli(), 36)
		}
		r.say("Using the namespace %s of the cluster at %s.", src.Namespace, addr)
	} else {
		if err := r.startCluster(ctx); err != nil {
			return err
		}
		src.CheckLogs = func() error { return cluster.CheckLogs(r.cluster.All()) }
		addr, r.credentials = strings.Join(r.cluster.Addrs(), ","), r.cluster.Credentials
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if r.reach, err = r.credentials.Client(); err != nil {
		return err
	}
	if src.Driver, err = driver.Connect(ctx, driver.Options{Addrs: driver.ParseAddrs(addr), Client: r.reach}); err != nil {
		return err
	}
	if src.Client, err = keelson.Connect(ctx, r.credentials.Options(addr, src.Namespace)); err != nil {
		return err
	}
	return r.setRetention(ctx)
}

func (r *run) startCluster(ctx context.Context) (err error) {
	r.say("Starting %d nodes with %d partitions in %s.", r.Nodes, r.Partitions, r.folder)
	opts := cluster.Options{Dir: filepath.Join(r.folder, "nodes"), Nodes: r.Nodes, Partitions: r.Partitions, Secure: r.Secure, Cores: r.nodeCores}
	opts.Faulty, opts.Zones, opts.Network = needsFaultyNodes(r.Workload) || r.PowerCut, Zones, r.network()
	opts.Rows = r.FollowerRows
	opts.LeaderZones, opts.MemoryMB, opts.CachesSharedBy = r.LeaderZones, r.Workload.NodeMemoryMB, r.Workload.CachesSharedBy
	founding, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if r.cluster, err = cluster.Start(founding, opts); err != nil {
		return err
	}
	if r.Workload.Filled() {
		if r.filled, err = fill.Cluster(ctx, r.cluster, r.schedule, r.say); err != nil {
			return err
		}
	}
	settling, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return r.awaitTwoLeaders(settling)
}

func (r *run) setRetention(ctx context.Context) error {
	keep := r.Workload.Retention.Duration()
	if keep == 0 {
		return nil
	}
	r.say("Setting the whole cluster's retention to %s.", keep)
	ms := new(keep.Milliseconds())
	_, err := r.admin().Configure(ctx, &api.Configure{RunRetentionMs: ms, StreamRetentionMs: ms, IdempotencyRetentionMs: ms})
	return err
}

func (r *run) admin() apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(r.source.Driver.At())
}

// conclude audits the run, and works out its figures if it has passed.
func (r *run) conclude(ctx context.Context) (*figures.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	skew := r.noteElsewhere() // while the parts still answer
	observed, err := r.crew.finish(ctx)
	if err != nil {
		return nil, err
	}
	if r.shipper != nil {
		cost, err := r.shipper.Stop(ctx)
		if err != nil {
			return nil, err
		}
		r.say("\n%s", cost)
	}
	if r.PowerCut {
		if err := r.cutPower(ctx); err != nil {
			return nil, fmt.Errorf("the power cut before the audit: %w", err)
		}
	}
	if err := r.audit.Judge(ctx, r.source, observed); err != nil {
		return nil, fmt.Errorf("audit: %w", err)
	}
	r.auditMemory()
	took := time.Since(r.drained).Round(100 * time.Millisecond)
	r.say("\nThe audit of %d bookings took %s:\n%s\n", r.schedule.Len(), took, strings.Join(r.audit.Checklist(), "\n"))
	result := &figures.Result{Audit: r.audit.Verdict(), Faults: r.faults}
	if result.Passed() {
		home := func(truck int) uint32 { return r.homes[truck] }
		passed := figures.Run{
			Schedule: r.schedule, Timeline: observed.Timeline, Outcome: r.audit.Outcome, Home: home, Faults: r.faults, Workers: r.crew.workerNames(),
			Events: append(r.events(), r.machineEvents...),
			Costs:  r.costs, Stored: r.stored, Stores: r.stores, Footprints: r.footprints, Replicas: len(r.source.Driver.Layout().DataPartitions()[0].Nodes),
		}
		if err := r.saveTraces(passed); err != nil {
			return nil, err
		}
		result = figures.Compute(passed)
	}
	result.Partitions, result.Logs, result.Slow = len(r.source.Driver.Layout().DataPartitions()), r.logs, r.slow
	result.Fill, result.Skew = r.filled, skew.Seconds()*1000
	return result, nil
}

func (r *run) saveTraces(passed figures.Run) error {
	if r.Traces == "" {
		return nil
	}
	file, err := os.Create(r.Traces)
	if err != nil {
		return err
	}
	return errors.Join(passed.WriteTraces(file), file.Close())
}

// close ends every process. Data is always removed, since it can be very large.
func (r *run) close(passed bool) (err error) {
	r.abort(errors.New("the benchmark is over"))
	if r.crew != nil {
		r.crew.stop()
	}
	if r.shipper != nil {
		r.shipper.Close()
	}
	if r.source.Client != nil {
		_ = r.source.Client.Close()
	}
	if r.source.Driver != nil {
		_ = r.source.Driver.Close()
	}
	if r.cluster != nil {
		err = r.cluster.Close()
		if !passed {
			err = nil // a crash has already been told as the reason
		}
	}
	if r.folder == "" || passed && err == nil {
		return os.RemoveAll(r.folder)
	}
	r.say("The logs are in %s.", r.folder)
	data, _ := filepath.Glob(filepath.Join(r.folder, "nodes", "*"))
	for _, path := range append(data, r.ledger()) {
		if filepath.Ext(path) != ".log" {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (r *run) ledger() string { return filepath.Join(r.folder, "ledger") }

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}
