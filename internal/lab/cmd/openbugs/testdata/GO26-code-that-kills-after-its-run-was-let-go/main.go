// One run's call runs away, and kills its process after two and a half seconds, as by using up the memory.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"keelson.dev/keelson"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	client, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	options := keelson.StepOptions{Timeout: 100 * time.Millisecond, FirstDelay: 6 * time.Second, MaxDelay: 6 * time.Second}
	if os.Getenv("CONTROL") != "" {
		options.Timeout = time.Minute
	}
	w := keelson.NewWorker(client)
	keelson.NewWorkflow[string, string]("report").Handle(w, func(run *keelson.Run, _ string) (string, error) {
		return "", keelson.Parallel(run, "parts", func(run *keelson.Run) error {
			return run.Call("render", func(context.Context, string) error {
				time.Sleep(2500 * time.Millisecond)
				os.Exit(7)
				return nil
			}, options)
		})
	})
	log.Println(w.Run(ctx))
}
