package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/base/textfile"
	"keelson.dev/keelson/internal/lab/bench/chart"
	"keelson.dev/keelson/internal/lab/bench/figures"
)

func plotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plot",
		Short: "Draw the results of `bench --json`",
		Example: `  tidewell plot load sprint-*.json -o load.svg
  tidewell plot seconds failover.json --from 40 --to 80 -o failover.svg`,
	}
	out := cmd.PersistentFlags().StringP("out", "o", "", "the file to write, whose name ends in .svg or .png")
	_ = cmd.MarkPersistentFlagRequired("out")
	add := func(use, short string, args cobra.PositionalArgs, draw func([]*figures.Result) *chart.Chart) *cobra.Command {
		kind := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(_ *cobra.Command, files []string) error {
			results, err := readResults(files)
			if err != nil {
				return err
			}
			return saveChart(draw(results), *out)
		}}
		cmd.AddCommand(kind)
		return kind
	}
	add("load RESULT...", "Latency and CPU against the rate: a dot for each run, and a line through the medians", cobra.MinimumNArgs(1), chart.Load)
	var before []*figures.Result
	sizes := add("partitions RESULT...", "The same against the number of partitions", cobra.MinimumNArgs(1),
		func(results []*figures.Result) *chart.Chart { return chart.Partitions(results, before) })
	beforeFiles := sizes.Flags().StringSlice("before", nil, "results from before a change, to draw beside them")
	sizes.PreRunE = func(*cobra.Command, []string) (err error) {
		before, err = readResults(*beforeFiles)
		return err
	}
	add("footprint RESULT", "The nodes' memory, disk and CPU over a run", cobra.ExactArgs(1),
		func(results []*figures.Result) *chart.Chart { return chart.Footprint(results[0]) })

	var from, to int
	flags := add("seconds RESULT", "The rate and the latencies of each second, with the faults shaded", cobra.ExactArgs(1),
		func(results []*figures.Result) *chart.Chart { return chart.Seconds(results[0], from, to) }).Flags()
	flags.IntVar(&from, "from", 0, "the first second")
	flags.IntVar(&to, "to", math.MaxInt32, "the last second")
	return cmd
}

func readResults(files []string) (results []*figures.Result, err error) {
	for _, file := range files {
		text, err := textfile.Read(file)
		if err != nil {
			return nil, err
		}
		result := new(figures.Result)
		if err := json.Unmarshal(text, result); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		if result.Figures == nil {
			return nil, fmt.Errorf("%s has no figures: give the result of a run that passed its audit", file)
		}
		results = append(results, result)
	}
	return results, nil
}

func saveChart(c *chart.Chart, file string) error {
	var image bytes.Buffer
	if err := c.Write(&image, strings.TrimPrefix(filepath.Ext(file), ".")); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return os.WriteFile(file, image.Bytes(), 0o644)
}
