// "worker" runs bookings, each of which charges once. The gateway's file has a line with the input and the key of each charge.
// "once KEY INPUT" and "push KEY INPUT" push a job without a run id, in TransactOnce or under an idempotency key.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"keelson.dev/keelson"
)

var (
	booking  = keelson.NewWorkflow[string, string]("booking")
	bookings = keelson.NewQueue[string]("bookings")
)

func main() {
	ctx := context.Background()
	c := must(keelson.Connect(ctx))
	switch os.Args[1] {
	case "worker":
		worker := keelson.NewWorker(c)
		booking.HandleQueue(worker, bookings, func(run *keelson.Run, input string) (string, error) {
			defer keelson.Sleep(run, "wait", 3600e9)
			return "", run.Call("charge", func(_ context.Context, key string) error {
				f := must(os.OpenFile("gateway", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
				fmt.Fprintln(f, input, key)
				return f.Close()
			})
		})
		log.Fatal(worker.Run(ctx))
	case "push":
		fmt.Println(must(bookings.Push(ctx, c, os.Args[3], keelson.PushOptions{IdempotencyKey: os.Args[2]})))
	case "once":
		fmt.Println("applied:", must(c.TransactOnce(ctx, os.Args[2], func(tx *keelson.Tx) error {
			_, err := bookings.PushTx(tx, os.Args[3])
			return err
		})))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
