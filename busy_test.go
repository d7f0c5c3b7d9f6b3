package keelson_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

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
		n, err := counter.Get(tx, "")
		if err != nil {
			return 0, err
		}
		return n, counter.Put(tx, "", n+1)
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
			if err := counter.Put(client.With(ctx), "", 0); err != nil {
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
