// Hello is a first workflow. Start `keelson dev`, then run it. Kill it during the sleep and run it
// again: the workflow goes on from there, and the visit is counted once.
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"keelson.dev/keelson"
)

var (
	Hello  = keelson.NewWorkflow[string, string]("hello")
	Visits = keelson.NewKeys[int]("visits/")
)

func hello(run *keelson.Run, name string) (string, error) {
	visits, err := keelson.Commit(run, "count", func(tx *keelson.Tx) (int, error) {
		before, err := Visits.LookupTx(tx, name)
		if err != nil {
			return 0, err
		}
		return before.Value + 1, Visits.PutTx(tx, name, before.Value+1)
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("Hello, %s! This is visit %d.", name, visits), keelson.Sleep(run, "think", 5*time.Second)
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	Hello.Handle(worker, hello)
	go func() { log.Fatal(worker.Run(ctx)) }()
	fmt.Println(Hello.Execute(ctx, client, "hello-1", "world"))
}
