// Command runs starts runs of two workflows, or works on them for 30 s.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"keelson.dev/keelson"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	client, err := keelson.Connect(ctx, keelson.Options{Addr: os.Getenv("KEELSON_ADDR")})
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(client)
	for _, name := range []string{"limited", "free"} {
		workflow := keelson.NewWorkflow[int, int](name)
		workflow.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
			return 0, run.Call("work", func(context.Context, string) error { return nil })
		})
		for i := 0; i < 60 && os.Args[1] == "start"; i++ {
			if _, err := workflow.Start(ctx, client, fmt.Sprintf("{%d}%s", i*7919, name), 0); err != nil {
				log.Fatal(err)
			}
		}
	}
	if os.Args[1] == "work" {
		log.Print(worker.Run(ctx))
	}
}
