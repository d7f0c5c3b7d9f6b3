package cli

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/cli/dev"
)

func devCommand() *cobra.Command {
	var opts dev.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a durable cluster on this machine",
		Long: `Run a durable cluster on this machine, each node a process of its own, until Ctrl-C.
Started again on the same folder, it has all its data, and the same nodes, partitions and ports.
A node that then exits, as one does that was removed, is reported, and the others go on.`,
		Example: `  keelson dev
  keelson dev --nodes 15 --partitions 5 --dir /tmp/keelson --port 7420`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			if !signal.Ignored(syscall.SIGHUP) { // Nodes ignore it, and must not outlive a terminal that is closed.
				var stop func()
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
				defer stop()
			}
			return dev.Run(ctx, opts, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&opts.Dir, "dir", "keelson-data", "the folder for all nodes' data and logs")
	flags.IntVar(&opts.Nodes, "nodes", 0, "node processes (default 1)")
	flags.IntVar(&opts.Partitions, "partitions", 0, "partitions (default 1)")
	flags.IntVar(&opts.Replicas, "replicas", 0, "replicas of each partition: 1 on one node, else 3 or 5 (default 3, given three nodes)")
	flags.IntVar(&opts.Port, "port", 0, "the first node's port; the others follow it (default 7420)")
	return cmd
}
