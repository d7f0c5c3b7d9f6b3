// Command main offers far more short runs than a node can take, for 20 seconds.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"sync"
	"time"

	"keelson.dev/keelson"
)

const starters, steps = 4000, 4

var (
	flow   = keelson.NewWorkflow[string, string]("flow")
	events = keelson.NewStreams[string]("events/")
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	flow.Handle(worker, func(run *keelson.Run, input string) (_ string, err error) {
		for i := 0; i < steps && err == nil; i++ {
			err = run.Commit("note", func(tx *keelson.Tx) error {
				_, err := events.AppendTx(tx, run.ID(), input)
				return err
			})
		}
		return "", err
	})
	var all sync.WaitGroup
	all.Go(func() { _ = worker.Run(ctx) })
	for range starters {
		all.Go(func() {
			for ctx.Err() == nil {
				_, _ = flow.Start(ctx, client, fmt.Sprintf("{%s}", rand.Text()), rand.Text()) // Refusals are part of an overload.
			}
		})
	}
	all.Wait()
}
