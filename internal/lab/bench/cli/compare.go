package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench/compare"
	"keelson.dev/keelson/internal/lab/bench/figures"
)

// tidewellInTree is where `make build` and tools/baseline put this program.
const tidewellInTree = "bin/tidewell"

func compareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare OLD NEW FILE [-- flags of bench]",
		Short: "Run a workload file on two built source trees in turn, and print a table",
		Long: "Run a workload file with the bin/tidewell of two source trees in turn, and print a table.\n" +
			"Each runs in its own tree, so a relative path among the flags of bench is that tree's.",
		Example: `  tools/baseline /tmp/old COMMIT && make build
  bin/tidewell compare /tmp/old . workloads/sprint.json --runs 5 -- --secure`,
		Args: cobra.MinimumNArgs(3),
	}
	turns := cmd.Flags().Uint("runs", 3, "how many times to run each")
	out := cmd.Flags().String("out", "", "where to make a folder for each run's output and result (default: the one for temporary files)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		trees := map[compare.Side]string{compare.Old: args[0], compare.New: args[1]}
		for _, tree := range trees {
			if _, err := os.Stat(filepath.Join(tree, tidewellInTree)); err != nil {
				return fmt.Errorf("%w: build it with `make build` or tools/baseline", err)
			}
		}
		if _, err := readWorkload(args[2], 0, 0, ""); err != nil {
			return err
		}
		file, err := filepath.Abs(args[2])
		if err != nil {
			return err
		}
		folder, err := os.MkdirTemp(*out, "compare-")
		if err != nil {
			return err
		}
		cmd.PrintErrf("Each run's output and result are in %s.\n", folder)
		runs, err := compare.InTurn(cmd.Context(), int(*turns), func(run compare.Run) (*figures.Figures, error) {
			result, err := benchIn(cmd.Context(), trees[run.Side], filepath.Join(folder, run.Name()), append([]string{file}, args[3:]...))
			if err != nil {
				cmd.PrintErrln(run.Name(), err)
				return nil, err
			}
			cmd.PrintErrln(run.Name(), result.Summary())
			return result.Figures, nil
		})
		compare.PrintTable(cmd.OutOrStdout(), runs)
		return err
	}
	return cmd
}

// benchIn runs a tree's `tidewell bench`, which leaves its output and its result at a path, with .log and .json.
func benchIn(ctx context.Context, tree, path string, args []string) (*figures.Result, error) {
	saved, err := filepath.Abs(path + ".json")
	if err != nil {
		return nil, err
	}
	log, err := os.Create(path + ".log")
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, tidewellInTree, slices.Concat([]string{"bench"}, args, []string{"--json", saved})...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = tree, log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it removes its data
	if err := errors.Join(cmd.Run(), log.Close()); err != nil {
		return nil, fmt.Errorf("%w: see %s", err, log.Name())
	}
	results, err := readResults([]string{saved})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}
