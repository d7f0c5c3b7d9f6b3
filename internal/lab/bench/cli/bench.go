package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/base/textfile"
	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/workloads"
)

func benchCommand() *cobra.Command {
	var (
		opts    bench.Options
		out     string
		rate    float64
		workers int
		command string
		network string
		archive string
		ended   int
		cloned  bool
	)
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload file",
		Long:  "Run a workload file, as workloads/README.md describes. The exit code is 1 if the audit fails.",
		Example: `  tidewell bench workloads/smoke.json --nodes 3 --partitions 2
  tidewell bench workloads/sprint.json --rate 24000 --json result.json --profiles profiles/
  tidewell bench workloads/lone.json --network '{"zone_round_trip_ms": 20}' --generator-zone away

  # With a running cluster, and with the parts on other machines, whose clocks must agree within 50 ms:
  tidewell bench workloads/peak.json --addr db1:7420 --listen 0.0.0.0:7500
  tidewell gateway --bench host:7500 --ledger ledger.txt
  tidewell generator --bench host:7500
  tidewell worker --bench host:7500        # as many times as the file has workers`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if opts.Workload, err = readWorkload(args[0], rate, workers, network); err != nil {
				return err
			}
			if cmd.Flags().Changed("ended") {
				opts.Workload.Ended = ended
			}
			opts.Workload.Sleeping.Cloned = opts.Workload.Sleeping.Cloned || cloned
			if err := opts.Workload.Check(); err != nil {
				return err
			}
			opts.Progress, opts.WorkerCommand = cmd.OutOrStdout(), strings.Fields(command)
			if !cmd.Flags().Changed("generator-cores") && opts.Listen == "" {
				opts.GeneratorCores = bench.GeneratorCoresFor(opts.Workload, opts.NodeCores)
			}
			if opts.Archive.Address = archive; archive == "local" {
				var stop func()
				if opts.Archive, stop, err = localBucket(); err != nil {
					return err
				}
				defer stop()
			}
			result, err := bench.Run(cmd.Context(), opts)
			if err != nil {
				return err
			}
			if result.Figures != nil {
				result.PrintPhases(opts.Progress)
				result.PrintStalls(opts.Progress)
				result.PrintHeadlines(opts.Progress)
				result.Slow.Print(opts.Progress)
			}
			fmt.Fprintln(opts.Progress, result.Summary())
			return errors.Join(saveResult(result, out), verdict(result))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Nodes, "nodes", 15, "node processes to start")
	flags.IntVar(&opts.Partitions, "partitions", 5, "partitions to found, each with three replicas")
	// This is off as it is for users. Turn it on to see what direct links gain: 4.1 round trips for a lone booking against
	// 6.0. See journal/design/direct-links.md.
	flags.BoolVar(&opts.OneConnection, "one-connection", false, "have each client send everything through one node, and open no links to leaders")
	// This is off so that runs compare with the recorded ones. Turn it on to measure a cluster as it is deployed, which takes
	// 3 to 8% more of the nodes' CPU. See journal/design/trust.md.
	flags.BoolVar(&opts.Secure, "secure", false, "start the nodes with TLS and tokens; for a running cluster, set $KEELSON_CA and $KEELSON_TOKEN")
	// This finds what is never synced. It is off because it slows the nodes, by an amount that was not measured. Turn it on
	// after a change to what is written to disk. See journal/design/benchmark.md.
	flags.DurationVar(&opts.Drain, "drain", bench.DrainLimit, "how long after the last deadline all bookings must have ended; more is for a run that is meant to fall behind")
	flags.StringSliceVar(&opts.FollowerRows, "follower-rows", nil, "that flag of the nodes: auto, always or never; of several, a node draws one at each start")
	flags.BoolVar(&opts.PowerCut, "power-cut", false, "before the audit, cut the power of all nodes, so that they lose what they have not synced; the nodes run slower for it")
	flags.StringVar(&opts.Addr, "addr", "", "use the running cluster at this address, in a new namespace")
	flags.StringVar(&opts.Listen, "listen", "", "start no workers, generator or gateway, and wait for them at this address")
	flags.StringVar(&opts.Dir, "dir", "", "a folder on the disk that the nodes should use (default: the one for temporary files)")
	flags.StringVar(&opts.Profiles, "profiles", "", "a folder for CPU profiles of every process, from the first measured phase")
	flags.StringVar(&opts.Traces, "traces", "", "a CSV file for the partition, the worker and each hop's time of up to 250,000 bookings")
	flags.StringVar(&out, "json", "", "a file for the full result")
	flags.Float64Var(&rate, "rate", 0, "bookings a second in every phase, in place of the file's")
	flags.IntVar(&workers, "workers", 0, "worker processes, in place of the file's")
	flags.IntVar(&ended, "ended", 0, "ended runs that the cluster begins with, in place of the file's")
	// This saves most of the set-up. It is off since the nodes then begin with empty caches, which the file has not asked for. Turn it
	// on for daily work. See journal/design/cold-instruments.md.
	flags.BoolVar(&cloned, "clone-sleepers", false, "write the file's sleeping bookings straight into the stores, as sleeping.cloned does")
	flags.StringVar(&network, "network", "", `delays in place of all of the file's, such as '{"zone_round_trip_ms": 2}'`)
	flags.StringSliceVar(&opts.LeaderZones, "leader-zones", nil, "the zones in which partitions are led, of a, b and c (default: all alike)")
	flags.StringVar(&opts.GeneratorZone, "generator-zone", "",
		`"a", "b" or "c"; or "away", for one that the busiest partition's leader is not in (default: the next after the last worker's)`)
	flags.IntVar(&opts.GeneratorCores, "generator-cores", 0,
		"cores that the generator has to itself, or 0 to share all (default: what the load needs, if the machine can spare that)")
	flags.IntVar(&opts.NodeCores, "node-cores", 0, "cores that the nodes share, while all else runs on the others (default: all share all)")
	flags.StringVar(&command, "worker-command", "", "start each worker with these words, such as \"node sdk/typescript/dist/test/bench-worker.js\"")
	flags.StringVar(&archive, "archive", "", `run "keelson archive run" meanwhile, to this empty store, or with "local" to an S3 server that is started here`)
	cmd.MarkFlagsMutuallyExclusive("archive", "addr")
	cmd.MarkFlagsMutuallyExclusive("archive", "secure")
	cmd.MarkFlagsMutuallyExclusive("addr", "nodes")
	cmd.MarkFlagsMutuallyExclusive("addr", "node-cores")
	cmd.MarkFlagsMutuallyExclusive("addr", "secure")
	cmd.MarkFlagsMutuallyExclusive("addr", "partitions")
	return cmd
}

// readWorkload overrides the file's rate, number of workers and network, unless they are 0 or empty.
func readWorkload(file string, rate float64, workers int, network string) (*workload.Workload, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	w, err := workload.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	for i := range w.Phases {
		w.Phases[i].BookingsPerS = cmp.Or(rate, w.Phases[i].BookingsPerS)
	}
	w.Workers = cmp.Or(workers, w.Workers)
	if network != "" {
		if w.Network, err = workload.ParseNetwork(network); err != nil {
			return nil, fmt.Errorf("--network: %w", err)
		}
	}
	return w, w.Check()
}

func saveResult(result *figures.Result, file string) error {
	if file == "" {
		return nil
	}
	text, err := json.MarshalIndent(result, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(text, '\n'), 0o644)
}

func verdict(result *figures.Result) error {
	if !result.Passed() {
		return errors.New("the audit failed, so the run has no figures")
	}
	return nil
}

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Kill a leader and a worker in the middle of some bookings, and audit them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w, err := workload.Parse(workloads.Smoke)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprint(out, "Each booking reserves room on a truck, tells the shipper, waits for a carrier and charges a card.\n"+
				"On the way, a leader and a worker are killed with SIGKILL. Then every answer is audited.\n\n")
			result, err := bench.Run(cmd.Context(), bench.Options{Workload: w, Nodes: 3, Partitions: 2, Progress: out})
			if err != nil {
				return err
			}
			if result.Figures != nil {
				fmt.Fprintf(out, "The audit passed: %d bookings were paid, %d found their truck full, and %d were declined.\n",
					result.Bookings["paid"], result.Bookings["full"], result.Bookings["declined"])
				fmt.Fprintln(out, "The booking is in examples/tidewell/booking.go.")
			}
			return verdict(result)
		},
	}
}
