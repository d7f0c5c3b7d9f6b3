// Children is the worker of docs/guides/children.md. A payroll starts one child for each employee.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"keelson.dev/keelson"
)

// Wage is what one employee is owed.
type Wage struct {
	Name  string
	Cents int64
	Rest  keelson.Rest `json:",embed"` // takes the fields that this code does not know along to the child
}

var (
	payroll  = keelson.NewWorkflow[[]Wage, int64]("payroll")
	payment  = keelson.NewWorkflow[Wage, int64]("payment")
	accounts = keelson.NewCounters("account/")
)

func payAll(run *keelson.Run, wages []Wage) (total int64, err error) {
	var children []keelson.Child[int64]
	for _, wage := range wages {
		child, err := payment.StartChild(run, "pay", run.ID()+"/"+wage.Name, wage)
		if err != nil {
			return 0, err
		}
		children = append(children, child)
	}
	for _, child := range children {
		paid, err := child.Wait(run)
		if err != nil {
			return 0, err
		}
		total += paid
	}
	return total, nil
}

func payOne(run *keelson.Run, wage Wage) (int64, error) {
	return wage.Cents, run.Commit("credit", func(tx *keelson.Tx) error {
		_, err := accounts.AddTx(tx, wage.Name, wage.Cents)
		return err
	})
}

func demo(ctx context.Context, client *keelson.Client) error {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	worker := keelson.NewWorker(client)
	payroll.Handle(worker, payAll)
	payment.Handle(worker, payOne)
	return worker.Run(ctx)
}

func main() {
	ctx := context.Background()
	client, err := keelson.Connect(ctx)
	if err == nil {
		err = errors.Join(demo(ctx, client), client.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}
