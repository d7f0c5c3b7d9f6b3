// Transfer is the program of docs/guides/routes.md. It moves money between two routes, and no terminate can tear that.
package main

import (
	"context"
	"errors"
	"log"
	"math"
	"os"
	"os/signal"
	"syscall"

	"keelson.dev/keelson"
)

// Payment is a transfer's input. An account's name is its route.
type Payment struct {
	From, To string
	Cents    uint32
}

var (
	transfer = keelson.NewWorkflow[Payment, bool]("transfer")
	balances = keelson.NewCounters("balance/")
)

func account(name string) string { return "{" + name + "}" }

func send(run *keelson.Run, p Payment) (paid bool, err error) {
	err = run.Commit("check the payee", func(tx *keelson.Tx) error {
		if _, err := balances.GetTx(tx, account(p.To)); err != nil {
			return err
		}
		// An add fails where a deposit would. The bound leaves room for all that are on their way.
		_, err := balances.AddWithinTx(tx, account(p.To), 0, math.MinInt64, math.MaxInt64/2)
		return err
	})
	if err != nil {
		return false, err
	}
	err = run.Commit("move", func(tx *keelson.Tx) error {
		if _, err := balances.AddWithinTx(tx, account(p.From), -int64(p.Cents), 0, math.MaxInt64); err != nil {
			return err
		}
		_, err := balances.AddTx(tx.Outbox(), account(p.To), int64(p.Cents))
		return err
	})
	return err == nil, err
}

func serve(ctx context.Context, client *keelson.Client) error {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	worker := keelson.NewWorker(client)
	transfer.Handle(worker, send)
	return worker.Run(ctx)
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err == nil {
		err = errors.Join(serve(ctx, client), client.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}
