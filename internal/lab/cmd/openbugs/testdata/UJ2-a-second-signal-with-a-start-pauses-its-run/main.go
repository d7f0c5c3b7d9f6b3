// "worker" runs the workflows. The file "gateway" has the run's id and the key of each call. "push DELAY" pushes a job without a run id.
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
	charge  = keelson.NewWorkflow[string, string]("charge")
	monthly = keelson.NewWorkflow[string, string]("monthly")
	booking = keelson.NewWorkflow[string, string]("booking")
	mailer  = keelson.NewWorkflow[string, string]("mailer")
	due     = keelson.NewSignal[string]("due")
	mail    = keelson.NewSignal[string]("mail")
	charges = keelson.NewQueue[string]("charges")
)

func call(run *keelson.Run, _ string) (string, error) {
	id := run.ID()
	return "", run.Call("call", func(_ context.Context, key string) error {
		f := must(os.OpenFile("gateway", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
		fmt.Fprintln(f, id, key)
		return f.Close()
	})
}

// Each "due" starts a charge under the id that it names.
func runMonthly(run *keelson.Run, _ string) (string, error) {
	for {
		id, err := due.Wait(run, 24*time.Hour)
		if err != nil {
			return "", err
		}
		if err := run.Commit("start", func(tx *keelson.Tx) error {
			_, err := charge.StartTx(tx, id, "", keelson.StartOptions{IfEnded: keelson.IDReplace})
			return err
		}); err != nil {
			return "", err
		}
	}
}

// Each "due" hands a mail to the mailer that it names.
func book(run *keelson.Run, _ string) (string, error) {
	for {
		id, err := due.Wait(run, 24*time.Hour)
		if err != nil {
			return "", err
		}
		if err := run.Commit("mail", func(tx *keelson.Tx) error {
			_, err := mail.SendTx(tx, id, "", keelson.SignalOptions{Start: mailer.NewRun("")})
			return err
		}); err != nil {
			return "", err
		}
	}
}

func runMailer(run *keelson.Run, _ string) (string, error) {
	for {
		if _, err := mail.Wait(run, 24*time.Hour); err != nil {
			return "", err
		}
		if _, err := call(run, ""); err != nil {
			return "", err
		}
	}
}

func main() {
	ctx := context.Background()
	c := must(keelson.Connect(ctx))
	if os.Args[1] == "push" {
		must(charges.Push(ctx, c, "", keelson.PushOptions{Delay: must(time.ParseDuration(os.Args[2]))}))
		return
	}
	worker := keelson.NewWorker(c)
	charge.HandleQueue(worker, charges, call)
	monthly.Handle(worker, runMonthly)
	booking.Handle(worker, book)
	mailer.Handle(worker, runMailer)
	log.Fatal(worker.Run(ctx))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
