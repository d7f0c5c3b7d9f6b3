package bench

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/workloads"
)

func errorOf[T any](_ T, err error) error { return err }

// small is a workload without its closing brace.
const small = `{"shippers": 20, "trucks": 20, "truck_pallets": 30, "second_leg_share": 0.3, "duplicate_share": 0.2,
	"signal_after_s": [0, 1], "timeout_s": [0.2, 1], "stream_readers": 2, "stale_reads_per_s": 20, "workers": 2,
	"gateway": {"latency_ms": [1, 5], "fail_before": 0.1, "fail_after": 0.1, "decline": 0.2},
	"phases": [{"seconds": 3, "bookings_per_s": 60, "measure": true}]`

func options(t *testing.T, file string) Options {
	t.Helper()
	w, err := workload.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return Options{Workload: w, Nodes: 3, Partitions: 2, Dir: t.TempDir(), Progress: t.Output()}
}

func pass(t *testing.T, opts Options) *figures.Result {
	t.Helper()
	result, err := Run(t.Context(), opts)
	// A fault that waits for the cluster can outlast the load on a slow machine. Such a run has passed its audit, but
	// has not shown what it should, so the load is made longer until every fault meets it.
	for errors.Is(err, errLoadEnded) && opts.Workload.Length() < time.Minute {
		t.Log(err)
		opts.Workload.Phases[len(opts.Workload.Phases)-1].Seconds *= 2
		result, err = Run(t.Context(), opts)
	}
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed() {
		t.Fatal(result.Audit)
	}
	injected := slices.DeleteFunc(slices.Clone(result.Faults), func(f figures.Fault) bool { return f.Do == silence })
	if len(injected) != len(opts.Workload.Faults) {
		t.Errorf("%d of %d faults were injected", len(injected), len(opts.Workload.Faults))
	}
	return result
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	opts := options(t, string(workloads.Smoke))
	result := pass(t, opts)
	paid, full, declined := result.Bookings["paid"], result.Bookings["full"], result.Bookings["declined"]
	if want := opts.Workload.Schedule().Len(); min(paid, full, declined) == 0 || paid+full+declined != want {
		t.Errorf("the %d bookings ended as %v", want, result.Bookings)
	}

	text, err := json.Marshal(result)
	var fields map[string]any
	if err := errors.Join(err, json.Unmarshal(text, &fields)); err != nil {
		t.Fatal(err)
	}
	for _, field := range strings.Fields(`audit bookings.paid steps_per_s in_flight_max time_to_reserve_ms.p999 wake_lag_ms.p50
		step_ms.take.p99 step_ms.reserve.max step_ms.second_leg.max step_ms.announce.max step_ms.wait.max step_ms.charge.max
		generator_lag_ms.max lease_lag_ms longest_gap_ms cpu_s_per_1000_steps.nodes cpu_s_per_1000_steps.workers node_rss_mb_max phases seconds`) {
		var value any = fields
		for name := range strings.SplitSeq(field, ".") {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		if value == nil || value == 0.0 {
			t.Errorf("the result has %v for %s", value, field)
		}
	}
}

func TestSmokeWithWorkersInTypeScript(t *testing.T) {
	t.Parallel()
	sdk, err := process.TypeScript()
	if err != nil {
		t.Fatal(err)
	}
	smokeWith(t, "node", filepath.Join(sdk, "dist", "test", "bench-worker.js"))
}

func TestSmokeWithWorkersInPython(t *testing.T) {
	t.Parallel()
	python, err := process.Python()
	if err != nil {
		t.Fatal(err)
	}
	smokeWith(t, python, filepath.Join(filepath.Dir(python), "..", "sdk", "python", "tests", "bench_worker.py"))
}

func smokeWith(t *testing.T, workerCommand ...string) {
	opts := options(t, string(workloads.Smoke))
	opts.WorkerCommand = workerCommand
	if ended := pass(t, opts).Bookings; min(ended["paid"], ended["full"], ended["declined"]) == 0 {
		t.Errorf("the bookings ended as %v", ended)
	}
}

// TestTheNetworkDelaysEveryReservation asserts only least times, which no machine, however fast or busy, can undercut.
// Whatever the path, a push must reach a node, be committed, and reach a worker, whose swap must be committed and answered.
func TestTheNetworkDelaysEveryReservation(t *testing.T) {
	for name, c := range map[string]struct {
		network    string
		leastMs    float64
		typeScript bool
	}{
		"round trips": {network: `{"round_trip_ms": 40}`, leastMs: 4 * 40},
		"TypeScript":  {network: `{"round_trip_ms": 40}`, leastMs: 4 * 40, typeScript: true},
		"zones":       {network: `{"zone_round_trip_ms": 60}`, leastMs: 2 * 60},
		"syncs":       {network: `{"sync_ms": 60}`, leastMs: 2 * 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := options(t, small+`, "trucks": 200, "network": `+c.network+`, "phases": [{"seconds": 2, "bookings_per_s": 10, "measure": true}]}`)
			opts.Secure, opts.GeneratorZone = true, AwayFromLeader
			if c.typeScript {
				sdk, err := process.TypeScript()
				if err != nil {
					t.Fatal(err)
				}
				opts.WorkerCommand = []string{"node", filepath.Join(sdk, "dist", "test", "bench-worker.js")}
			}
			const earlyMs = 8 * 0.2 // Each of up to eight delays may end 0.2 ms early.
			if got := pass(t, opts).TimeToReserve.P50; got < c.leastMs-earlyMs {
				t.Errorf("half of the reservations took %.1f ms or less, and none can take less than %.0f", got, c.leastMs-earlyMs)
			}
		})
	}
}

func TestEveryKindOfFault(t *testing.T) {
	for name, faults := range map[string]string{
		"network": `{"at_s": 1, "do": "isolate", "who": "leader", "for_s": 2}, {"at_s": 4, "do": "isolate_one_way", "who": "leader", "for_s": 2},
			{"at_s": 7, "do": "drop_replies", "who": "all_nodes", "for_s": 2}, {"at_s": 0, "do": "skew_clock", "who": "any_node", "by_s": 3600, "for_s": 9}`,
		"disk": `{"at_s": 1, "do": "slow_disk", "who": "all_leaders", "for_s": 2}, {"at_s": 3, "do": "disk_full", "who": "leader", "for_s": 3},
			{"at_s": 8, "do": "power_loss", "who": "all_nodes", "for_s": 1}`,
		"files": `{"at_s": 2, "do": "rewind", "who": "leader", "for_s": 1}, {"at_s": 4, "do": "pause", "who": "worker", "for_s": 5},
			{"at_s": 4, "do": "stop_gateway", "for_s": 1}, {"at_s": 8, "do": "wipe", "who": "follower", "for_s": 1}`,
		"links": `{"at_s": 0.5, "do": "cut_link", "who": "two_leaders", "for_s": 1.5}, {"at_s": 3, "do": "cut_link", "who": "gateway_and_leader", "for_s": 1.5},
			{"at_s": 5, "do": "isolate_from_outsiders", "who": "leader", "for_s": 2}, {"at_s": 8, "do": "isolate", "who": "zone", "for_s": 2}`,
		"slowness": `{"at_s": 1, "do": "slow_link", "who": "leader", "by_s": 0.05, "for_s": 2}, {"at_s": 4, "do": "lossy_link", "who": "worker_node", "for_s": 4},
			{"at_s": 8, "do": "slow_disk", "who": "leader", "by_s": 0.02, "for_s": 2}`,
		"restarts": `{"at_s": 0, "do": "rolling_restart", "who": "all_leaders", "for_s": 0.5}`,
		"processes": `{"at_s": 1, "do": "pause", "who": "leader", "for_s": 2}, {"at_s": 4, "do": "kill", "who": "all_workers", "for_s": 1},
			{"at_s": 8, "do": "corrupt", "who": "leader", "for_s": 1}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pass(t, options(t, small+`, "trucks": 200, "phases": [{"seconds": 10, "bookings_per_s": 40}], "faults": [`+faults+`]}`))
		})
	}
}

func TestGuardedAddsLeasedJobsAndRetention(t *testing.T) {
	t.Parallel()
	result := pass(t, options(t, small+`, "reserve": "add", "leased_jobs": {"count": 100, "expire_at_s": 12}, "retention_s": 9,
		"phases": [{"seconds": 3, "bookings_per_s": 60, "measure": true}, {"seconds": 12, "bookings_per_s": 5, "hot_shift": 7, "measure": true}]}`))
	if result.LeaseLag.Samples != 100 || result.Bookings["full"] == 0 {
		t.Errorf("%d leases came back, and the bookings ended as %v", result.LeaseLag.Samples, result.Bookings)
	}
}

func TestARunningClusterAndPartsStartedByHand(t *testing.T) {
	t.Parallel()
	port, err := process.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	defer port.Release()
	opts := options(t, small+`}`)
	opts.Addr, opts.Listen = clustertest.Start(t, cluster.Options{Nodes: 1}).Nodes[0].Addr, port.Addr
	ledger, ended := filepath.Join(t.TempDir(), "ledger"), make(chan error)
	go func() {
		ended <- parallel.All(
			func() error { return part.RunWorker(t.Context(), port.Addr, "a") },
			func() error { return part.RunWorker(t.Context(), port.Addr, "b") },
			func() error { return part.RunGenerator(t.Context(), port.Addr) },
			func() error { return part.RunGateway(t.Context(), port.Addr, "127.0.0.1:0", ledger) },
		)
	}()
	if result := pass(t, opts); result.CPU.Nodes != nil {
		t.Errorf("the cost of somebody else's nodes is given as %v", *result.CPU.Nodes)
	} else if result.Skew != 0 {
		t.Errorf("on one machine, the audit has allowed for a skew of %v ms", result.Skew)
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}

	opts.Workload.Faults = []workload.Fault{{Do: "kill", Who: "leader"}}
	if _, err := Run(t.Context(), opts); err == nil {
		t.Error("a fault that could not be injected was skipped")
	}
}

// TestTheAuditFindsWhatIsPlanted does real damage after a good run. audit's own tests cover every check.
func TestTheAuditFindsWhatIsPlanted(t *testing.T) {
	t.Parallel()
	r := &run{Options: options(t, small+`}`)}
	r.schedule = r.Workload.Schedule()
	ctx, abort := context.WithCancelCause(t.Context())
	r.abort = abort
	defer r.close(true)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(r.setUp(ctx))
	check(r.play(ctx))
	observed, err := r.crew.finish(ctx)
	check(err)

	// Damage adds up, so each plant must break one more promise.
	var broken []string
	expect := func(promises ...string) {
		t.Helper()
		a := audit.New(r.schedule)
		check(a.AwaitEnds(ctx, r.source, time.Now().Add(DrainLimit)))
		check(a.Judge(ctx, r.source, observed))
		broken = append(broken, promises...)
		verdict := a.Verdict()
		for _, promise := range broken {
			if !strings.Contains(verdict, promise) {
				t.Errorf("the verdict has nothing on %q: %s", promise, verdict)
			}
		}
		if strings.Count(verdict, "FAILED") != len(broken) {
			t.Errorf("want %d broken promises: %s", len(broken), verdict)
		}
	}
	expect()

	paid := 0
	for receipt, _ := r.audit.Outcome(0); receipt.Status != tidewell.Paid; receipt, _ = r.audit.Outcome(paid) {
		paid++
	}
	b, client := r.schedule.Booking(paid), r.source.Client
	check(errorOf(tidewell.Capacity.Add(ctx, client, tidewell.Truck(workload.TruckName(b.Trucks()[0])), -b.Pallets)))
	expect("each truck's capacity")

	for r.source.Gateway.Charge(ctx, "another-key", r.Workload.BookingName(paid)) != nil {
		check(ctx.Err())
	}
	expect("charged once")

	stream := workload.ShipperName(0)
	info, err := tidewell.Events.Describe(ctx, client, stream)
	check(errors.Join(err, tidewell.Events.Retain(ctx, client, stream, keelson.Retention{MaxBytes: info.Bytes - 1})))
	for info.First == 0 {
		info, err = tidewell.Events.Describe(ctx, client, stream)
		check(err)
	}
	expect("each booking's events once", "every reader saw the same")
}
