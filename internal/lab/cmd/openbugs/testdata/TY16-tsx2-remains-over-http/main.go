// "worker" runs bookings, each of which charges once. The gateway's file has a line with the input and the key of each charge.
// "send" connects, waits for a line, and sends a keyed signal with a start.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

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
			return "", run.Call("charge", func(_ context.Context, key string) error {
				f := must(os.OpenFile("gateway", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
				fmt.Fprintln(f, input, key)
				return f.Close()
			})
		})
		log.Fatal(worker.Run(ctx))
	case "send":
		must(c.CountRuns(ctx))
		fmt.Println("connected")
		fmt.Scanln()
		fmt.Println("sending at", time.Now().Format(time.StampMilli))
		options := keelson.SignalOptions{Key: "checkout", Start: booking.NewRun("100-euros")}
		accepted := must(keelson.NewSignal[string]("placed").Send(ctx, c, "cart-7", "", options))
		fmt.Println("accepted:", accepted, "at", time.Now().Format(time.StampMilli))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
