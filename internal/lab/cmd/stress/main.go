// Command stress loads one feature at a time at the size of many small processes, checks its answers, and prints what a unit of
// work costs. It starts a cluster of its own for each load.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := command().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

// A load declares its flags, and returns what runs it.
type load func(cmd *cobra.Command) func(context.Context, *rig) error

func command() *cobra.Command {
	root := &cobra.Command{Use: "stress", Short: "Load one feature of a new cluster, and print what a unit of work costs", SilenceUsage: true}
	var opts cluster.Options
	var r rig
	flags := root.PersistentFlags()
	flags.IntVar(&opts.Nodes, "nodes", 3, "nodes")
	flags.IntVar(&opts.Partitions, "partitions", 3, "partitions")
	flags.IntVar(&opts.MemoryMB, "memory-mb", 0, "the memory that each node is told it has")
	flags.IntSliceVar(&opts.Cores, "node-cores", nil, "the cores that the nodes share (default: those of this process)")
	flags.StringVar(&opts.Program, "keelson", "", "the nodes' program (default: the one beside this)")
	flags.DurationVar(&r.length, "for", 5*time.Second, "how long each phase of load lasts")
	flags.DurationVar(&r.settle, "settle", 3*time.Second, "how long clients may settle, and then how long they are measured while idle")
	for _, declare := range []load{consumersLoad, watchLoad, workLoad, appendLoad, longLoad} {
		cmd := &cobra.Command{Args: cobra.NoArgs}
		run := declare(cmd)
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			r.out = cmd.OutOrStdout()
			return r.run(cmd.Context(), opts, run)
		}
		root.AddCommand(cmd)
	}
	return root
}

// patience is how long an answer may take before it counts as missing.
const patience = 30 * time.Second

// rig is what a load runs on.
type rig struct {
	out            io.Writer
	length, settle time.Duration
	cluster        *cluster.Cluster
	// background has the goroutines that end with the load's context, after which the clients are closed.
	background sync.WaitGroup
	clients    []*keelson.Client
}

func (r *rig) run(ctx context.Context, opts cluster.Options, load func(context.Context, *rig) error) (err error) {
	if opts.Dir, err = os.MkdirTemp("", "stress"); err != nil {
		return err
	}
	defer os.RemoveAll(opts.Dir)
	if r.cluster, err = cluster.Start(ctx, opts); err != nil {
		return err
	}
	for _, n := range r.cluster.Nodes {
		r.say("%s is at %s", n.Name, n.Addr)
	}
	ctx, cancel := context.WithCancel(ctx)
	err = load(ctx, r)
	cancel()
	r.background.Wait()
	closeAll(r.clients)
	return errors.Join(err, r.cluster.Close())
}

func (r *rig) say(format string, args ...any) { fmt.Fprintf(r.out, format+"\n", args...) }

// connect makes clients that stand for a process each. They are spread over the nodes.
func (r *rig) connect(ctx context.Context, count int) ([]*keelson.Client, error) {
	addrs, clients := r.cluster.Addrs(), make([]*keelson.Client, count)
	err := parallel.Count(count, 32, func(i int) (err error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		clients[i], err = keelson.Connect(ctx, r.cluster.Credentials.Options(addrs[i%len(addrs)], "stress"))
		return err
	})
	r.clients = append(r.clients, clients...)
	return clients, err
}

// killHalfwayIf restarts a leader in the middle of a phase. Its counters begin again, so that phase's costs mean nothing.
func (r *rig) killHalfwayIf(ctx context.Context, wanted bool) error {
	if !wanted {
		return nil
	}
	wait.For(ctx, r.length/2)
	leader, err := r.cluster.Leader(ctx, 1)
	if err != nil {
		return err
	}
	return errors.Join(leader.Kill(), leader.Start(ctx))
}

func closeAll(clients []*keelson.Client) {
	_ = parallel.Each(clients, func(c *keelson.Client) error {
		if c != nil {
			c.Close()
		}
		return nil
	})
}

// nameOf scatters numbers, as the ids of real things are.
func nameOf(i int) string { return fmt.Sprintf("%016x", uint64(i+1)*0x9E3779B97F4A7C15) }
