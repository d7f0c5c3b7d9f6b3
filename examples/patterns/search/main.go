// Search is the program of docs/guides/search.md. It finds one shipper's unpaid bookings, and cancels them all.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"keelson.dev/keelson"
)

type order struct{ Shipper, Truck string }

var (
	booking = keelson.NewWorkflow[order, string]("booking")
	paid    = keelson.NewSignal[string]("paid")
	places  = keelson.NewCounters("places/")
)

func startBooking(ctx context.Context, client *keelson.Client, id string, o order) error {
	_, err := booking.Start(ctx, client, id, o, keelson.StartOptions{Tags: keelson.Tags{"shipper": o.Shipper}})
	return err
}

func book(run *keelson.Run, o order) (string, error) {
	err := run.Commit("reserve", func(tx *keelson.Tx) error {
		if _, err := places.AddTx(tx, o.Truck, 1); err != nil {
			return err
		}
		return tx.Tag("truck", o.Truck)
	})
	if err != nil {
		return "", err
	}
	run.Compensate(func(run *keelson.Run) error {
		return run.Commit("release", func(tx *keelson.Tx) error {
			_, err := places.AddTx(tx, o.Truck, -1)
			return errors.Join(err, tx.Tag("truck", ""))
		})
	})
	return paid.Wait(run, 30*24*time.Hour)
}

func unpaid(shipper string) keelson.RunFilter {
	return keelson.RunFilter{Tags: keelson.Tags{"shipper": shipper}, AwaitedSignal: "paid"}
}

func listUnpaid(ctx context.Context, client *keelson.Client, shipper string) (ids []string, _ error) {
	for run, err := range client.Runs(ctx, unpaid(shipper)) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, run.ID)
	}
	return ids, nil
}

func cancelUnpaid(ctx context.Context, client *keelson.Client, id, shipper string) (keelson.BulkInfo, error) {
	options := keelson.BulkOptions{Reason: "the shipper is insolvent"}
	if _, err := client.CancelRuns(ctx, id, unpaid(shipper), options); err != nil {
		return keelson.BulkInfo{}, err
	}
	return client.AwaitBulk(ctx, id)
}

const usage = "usage: search work | book ID SHIPPER TRUCK | unpaid SHIPPER | cancel ID SHIPPER"

func command(ctx context.Context, client *keelson.Client, args []string) (any, error) {
	switch {
	case len(args) == 1 && args[0] == "work":
		worker := keelson.NewWorker(client)
		booking.Handle(worker, book)
		return "stopped", worker.Run(ctx)
	case len(args) == 4 && args[0] == "book":
		return "started", startBooking(ctx, client, args[1], order{args[2], args[3]})
	case len(args) == 2 && args[0] == "unpaid":
		return listUnpaid(ctx, client, args[1])
	case len(args) == 3 && args[0] == "cancel":
		return cancelUnpaid(ctx, client, args[1], args[2])
	}
	return nil, errors.New(usage)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var result any
	client, err := keelson.Connect(ctx)
	if err == nil {
		result, err = command(ctx, client, os.Args[1:])
		err = errors.Join(err, client.Close())
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%+v\n", result)
}
