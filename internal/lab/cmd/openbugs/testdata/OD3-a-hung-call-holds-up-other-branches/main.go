// Command main races two quotes that hang against a fallback. One has a time-out of its own, unless $CONTROL is set.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"keelson.dev/keelson"
)

var quotes = keelson.NewWorkflow[string, int]("quotes")

func hang(name string, timeout time.Duration) func(*keelson.Run) error {
	return func(run *keelson.Run) error {
		return run.Call(name, func(context.Context, string) error { select {} }, keelson.StepOptions{Timeout: timeout})
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 330*time.Second)
	defer cancel()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	timeout := time.Second
	if os.Getenv("CONTROL") != "" {
		timeout = 0
	}
	worker := keelson.NewWorker(client)
	quotes.Handle(worker, func(run *keelson.Run, _ string) (int, error) {
		return keelson.Race(run, "first", hang("road", 0), hang("rail", timeout),
			func(run *keelson.Run) error {
				if err := keelson.Sleep(run, "patience", 5*time.Second); err != nil {
					return err
				}
				return run.Call("list price", func(context.Context, string) error { return nil })
			})
	})
	go func() { _ = worker.Run(ctx) }()
	fmt.Println(quotes.Execute(ctx, client, "r", ""))
}
