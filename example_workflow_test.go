package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
)

// exampleWorker is a client and a running worker, to which handle has given its workflows.
func exampleWorker(handle func(*keelson.Worker)) (ctx context.Context, client *keelson.Client, stop func()) {
	client, closeClient := exampleClient()
	worker := keelson.NewWorker(client)
	handle(worker)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- worker.Run(ctx) }()
	return ctx, client, func() { cancel(); exitOn(<-ended); closeClient() }
}

func ExampleCommit() {
	load := keelson.NewWorkflow[int64, int64]("load")
	pallets, manifests := keelson.NewCounters("pallets/"), keelson.NewStreams[string]("manifest/")
	notices := keelson.NewStreams[string]("notices/")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		load.Handle(w, func(run *keelson.Run, count int64) (int64, error) {
			total, err := keelson.Commit(run, "load", func(tx *keelson.Tx) (none keelson.Pending[int64], err error) {
				if _, err := manifests.AppendTx(tx, "{truck-7}", run.ID()); err != nil {
					return none, err
				}
				if _, err := notices.AppendTx(tx.Outbox(), "{acme}", "your load is on truck-7"); err != nil { // another route
					return none, err
				}
				return pallets.AddTx(tx, "{truck-7}", count)
			})
			if err != nil {
				return 0, err
			}
			return total.Get()
		})
	})
	defer stop()

	fmt.Println(load.Execute(ctx, client, "load-1", 4))
	for notice, err := range notices.Follow(ctx, client, "{acme}") {
		fmt.Println(notice.Value, err)
		break
	}
	// Output:
	// 4 <nil>
	// your load is on truck-7 <nil>
}

func ExampleWorkflow() {
	remind, reminders := keelson.NewWorkflow[string, string]("remind"), keelson.NewQueue[string]("reminders")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		remind.Handle(w, func(run *keelson.Run, member string) (string, error) {
			if err := keelson.Sleep(run, "until it is due", time.Millisecond); err != nil { // or for a month
				return "", err
			}
			return "reminded " + member, run.Commit("remind", func(tx *keelson.Tx) error {
				_, err := reminders.PushTx(tx, member)
				return err
			})
		})
	})
	defer stop()

	fmt.Println(remind.Execute(ctx, client, "loan-1", "Ada"))
	// Output: reminded Ada <nil>
}

var errDeclined = keelson.NewError("declined", "the card was declined")

// bank takes the money at the first attempt, but its answer is lost.
type bank struct{ receipts map[string]string }

func (b bank) Charge(_ context.Context, idempotencyKey string, cents int) (string, error) {
	if receipt, repeated := b.receipts[idempotencyKey]; repeated {
		return receipt, nil
	}
	b.receipts[idempotencyKey] = fmt.Sprint("paid ", cents)
	return "", errors.New("connection reset")
}

func ExampleCall() {
	pay, bank := keelson.NewWorkflow[int, string]("pay"), bank{map[string]string{}}
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		pay.Handle(w, func(run *keelson.Run, cents int) (string, error) {
			return keelson.Call(run, "charge", func(ctx context.Context, key string) (string, error) {
				receipt, err := bank.Charge(ctx, key, cents)
				if errors.Is(err, errDeclined) {
					return "", keelson.Permanent(err)
				}
				return receipt, err
			}, keelson.StepOptions{Timeout: 5 * time.Second, MaxDelay: 30 * time.Second})
		})
	})
	defer stop()

	fmt.Println(pay.Execute(ctx, client, "pay-1", 1200))
	fmt.Println(len(bank.receipts), "charge")
	// Output:
	// paid 1200 <nil>
	// 1 charge
}

func ExampleSignal_Wait() {
	offer, accepted := keelson.NewWorkflow[time.Duration, string]("offer"), keelson.NewSignal[string]("accepted")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		offer.Handle(w, func(run *keelson.Run, patience time.Duration) (string, error) {
			carrier, err := accepted.Wait(run, patience)
			if errors.Is(err, keelson.ErrTimeout) {
				return "nobody", nil
			}
			return carrier, err
		})
	})
	defer stop()

	_, err := offer.Start(ctx, client, "offer-1", time.Hour)
	exitOn(err)
	_, err = accepted.Send(ctx, client, "offer-1", "Northway")
	exitOn(err)
	fmt.Println(offer.Await(ctx, client, "offer-1"))
	fmt.Println(offer.Execute(ctx, client, "offer-2", time.Millisecond))
	// Output:
	// Northway <nil>
	// nobody <nil>
}

func ExampleParallel() {
	cheapest := keelson.NewWorkflow[string, int]("cheapest")
	quote := func(price *int, answer int) func(*keelson.Run) error {
		return func(run *keelson.Run) (err error) {
			*price, err = keelson.Call(run, "quote", func(context.Context, string) (int, error) { return answer, nil })
			return err
		}
	}
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		cheapest.Handle(w, func(run *keelson.Run, _ string) (int, error) {
			var road, rail int
			err := keelson.Parallel(run, "quotes", quote(&road, 900), quote(&rail, 700))
			return min(road, rail), err
		})
	})
	defer stop()

	fmt.Println(cheapest.Execute(ctx, client, "trip-1", "Leeds"))
	// Output: 700 <nil>
}

func ExampleWorkflow_StartChild() {
	trip, leg := keelson.NewWorkflow[string, string]("trip"), keelson.NewWorkflow[string, string]("leg")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		leg.Handle(w, func(_ *keelson.Run, town string) (string, error) { return "arrived in " + town, nil })
		trip.Handle(w, func(run *keelson.Run, town string) (string, error) {
			child, err := leg.StartChild(run, "first leg", run.ID()+"/1", town)
			if err != nil {
				return "", err
			}
			return child.Wait(run)
		})
	})
	defer stop()

	fmt.Println(trip.Execute(ctx, client, "trip-1", "Leeds"))
	// Output: arrived in Leeds <nil>
}

func ExampleRun_Compensate() {
	transfer, balances := keelson.NewWorkflow[int64, bool]("transfer"), keelson.NewCounters("balance/")
	add := func(run *keelson.Run, step, account string, amount int64) error {
		return run.Commit(step, func(tx *keelson.Tx) error {
			_, err := balances.AddWithinTx(tx, account, amount, 0, 100)
			return err
		})
	}
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		transfer.Handle(w, func(run *keelson.Run, amount int64) (bool, error) {
			if err := add(run, "withdraw", "{ada}", -amount); err != nil {
				return false, err
			}
			run.Compensate(func(run *keelson.Run) error {
				return run.Commit("refund", func(tx *keelson.Tx) error {
					_, err := balances.AddTx(tx, "{ada}", amount) // It has no bound, since Ada may have been paid meanwhile.
					return err
				})
			})
			return true, add(run, "deposit", "{bob}", amount)
		})
	})
	defer stop()

	exitOn(balances.Put(ctx, client, "{ada}", 50))
	exitOn(balances.Put(ctx, client, "{bob}", 90))
	_, err := transfer.Execute(ctx, client, "transfer-1", 20)
	fmt.Println(errors.Is(err, keelson.ErrOutOfBounds))
	fmt.Println(balances.Get(ctx, client, "{ada}"))
	// Output:
	// true
	// 50 <nil>
}

func ExampleRun_VersionAtLeast() {
	ship := keelson.NewWorkflow[string, string]("ship")
	insure := func(context.Context, string) (string, error) { return "policy-1", nil }
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		ship.Handle(w, func(run *keelson.Run, _ string) (policy string, err error) {
			if run.VersionAtLeast(1) {
				if policy, err = keelson.Call(run, "insure", insure); err != nil {
					return "", err
				}
			}
			return policy, keelson.Sleep(run, "drive", time.Millisecond)
		}, keelson.HandleOptions{Version: 1})
	})
	defer stop()

	fmt.Println(ship.Execute(ctx, client, "ship-1", "lamps"))
	// Output: policy-1 <nil>
}

func ExampleWorkflow_HandleQueue() {
	deliver, parcels := keelson.NewWorkflow[string, string]("deliver"), keelson.NewQueue[string]("parcels")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		deliver.HandleQueue(w, parcels, func(_ *keelson.Run, parcel string) (string, error) { return "delivered " + parcel, nil })
	})
	defer stop()

	_, err := parcels.Push(ctx, client, "a lamp", keelson.PushOptions{RunID: "parcel-1"})
	exitOn(err)
	fmt.Println(deliver.Await(ctx, client, "parcel-1"))
	// Output: delivered a lamp <nil>
}

func ExampleWorkflow_ContinueAsNew() {
	countdown := keelson.NewWorkflow[int, string]("countdown")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		countdown.Handle(w, func(_ *keelson.Run, left int) (string, error) {
			if left > 0 {
				return "", countdown.ContinueAsNew(left - 1)
			}
			return "lift-off", nil
		})
	})
	defer stop()

	fmt.Println(countdown.Execute(ctx, client, "countdown-1", 3))
	// Output: lift-off <nil>
}

func ExampleWorkflow_Schedule() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()

	report := keelson.NewWorkflow[string, string]("report")
	exitOn(report.Schedule(ctx, client, "weekday mornings", "0 6 * * 1-5", "north"))
	for schedule, err := range client.Schedules(ctx) {
		fmt.Println(schedule.Name, schedule.NextAt.UTC().Hour(), err)
	}
	// Output: weekday mornings 6 <nil>
}

func ExampleClient_DescribeRun() {
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	_, err := keelson.NewWorkflow[string, string]("report").Start(ctx, client, "report-1", "north")
	exitOn(err)
	_, err = keelson.NewSignal[struct{}]("hurry").Send(ctx, client, "report-1", struct{}{})
	exitOn(err)

	run, err := client.DescribeRun(ctx, "report-1")
	exitOn(err)
	fmt.Println(run.Status, "- has a worker:", run.Served, "- unread:", run.UnreadSignals)
	// Output: ready - has a worker: false - unread: [hurry]
}
