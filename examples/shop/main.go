// Shop is the worker of docs/tutorial.md. An order reserves stock, waits to be paid, and ships.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"keelson.dev/keelson"
)

// Basket is what an order is for.
type Basket struct {
	Item  string
	Count int
}

var (
	Order  = keelson.NewWorkflow[Basket, string]("order")
	Paid   = keelson.NewSignal[string]("paid")
	Stock  = keelson.NewKeys[int]("stock/")
	Ledger = keelson.NewStreams[string]("ledger/")

	errSoldOut = keelson.NewError("sold_out", "sold out")
)

func order(run *keelson.Run, b Basket) (string, error) {
	if err := changeStock(run, "reserve", b.Item, -b.Count); err != nil {
		return "", err
	}
	run.Compensate(func(run *keelson.Run) error { return changeStock(run, "give back", b.Item, b.Count) })

	payer, err := Paid.Wait(run, 24*time.Hour)
	if err != nil {
		return "", err
	}

	run.Compensate(func(run *keelson.Run) error {
		// A real shop would have its carrier stop this order's parcel, if there is one.
		return run.Call("recall", func(ctx context.Context, key string) error { return nil })
	})
	return keelson.Call(run, "ship", func(ctx context.Context, key string) (string, error) {
		// A real shop would call its carrier here, with key as the idempotency key.
		return fmt.Sprintf("%d %s shipped to %s", b.Count, b.Item, payer), nil
	})
}

func changeStock(run *keelson.Run, step, item string, change int) error {
	name, entry := "{"+item+"}", fmt.Sprintf("%+d for %s", change, run.ID())
	_, err := keelson.Commit(run, step, func(tx *keelson.Tx) (left int, err error) {
		stock, err := Stock.LookupTx(tx, name) // A key that is absent has the value 0.
		if err != nil {
			return 0, err
		}
		if left = stock.Value + change; left < 0 {
			return 0, keelson.Permanent(errSoldOut)
		}
		if _, err := Ledger.AppendTx(tx, name, entry); err != nil {
			return 0, err
		}
		return left, Stock.PutTx(tx, name, left)
	})
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	Order.Handle(worker, order)
	if err := worker.Run(ctx); err != nil {
		log.Fatal(err)
	}
}
