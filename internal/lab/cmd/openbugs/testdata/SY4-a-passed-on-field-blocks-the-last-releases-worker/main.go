// A cart continues as new after each item. It is built with two SDKs.
package main

import (
	"context"
	"log"
	"time"

	"keelson.dev/keelson"
)

type Cart struct {
	Cents int
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	cart, added, w := keelson.NewWorkflow[Cart, int]("cart"), keelson.NewSignal[int]("added"), keelson.NewWorker(client)
	var options keelson.HandleOptions
	cart.Handle(w, func(run *keelson.Run, state Cart) (int, error) {
		cents, err := added.Wait(run, time.Hour)
		if err != nil || cents == 0 {
			return state.Cents, err
		}
		state.Cents += cents
		return 0, cart.ContinueAsNew(state)
	}, options)
	log.Fatal(w.Run(ctx))
}
