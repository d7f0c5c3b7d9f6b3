// Command coldfill makes the data folder of a lone node that holds millions of sleeping bookings or ended runs, as package fill
// writes them. It is for experiments by hand: the benchmark fills its own nodes.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench/fill"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := command().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	var sleepers, ended, partitions int
	cmd := &cobra.Command{
		Use:          "coldfill FOLDER",
		Short:        "Make a node's data folder with bookings that sleep for a week, and runs that have ended",
		Example:      "  coldfill /data/cold --sleepers 50000000 --partitions 5\n  coldfill /data/old --ended 20000000",
		Args:         cobra.ExactArgs(1),
		SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			// The bookings are those of peak.json, on trucks that hold any number.
			w, err := workload.Parse(fmt.Appendf(nil, `{"sleeping": {"count": %d, "cloned": true}, "ended": %d, "truck_pallets": 10000000000,
				"phases": [{"seconds": 1}]}`, sleepers, ended))
			if err != nil {
				return err
			}
			if !w.Filled() {
				return errors.New("there is nothing to fill it with: give --sleepers or --ended")
			}
			return fillNode(cmd.Context(), cmd.OutOrStdout(), cluster.Options{Dir: args[0], Nodes: 1, Partitions: partitions}, w)
		},
	}
	cmd.Flags().IntVar(&sleepers, "sleepers", 0, "bookings that wait for a carrier")
	cmd.Flags().IntVar(&ended, "ended", 0, "runs with tiny bodies that have ended, each with its job's idempotency key")
	cmd.Flags().IntVar(&partitions, "partitions", 1, "partitions, which are filled side by side")
	return cmd
}

func fillNode(ctx context.Context, out io.Writer, opts cluster.Options, w *workload.Workload) error {
	if entries, _ := os.ReadDir(opts.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: name a new folder", opts.Dir)
	}
	c, err := cluster.Start(ctx, opts)
	if err != nil {
		return err
	}
	say := func(format string, args ...any) { fmt.Fprintf(out, format+"\n", args...) }
	_, err = fill.Cluster(ctx, c, w.Schedule(), say)
	if err = errors.Join(err, c.Close()); err == nil {
		say("Start it with: keelson node --dir %s --listen %s", c.Nodes[0].Dir, c.Nodes[0].Addr)
	}
	return err
}
