// Package cli is the keelson command: a file for each noun.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const defaultAddr = "localhost:7420"

// globals are the flags that every client command has.
type globals struct {
	addr string
	json bool
}

// Main runs the command line, and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := newRoot().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "keelson:", err)
		return 1
	}
	return 0
}

func newRoot() *cobra.Command {
	g := new(globals)
	root := &cobra.Command{
		Use:           "keelson",
		Short:         "Keys, streams, work queues and durable workflows on one replicated log",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&g.addr, "addr", cmp.Or(os.Getenv("KEELSON_ADDR"), defaultAddr), "nodes to connect to, separated by commas ($KEELSON_ADDR)")
	flags.BoolVar(&g.json, "json", false, "print JSON, for scripts")
	root.AddCommand(devCommand(), nodeCommand(), clusterCommand(g))
	return root
}
