// Queues is the consumer of docs/guides/queues.md. Each job restocks an item, exactly once.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"keelson.dev/keelson"
)

// Delivery is a job's payload.
type Delivery struct {
	Item  string
	Count int64
}

var (
	deliveries = keelson.NewQueue[Delivery]("deliveries")
	stock      = keelson.NewCounters("stock/")
	ledger     = keelson.NewStreams[Delivery]("ledger/")
)

func consume(ctx context.Context, client *keelson.Client) error {
	return deliveries.Consume(ctx, client, keelson.ConsumeOptions{}, func(ctx context.Context, job keelson.Job[Delivery]) error {
		if job.Payload.Count <= 0 {
			return fmt.Errorf("a delivery of %d makes no sense", job.Payload.Count)
		}
		name := "{" + job.Payload.Item + "}"
		err := client.Transact(ctx, func(tx *keelson.Tx) error {
			if _, err := stock.AddTx(tx, name, job.Payload.Count); err != nil {
				return err
			}
			if _, err := ledger.AppendTx(tx, name, job.Payload); err != nil {
				return err
			}
			return job.AckTx(tx)
		})
		if err != nil {
			return err
		}
		return keelson.ErrAcked
	})
}

func demo(ctx context.Context, client *keelson.Client) error {
	_, err := deliveries.Push(ctx, client, Delivery{"desks", 5}, keelson.PushOptions{Route: "desks", OrderKey: "desks"})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	return consume(ctx, client)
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
