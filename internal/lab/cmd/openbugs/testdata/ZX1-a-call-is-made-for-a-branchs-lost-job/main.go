// Each run pops in branches, sleeps past the leases while a rival takes and acks the order, and then calls "charge".
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"keelson.dev/keelson"
)

type Run = keelson.Run
type arm = func(*Run) error

func call(run *Run, name string) error {
	return run.Call(name, func(context.Context, string) error { return nil })
}
func main() {
	fetched := func(pop arm) arm { return func(r *Run) error { pop(r); return call(r, "fetch") } }
	nap := func(r *Run) { keelson.Sleep(r, "nap", 40*time.Second) }
	programs := map[string]func(r *Run, order, other arm){
		"later-call": func(r *Run, order, other arm) {
			keelson.Parallel(r, "p", order, fetched(other))
			call(r, "quote")
			nap(r)
		},
		"swapped": func(r *Run, order, other arm) {
			keelson.Parallel(r, "p", fetched(other), order)
			call(r, "quote")
			nap(r)
		},
		"first-call": func(r *Run, order, other arm) { keelson.Parallel(r, "p", order, fetched(other)); nap(r) },
		"fetched":    func(r *Run, order, other arm) { keelson.Parallel(r, "p", fetched(order), fetched(other)); nap(r) },
	}
	if control {
		delete(programs, "later-call")
	}
	if os.Getenv("FETCHED") == "" {
		delete(programs, "fetched")
	}
	var all sync.WaitGroup
	for name, program := range programs {
		all.Go(func() {
			orders, others := keelson.NewQueue[int](name), keelson.NewQueue[int](name+"2")
			pop := func(q keelson.Queue[int]) arm {
				must(q.Push(ctx, client, 1, keelson.PushOptions{Route: "shop"}))
				return func(r *Run) error {
					_, err := keelson.Commit(r, "pop", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[int]], error) {
						return q.PopTx(tx, keelson.PopOptions{Route: "shop"})
					})
					return err
				}
			}
			order, other := pop(orders), pop(others)
			w, flow := keelson.NewWorker(client), keelson.NewWorkflow[int, string](name)
			flow.Handle(w, func(r *Run, _ int) (string, error) {
				program(r, order, other)
				return fmt.Sprint(call(r, "charge")), nil
			})
			go w.Run(ctx)
			acked := make(chan bool, 1)
			go func() {
				time.Sleep(20 * time.Second)
				orders.Consume(ctx, client, keelson.ConsumeOptions{}, func(context.Context, keelson.Job[int]) error { acked <- true; return nil })
			}()
			if got := must(flow.Execute(ctx, client, name, 0)); got == "<nil>" && len(acked) > 0 {
				fmt.Println("WRONG", name, "charged for a job that a rival had handled")
			} else {
				fmt.Println("fine", name, len(acked), got)
			}
		})
	}
	all.Wait()
	fmt.Println("ok")
}
