package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/lab/bench/part"
)

// partCommand is a process that works for `tidewell bench`.
func partCommand(role part.Role, short string, run func(ctx context.Context, bench string) error) *cobra.Command {
	cmd := &cobra.Command{Use: string(role), Short: short + ", for `bench --listen`", Args: cobra.NoArgs}
	bench := cmd.Flags().String("bench", "", "the address at which the benchmark listens")
	_ = cmd.MarkFlagRequired("bench")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return run(cmd.Context(), *bench) }
	return cmd
}

func workerCommand() *cobra.Command {
	var name string
	cmd := partCommand(part.Worker, "Execute bookings", func(ctx context.Context, bench string) error {
		return part.RunWorker(ctx, bench, name)
	})
	host, _ := os.Hostname()
	cmd.Flags().StringVar(&name, "name", fmt.Sprint(host, "-", os.Getpid()), "use the same name again after killing a worker")
	return cmd
}

func generatorCommand() *cobra.Command {
	return partCommand(part.Generator, "Send the load", part.RunGenerator)
}

func gatewayCommand() *cobra.Command {
	var listen, ledger string
	cmd := partCommand(part.Gateway, "Be the payment gateway", func(ctx context.Context, bench string) error {
		return part.RunGateway(ctx, bench, listen, ledger)
	})
	cmd.Flags().StringVar(&listen, "listen", ":7501", "the address for charges")
	cmd.Flags().StringVar(&ledger, "ledger", "", "the ledger's file: a new one for each benchmark")
	_ = cmd.MarkFlagRequired("ledger")
	return cmd
}
