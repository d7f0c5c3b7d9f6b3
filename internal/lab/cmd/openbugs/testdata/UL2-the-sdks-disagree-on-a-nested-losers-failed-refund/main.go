// The workflow of worker.mjs. With CONTROL the refund succeeds.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"keelson.dev/keelson"
)

var (
	booking = keelson.NewWorkflow[string, string]("booking")
	confirm = keelson.NewSignal[string]("confirm")
)

func sleep(name string, d time.Duration) func(*keelson.Run) error {
	return func(run *keelson.Run) error { return keelson.Sleep(run, name, d) }
}

func book(run *keelson.Run, _ string) (string, error) {
	road := func(run *keelson.Run) error {
		run.Compensate(func(run *keelson.Run) error {
			if err := keelson.Sleep(run, "refund", 5*time.Second); err != nil || os.Getenv("CONTROL") != "" {
				return err
			}
			return errors.New("the refund has failed")
		})
		return keelson.Sleep(run, "road", time.Hour)
	}
	byLand := func(run *keelson.Run) error {
		_, err := keelson.Race(run, "land", road, sleep("rail", 100*time.Millisecond))
		return err
	}
	if _, err := keelson.Race(run, "quotes", sleep("sea", 3*time.Second), byLand); err != nil {
		return "", err
	}
	_, err := confirm.Wait(run, time.Hour)
	return "booked", err
}

func main() {
	ctx := context.Background()
	c, err := keelson.Connect(ctx)
	if err != nil {
		log.Fatal(err)
	}
	worker := keelson.NewWorker(c)
	booking.Handle(worker, book)
	log.Fatal(worker.Run(ctx))
}
