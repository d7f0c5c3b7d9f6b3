package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Transactions of several clients, and steps of runs in every partition, all count on one key.
func TestEveryoneOnABusyKeyGetsANumberOfTheirOwn(t *testing.T) {
	t.Parallel()
	const clients, each = 3, 150
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 3})
	counter, counting := keelson.NewKeys[int]("counter"), keelson.NewWorkflow[int, int]("count")
	count := func(tx *keelson.Tx) (int, error) {
		n, err := counter.GetTx(tx, "")
		if err != nil {
			return 0, err
		}
		return n, counter.PutTx(tx, "", n+1)
	}

	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	var all errgroup.Group
	numbers := make([]int, 2*clients*each)
	for i := range clients {
		client, err := keelson.Connect(ctx, keelson.Options{Addr: cluster.Addrs[i]})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		if i == 0 {
			if err := counter.Put(ctx, client, "", 0); err != nil {
				t.Fatal(err)
			}
		}
		worker := keelson.NewWorker(client, keelson.WorkerOptions{})
		counting.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return keelson.Commit(run, "count", count) })
		workers.Go(func() { _ = worker.Run(ctx) })
		for j := 2 * i * each; j < 2*(i+1)*each; j += 2 {
			all.Go(func() (err error) {
				numbers[j], err = counting.Execute(ctx, client, fmt.Sprint("run", j), 0)
				return err
			})
			all.Go(func() error {
				return client.Transact(ctx, func(tx *keelson.Tx) (err error) {
					numbers[j+1], err = count(tx)
					return err
				})
			})
		}
	}
	err := all.Wait()
	stop()
	workers.Wait()
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(numbers)
	for i, n := range numbers {
		if n != i {
			t.Fatalf("in order, number %d is %d", i, n)
		}
	}
}

// Those who look at a version can take no turns. If every loser kept trying, the attempts for each
// win would grow with the crowd, and slow down the very commits that it waits for.
func TestACrowdThatLooksAtVersionsTriesOnlyAFewTimesForEachWin(t *testing.T) {
	t.Parallel()
	const crowd = 200
	for _, kind := range []string{"transactions", "steps"} {
		t.Run(kind, func(t *testing.T) {
			cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1})
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			client, err := keelson.Connect(ctx, keelson.Options{Addr: cluster.Addrs[0]})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { client.Close() })

			counter, counting := keelson.NewKeys[int]("counter"), keelson.NewWorkflow[int, int]("count")
			var attempts atomic.Int64
			allHaveRead := make(chan struct{})
			count := func(tx *keelson.Tx) (int, error) {
				n, err := counter.LookupTx(tx, "")
				if attempts.Add(1) == crowd {
					close(allHaveRead)
				}
				<-allHaveRead
				return n.Value, errors.Join(err, counter.PutTx(tx, "", n.Value+1))
			}
			worker := keelson.NewWorker(client, keelson.WorkerOptions{})
			counting.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return keelson.Commit(run, "count", count) })
			var working sync.WaitGroup
			working.Go(func() { _ = worker.Run(ctx) })
			defer func() { stop(); working.Wait() }()

			var all errgroup.Group
			for i := range crowd {
				all.Go(func() error {
					if kind == "transactions" {
						return client.Transact(ctx, func(tx *keelson.Tx) error { return errorOf(count(tx)) })
					}
					return errorOf(counting.Execute(ctx, client, fmt.Sprint("run", i), 0))
				})
			}
			if err := all.Wait(); err != nil {
				t.Fatal(err)
			}
			if n, err := counter.Get(ctx, client, ""); n != crowd || err != nil {
				t.Errorf("the count is %d (%v), want %d", n, err, crowd)
			}
			// Each has a first attempt and a last, and its win undoes the attempt with the other retry right. The
			// rest is for steps that a slow machine puts off.
			t.Logf("%d attempts", attempts.Load())
			if n := attempts.Load(); n > 5*crowd {
				t.Errorf("%d wins took %d attempts, want at most %d", crowd, n, 5*crowd)
			}
		})
	}
}

func TestATransactionThatFitsAloneFitsOnABusyKeyToo(t *testing.T) {
	documents := keelson.NewKeys[string]("{contract}/")
	text := strings.Repeat("x", 900<<10)
	// It reads 0.9 MiB and writes 3.6 MiB.
	edit := func(tx *keelson.Tx) error {
		old, err := documents.GetTx(tx, "text")
		return errors.Join(err, documents.PutTx(tx, "text", text+fmt.Sprint(len(old))),
			documents.PutTx(tx, "previous", old), documents.PutTx(tx, "preview", text), documents.PutTx(tx, "index", text))
	}
	check := func(f fixture, do func(id string) error) {
		f.ok(documents.Put(f.ctx, f.client, "text", text))
		for i := range 3 { // Alone, it is within the limits.
			f.ok(do(fmt.Sprint("alone-", i)))
		}
		var editors sync.WaitGroup
		for editor := range 4 {
			editors.Go(func() {
				for i := range 8 {
					if err := do(fmt.Sprint(editor, "-", i)); err != nil {
						f.Errorf("beside three others, the same edit fails: %v", err)
						return
					}
				}
			})
		}
		editors.Wait()
	}

	t.Run("transaction", func(t *testing.T) {
		f := newFixture(t, nodetest.Options{})
		check(f, func(string) error { return f.client.Transact(f.ctx, edit) })
	})
	t.Run("step", func(t *testing.T) {
		f := newFixture(t, nodetest.Options{})
		editing, worker := keelson.NewWorkflow[int, int]("editing"), keelson.NewWorker(f.client)
		editing.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return 0, run.Commit("edit", edit) })
		f.background(worker.Run)
		check(f, func(id string) error { return errorOf(editing.Execute(f.ctx, f.client, "{contract}/"+id, 0)) })
	})
}

// A hundred bookings want one truck. Their code takes a twentieth of its time-out and never fails, and conflicts count as no attempts.
// So all must succeed. A step that looks at the key's version takes no turn, and is the control.
func TestTheWaitForATurnUsesUpNoAttempt(t *testing.T) {
	for name, takesTurns := range map[string]bool{"with turns": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			const runs = 100
			f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
			free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
			f.ok(free.Put(f.ctx, f.client, "{truck}", runs))
			worker := keelson.NewWorker(f.client)
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				return 0, run.Commit("reserve", func(tx *keelson.Tx) error {
					if !takesTurns {
						if _, err := free.LookupTx(tx, "{truck}"); err != nil {
							return err
						}
					}
					left, err := free.GetTx(tx, "{truck}")
					if err != nil {
						return err
					}
					time.Sleep(50 * time.Millisecond) // It plans the load.
					return free.PutTx(tx, "{truck}", left-1)
				}, keelson.StepOptions{Timeout: time.Second, MaxAttempts: 2})
			})
			f.background(worker.Run)

			var all sync.WaitGroup
			var failed atomic.Int32
			var why atomic.Value
			for i := range runs {
				all.Go(func() {
					if _, err := booking.Execute(f.ctx, f.client, fmt.Sprint("{truck}/", i), 0); err != nil {
						failed.Add(1)
						why.Store(err.Error())
					}
				})
			}
			all.Wait()
			if failed.Load() > 0 {
				t.Errorf("%d of %d bookings have failed for good, in a healthy cluster: %v", failed.Load(), runs, why.Load())
			}
		})
	}
}
