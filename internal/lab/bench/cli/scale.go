package cli

import (
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench/scale"
)

func scaleCommand() *cobra.Command {
	var opts scale.Options
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Start 999 nodes on this machine, measure them idle, use every partition, and kill 100 leaders",
		Long: `Start a large cluster with "keelson dev", and measure what it costs when idle. Use keys, streams,
queues and workflows in every partition through one connection, run bookings and audit them, and
measure it idle again, alone and with idle workers. Then kill many leaders at once, and check that
nothing is lost.

The exit code is 1 if an answer is wrong, or if an aim is missed: ready within 2 minutes, 60 MiB for
an idle node, under 4 cores for the idle cluster, and every partition serving 10 s after the kill.
Memory and CPU are measured on Linux only.`,
		Example: `  tidewell scale
  tidewell scale --nodes 90 --partitions 30 --kill 10`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			opts.Progress = cmd.OutOrStdout()
			result, err := scale.Run(cmd.Context(), opts)
			if err != nil {
				return err
			}
			return result.Misses()
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Nodes, "nodes", 999, "node processes to start")
	flags.IntVar(&opts.Partitions, "partitions", 333, "partitions to found, each with three replicas")
	flags.IntVar(&opts.Kill, "kill", 100, "leaders to kill")
	flags.IntVar(&opts.Workers, "workers", 2, "idle workers to measure the cluster with")
	flags.IntVar(&opts.Port, "port", 7420, "the first node's port; the others follow it")
	flags.DurationVar(&opts.Settle, "settle", 25*time.Second, "how long to leave the cluster alone before measuring it")
	flags.DurationVar(&opts.Watch, "watch", 10*time.Second, "how long to measure the idle cluster")
	flags.DurationVar(&opts.Bookings, "bookings", 10*time.Second, "how long bookings arrive, at 200 a second")
	flags.StringVar(&opts.Dir, "dir", "", "a folder on the disk that the nodes should use (default: the one for temporary files)")
	return cmd
}
