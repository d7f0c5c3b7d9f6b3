// Schedules is the worker of docs/guides/schedules.md. It writes a report every weekday morning.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"keelson.dev/keelson"
)

var (
	report  = keelson.NewWorkflow[string, struct{}]("report")
	reports = keelson.NewStreams[string]("reports/")
)

func writeReport(run *keelson.Run, customer string) (struct{}, error) {
	return struct{}{}, run.Commit("write", func(tx *keelson.Tx) error {
		_, err := reports.AppendTx(tx, customer, "written by "+run.ID())
		return err
	})
}

func schedule(ctx context.Context, client *keelson.Client) error {
	return report.Schedule(ctx, client, "morning", "0 6 * * 1-5", "acme")
}

func demo(ctx context.Context, client *keelson.Client) error {
	if err := schedule(ctx, client); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	worker := keelson.NewWorker(client)
	report.Handle(worker, writeReport)
	return worker.Run(ctx)
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err == nil {
		err = errors.Join(demo(ctx, client), client.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}
