package keelson_test

import (
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
)

// A cart's run collects items until it is told to check out, or nothing has been added for an hour.
// A further click starts the next run with that id, so the order goes into a queue, where that cannot hide it.
func ExampleSignalOptions_start() {
	cart, added := keelson.NewWorkflow[string, []string]("cart"), keelson.NewSignal[string]("added")
	orders := keelson.NewQueue[[]string]("orders")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		cart.Handle(w, func(run *keelson.Run, _ string) (items []string, _ error) {
			for {
				item, err := added.Wait(run, time.Hour)
				if errors.Is(err, keelson.ErrTimeout) {
					return nil, nil
				} else if err != nil {
					return nil, err
				} else if item == "check out" {
					return items, run.Commit("order", func(tx *keelson.Tx) error {
						_, err := orders.PushTx(tx, items)
						return err
					})
				}
				items = append(items, item)
			}
		})
	})
	defer stop()

	// The first of these starts the run, and the second is a duplicate.
	for range 2 {
		accepted, err := added.Send(ctx, client, "cart-7", "lamp", keelson.SignalOptions{Key: "click-1", Start: cart.NewRun("Ada")})
		fmt.Println(accepted, err)
	}
	accepted, err := added.Send(ctx, client, "cart-7", "check out", keelson.SignalOptions{Key: "click-2"})
	fmt.Println(accepted, err)
	order, err := orders.Pop(ctx, client)
	fmt.Println(order.Payload, err)
	// Output:
	// true <nil>
	// false <nil>
	// true <nil>
	// [lamp] <nil>
}

func ExampleIDPolicy() {
	invoices := keelson.NewWorkflow[string, string]("invoices")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		invoices.Handle(w, func(_ *keelson.Run, day string) (string, error) { return "the invoices of " + day, nil })
	})
	defer stop()

	monday, err := invoices.Start(ctx, client, "nightly", "Monday")
	exitOn(err)
	fmt.Println(invoices.Await(ctx, client, "nightly"))

	_, err = invoices.Execute(ctx, client, "nightly", "Tuesday")
	fmt.Println(errors.Is(err, keelson.ErrAlreadyExists))
	report, err := invoices.Execute(ctx, client, "nightly", "Tuesday", keelson.StartOptions{IfEnded: keelson.IDReplace})
	fmt.Println(report, err)

	report, err = invoices.Await(ctx, client, "nightly", keelson.RunOptions{UID: monday.UID})
	fmt.Println(report, err)
	// Output:
	// the invoices of Monday <nil>
	// true
	// the invoices of Tuesday <nil>
	// the invoices of Monday <nil>
}
