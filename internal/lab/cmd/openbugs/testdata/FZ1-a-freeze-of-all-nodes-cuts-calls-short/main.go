// Command main has 16 runs make a long call each, and says when one begins or is cut short.
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"keelson.dev/keelson"
)

var flow = keelson.NewWorkflow[string, string]("go")

func call(ctx context.Context, _ string) error {
	fmt.Println("began")
	select {
	case <-time.After(15 * time.Second):
	case <-ctx.Done():
		fmt.Println("cut")
	}
	return ctx.Err()
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	flow.Handle(worker, func(run *keelson.Run, _ string) (string, error) { return "", run.Call("call", call) })
	go func() { _ = worker.Run(ctx) }()
	ended := make(chan error)
	for i := range 16 {
		go func() {
			_, err := flow.Execute(ctx, client, fmt.Sprint("go", i), "")
			ended <- err
		}()
	}
	for range 16 {
		if err := <-ended; err != nil {
			log.Fatal(err)
		}
	}
}
