package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/capacity"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// The overload begins at warmShare of the capacity, and then has overloadFactor times it.
const warmShare, overloadFactor = 0.5, 3

func capacityCommand() *cobra.Command {
	opts := bench.Options{Drain: 5 * time.Minute}
	var first, known float64
	cmd := &cobra.Command{
		Use:     "capacity FILE",
		Short:   "Find the highest rate that nodes on some cores keep up with, and then offer them three times that",
		Example: "  tidewell capacity workloads/capacity.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if opts.Workload, err = readWorkload(args[0], first, 0, ""); err != nil {
				return err
			}
			if p := opts.Workload.Phases; len(p) != 2 || p[0].Measure || !p[1].Measure {
				return fmt.Errorf("%s must have two phases, of which only the second is measured", args[0])
			}
			opts.Progress = cmd.OutOrStdout()
			return measureCapacity(cmd.Context(), opts, known)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Nodes, "nodes", 3, "node processes to start")
	flags.IntVar(&opts.Partitions, "partitions", 5, "partitions to found")
	flags.IntVar(&opts.NodeCores, "node-cores", 6, "cores that the nodes share, while all else runs on the others")
	flags.StringVar(&opts.Dir, "dir", "", "a folder on the disk that the nodes should use (default: the one for temporary files)")
	flags.Float64Var(&first, "rate", 0, "bookings a second at which the search begins, in place of the file's")
	flags.Float64Var(&known, "known", 0, "skip the search, and take this many bookings a second for the capacity")
	cmd.MarkFlagsMutuallyExclusive("rate", "known")
	return cmd
}

func measureCapacity(ctx context.Context, opts bench.Options, known float64) (err error) {
	found := capacity.Found{BookingsPerS: known}
	if known == 0 {
		found, err = capacity.Search(opts.Workload.Phases[1].BookingsPerS, func(rate float64) (*figures.Figures, error) { return runAt(ctx, opts, rate, rate) })
		if err != nil {
			return err
		}
	}
	f, err := runAt(ctx, opts, warmShare*found.BookingsPerS, overloadFactor*found.BookingsPerS)
	if err != nil {
		return err
	}
	steps := cmp.Or(found.StepsPerS, f.OfferedStepsPerS/overloadFactor)
	fmt.Fprintf(opts.Progress, "summary capacity=%.0f offered=%.0f steps_per_s=%.0f episode_steps_per_s=%.0f backlog_gone_s=%.1f episode_share=%.3f\n",
		steps, f.OfferedStepsPerS, f.StepsPerS, f.Burst.EpisodeStepsPerS, f.Burst.BacklogGoneAfter, f.Burst.EpisodeStepsPerS/steps)
	return nil
}

// runAt runs the two phases at these rates, and prints one line. Only a run that fails prints all that it has said.
func runAt(ctx context.Context, opts bench.Options, warm, measured float64) (*figures.Figures, error) {
	w := withRates(opts.Workload, warm, measured)
	if err := w.Check(); err != nil {
		return nil, err
	}
	out, said := opts.Progress, new(bytes.Buffer)
	opts.Workload, opts.Progress, opts.GeneratorCores = w, said, bench.GeneratorCoresFor(w, opts.NodeCores)
	result, err := bench.Run(ctx, opts)
	if err == nil {
		err = verdict(result)
	}
	if err != nil {
		_, printing := io.Copy(out, said)
		return nil, errors.Join(err, printing)
	}
	f := result.Figures
	fmt.Fprintf(out, "bookings_per_s=%.0f offered=%.0f done=%.0f p99=%.0f cpu_nodes=%.4f rss_mb=%.0f stolen=%.4f\n",
		measured, f.OfferedStepsPerS, f.StepsPerS, f.TimeToReserve.P99, *cmp.Or(f.CPU.Nodes, new(0.0)), *cmp.Or(f.NodeRSSMax, new(0.0)), f.StolenShare)
	return f, nil
}

func withRates(file *workload.Workload, warm, measured float64) *workload.Workload {
	w := *file
	w.Phases = slices.Clone(w.Phases)
	w.Phases[0].BookingsPerS, w.Phases[1].BookingsPerS = warm, measured
	return &w
}
