package cli

import (
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/cli/load"
)

func (g *globals) benchCommand() *cobra.Command {
	var opts load.Options
	var swap bool
	kv := g.benchVerb("kv", "Put keys, or swap them", &opts, func() load.Workload { return choose(swap, load.Swap, load.Put) })
	kv.Flags().BoolVar(&swap, "swap", false, "compare-and-swap in place of put")
	kv.Flags().IntVar(&opts.Keys, "keys", 100_000, "how many keys to spread over")
	stream := g.benchVerb("stream", "Append single records", &opts, func() load.Workload { return load.Append })
	stream.Flags().Uint64Var(&opts.KeepBytes, "keep-bytes", 0, "retention, for all of the streams together (default: keep everything)")
	cmd := noun("bench", "Measure a cluster, and check its answers", kv, stream,
		g.benchVerb("queue", "Push, pop and ack jobs; latency is from the push until a consumer has the job", &opts, func() load.Workload { return load.Jobs }))
	cmd.Long = cmd.Short + ".\n\nEach run writes to a new namespace, and removes its data once it has passed its audit."
	flags := cmd.PersistentFlags()
	flags.DurationVar(&opts.Duration, "duration", 10*time.Second, "how long to measure")
	flags.DurationVar(&opts.Warmup, "warmup", 2*time.Second, "how long to run before that")
	flags.Uint64Var(&opts.Requests, "requests", 0, "stop after this many, if --duration has not passed first")
	flags.IntVar(&opts.Connections, "connections", 8, "connections, which are spread over the nodes")
	flags.IntVar(&opts.Callers, "callers", 4096, "requests under way at once")
	flags.IntVar(&opts.Rate, "rate", 0, "requests a second, with latency counted from when each was due (default: as fast as answered)")
	flags.IntVar(&opts.ValueBytes, "size", 128, "bytes in each value")
	return cmd
}

func (g *globals) benchVerb(name, short string, opts *load.Options, workload func() load.Workload) *cobra.Command {
	example := fmt.Sprintf("  keelson bench %s\n  keelson bench %[1]s --rate 50000 --duration 1m --json", name)
	return g.verb(name, cobra.NoArgs, short, example, func(s *session, _ []string) error {
		// Each connection starts at a node of its own, and falls back on the one that is known to work.
		for _, node := range s.Layout().Nodes {
			opts.Addrs = append(opts.Addrs, node.Addr+","+s.Addr())
		}
		opts.Credentials = s.sdkOptions()
		// With a small heap and thousands of stacks, the default spends a quarter of the CPU collecting.
		debug.SetGCPercent(800)
		// More threads than this send no faster, and take cores from nodes on the same machine.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(2*opts.Connections, runtime.GOMAXPROCS(0))))
		report, err := load.Measure(s.ctx, workload(), *opts)
		if err != nil {
			return err
		}
		if s.json {
			return json.NewEncoder(s.out).Encode(report)
		}
		t := newTable(s.out)
		t.row("REQUESTS", "PER SECOND", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS", "AUDIT")
		t.row(report.Requests, int64(report.PerSecond), report.P50, report.P99, report.P999, report.Max, "ok")
		return t.Flush()
	})
}
