// Package cli is the tidewell command.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command line, and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "tidewell", Short: "Run Tidewell's freight bookings on Keelson, and audit every answer", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(benchCommand(), capacityCommand(), compareCommand(), plotCommand(), demoCommand(), disasterCommand(), scaleCommand(),
		workerCommand(), generatorCommand(), gatewayCommand(), fillCommand(), evictCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidewell:", err)
		return 1
	}
	return 0
}
