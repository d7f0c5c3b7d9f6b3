package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench/disaster"
)

func disasterCommand() *cobra.Command {
	var opts disaster.Options
	cmd := &cobra.Command{
		Use:   "disaster",
		Short: "Lose all nodes and disks under bookings, restore the archive to new nodes, and audit",
		Long: `Run bookings on a cluster that is archived to an S3 server on this machine. Split a partition, move replicas, and freeze the
store. Then lose all nodes and their disks, restore the archive to new nodes, let the work end, and audit it up to the mark.

It prints what was lost, and the time to return. The exit code is 1 if the audit fails, or over 30 s were lost.
Run it within the source: it installs SeaweedFS with tools/seaweedfs, unless $KEELSON_WEED names yours.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.MarkEvery <= 0 || opts.Freeze < 0 {
				return errors.New("--mark-every must be positive, and --freeze not negative")
			}
			store, stop, err := localBucket()
			if err != nil {
				return err
			}
			defer stop()
			opts.Store, opts.Progress = store, cmd.OutOrStdout()
			return disaster.Run(cmd.Context(), opts)
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&opts.BookingsPerS, "rate", 500, "bookings a second")
	flags.DurationVar(&opts.Freeze, "freeze", 20*time.Second, "how long the store is frozen")
	flags.DurationVar(&opts.MarkEvery, "mark-every", 5*time.Second, "the shipper's flag of that name")
	flags.Uint64Var(&opts.Seed, "seed", 1, "draws the bookings, and the moment of the loss")
	flags.StringVar(&opts.Dir, "dir", "", "a folder on the disk that the nodes should use (default: the one for temporary files)")
	return cmd
}
