// Package cli is the tidewell command.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/workloads"
)

// Main runs the command line, and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "tidewell", Short: "Run Tidewell's freight bookings on Keelson, and audit every answer", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(benchCommand(), plotCommand(), demoCommand(), scaleCommand(), workerCommand(), generatorCommand(), gatewayCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidewell:", err)
		return 1
	}
	return 0
}

func benchCommand() *cobra.Command {
	var (
		opts    bench.Options
		out     string
		rate    float64
		workers int
		command string
	)
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload file",
		Long:  "Run a workload file, as workloads/README.md describes. The exit code is 1 if the audit fails.",
		Example: `  tidewell bench workloads/smoke.json --nodes 3 --partitions 2
  tidewell bench workloads/sprint.json --rate 24000 --json result.json --profiles profiles/

  # With a running cluster, and with the parts on other machines, whose clocks must agree:
  tidewell bench workloads/peak.json --addr db1:7420 --listen 0.0.0.0:7500
  tidewell gateway --bench host:7500 --ledger ledger.txt
  tidewell generator --bench host:7500
  tidewell worker --bench host:7500        # as many times as the file has workers`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if opts.Workload, err = load(args[0], rate, workers); err != nil {
				return err
			}
			opts.Progress, opts.WorkerCommand = cmd.OutOrStdout(), strings.Fields(command)
			result, err := bench.Run(cmd.Context(), opts)
			if err != nil {
				return err
			}
			if result.Figures != nil {
				result.PrintPhases(opts.Progress)
				result.PrintHeadlines(opts.Progress)
			}
			return errors.Join(save(result, out), verdict(result))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Nodes, "nodes", 15, "node processes to start")
	flags.IntVar(&opts.Partitions, "partitions", 5, "partitions to found, each with three replicas")
	flags.BoolVar(&opts.Secure, "secure", false, "start the nodes with TLS and tokens; for a running cluster, set $KEELSON_CA and $KEELSON_TOKEN")
	flags.StringVar(&opts.Addr, "addr", "", "use the running cluster at this address, in a new namespace")
	flags.StringVar(&opts.Listen, "listen", "", "start no workers, generator or gateway, and wait for them at this address")
	flags.StringVar(&opts.Dir, "dir", "", "a folder on the disk that the nodes should use (default: the one for temporary files)")
	flags.StringVar(&opts.Profiles, "profiles", "", "a folder for CPU profiles of every process, from the first measured phase")
	flags.StringVar(&out, "json", "", "a file for the full result")
	flags.Float64Var(&rate, "rate", 0, "bookings a second in every phase, in place of the file's")
	flags.IntVar(&workers, "workers", 0, "worker processes, in place of the file's")
	flags.StringVar(&command, "worker-command", "", "start each worker with these words, such as \"node sdk/typescript/dist/test/bench-worker.js\"")
	cmd.MarkFlagsMutuallyExclusive("addr", "nodes")
	cmd.MarkFlagsMutuallyExclusive("addr", "secure")
	cmd.MarkFlagsMutuallyExclusive("addr", "partitions")
	return cmd
}

func load(file string, rate float64, workers int) (*workload.Workload, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	w, err := workload.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	for i := 0; i < len(w.Phases) && rate != 0; i++ {
		w.Phases[i].BookingsPerS = rate
	}
	w.Workers = cmp.Or(workers, w.Workers)
	return w, w.Check()
}

func save(result *figures.Result, file string) error {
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
	if result.Audit != "ok" {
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

// partCommand is a process that works for `tidewell bench`.
func partCommand(role part.Role, short string, run func(ctx context.Context, bench string) error) *cobra.Command {
	cmd := &cobra.Command{Use: string(role), Short: short + ", for `bench --listen`", Args: cobra.NoArgs}
	bench := cmd.Flags().String("bench", "", "the address at which the benchmark listens")
	_ = cmd.MarkFlagRequired("bench")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return run(cmd.Context(), *bench) }
	return cmd
}

func workerCommand() *cobra.Command {
	var name string
	cmd := partCommand(part.Worker, "Execute bookings", func(ctx context.Context, bench string) error {
		return part.RunWorker(ctx, bench, name)
	})
	host, _ := os.Hostname()
	cmd.Flags().StringVar(&name, "name", fmt.Sprint(host, "-", os.Getpid()), "use the same name again after killing a worker")
	return cmd
}

func generatorCommand() *cobra.Command {
	return partCommand(part.Generator, "Send the load", part.RunGenerator)
}

func gatewayCommand() *cobra.Command {
	var listen, ledger string
	cmd := partCommand(part.Gateway, "Be the payment gateway", func(ctx context.Context, bench string) error {
		return part.RunGateway(ctx, bench, listen, ledger)
	})
	cmd.Flags().StringVar(&listen, "listen", ":7501", "the address for charges")
	cmd.Flags().StringVar(&ledger, "ledger", "", "the ledger's file: a new one for each benchmark")
	_ = cmd.MarkFlagRequired("ledger")
	return cmd
}
