package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench"
	"keelson.dev/keelson/internal/lab/bench/fill"
	"keelson.dev/keelson/internal/lab/cluster"
)

func fillCommand() *cobra.Command {
	var addr, dir string
	cmd := &cobra.Command{
		Use:   "fill FILE",
		Short: "Give a new cluster on other machines a workload's cloned sleepers and ended runs",
		Example: `  tidewell fill cold.json --addr db1:7420     # once; then stop all nodes
  tidewell fill cold.json --dir /data/keelson  # on each machine; then start them all
  tidewell bench cold.json --addr db1:7420`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := readWorkload(args[0], 0, 0, "")
			if err != nil {
				return err
			}
			if !w.Filled() {
				return fmt.Errorf("%s has nothing to clone: set sleeping.cloned or ended", args[0])
			}
			if addr != "" {
				return fill.Patterns(cmd.Context(), cluster.Credentials{}, addr, w.Schedule())
			}
			bytes, err := fill.Folder(cmd.Context(), dir, w.Schedule())
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The stores in %s hold %d MB.\n", dir, bytes>>20)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&addr, "addr", "", "run the patterns on the cluster at this address")
	cmd.Flags().StringVar(&dir, "dir", "", "clone them in this data folder, whose node is down")
	cmd.MarkFlagsOneRequired("addr", "dir")
	cmd.MarkFlagsMutuallyExclusive("addr", "dir")
	return cmd
}

func evictCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "evict FOLDER",
		Short: "Keep a node's files out of the page cache until this is stopped, as node_memory_mb does",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return bench.KeepEvicting(cmd.Context(), args[0]) },
	}
}
