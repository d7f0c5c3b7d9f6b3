package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A booking's second leg reads a busy truck, and returns an ordinary error. After its MaxAttempts it must fail, and the run
// must give back its first leg, whichever partition has the truck.
func TestAFailedAttemptOnABusyKeyCountsWhicheverPartitionHasTheKey(t *testing.T) {
	for name, elsewhere := range map[string]bool{"at home": false, "in another partition": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Partitions: 2, Configure: nodetest.InMemory})
			owner := func(route string) uint32 { return f.cluster.Layout.Owner(api.NameSlot(api.DefaultNamespace, route)).Id }
			const truck = "{busy}"
			id := "{first-0}"
			for i := 1; (owner(id) != owner(truck)) != elsewhere; i++ {
				id = fmt.Sprintf("{first-%d}", i)
			}
			loads, booking := keelson.NewKeys[int]("loads/"), keelson.NewWorkflow[int, int]("booking")
			f.ok(loads.Put(f.ctx, f.client, truck, 0))

			var swaps atomic.Int64
			rivals := f.in("").client
			for range 4 {
				f.background(func(ctx context.Context) error {
					for ; ctx.Err() == nil; swaps.Add(1) {
						_ = rivals.Transact(ctx, func(tx *keelson.Tx) error {
							load, err := loads.GetTx(tx, truck)
							if err != nil {
								return err
							}
							time.Sleep(time.Millisecond)
							return loads.PutTx(tx, truck, load+1)
						})
					}
					return nil
				})
			}
			f.cluster.Await("the truck to be busy", func() bool { return swaps.Load() > 100 })

			var executions atomic.Int32
			worker := keelson.NewWorker(f.client)
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				if err := run.Commit("first leg", func(tx *keelson.Tx) error { return loads.PutTx(tx, id, 1) }); err != nil {
					return 0, err
				}
				run.Compensate(func(run *keelson.Run) error {
					return run.Commit("give back", func(tx *keelson.Tx) error { return loads.PutTx(tx, id, 0) })
				})
				return 0, run.Commit("second leg", func(tx *keelson.Tx) error {
					executions.Add(1)
					if _, err := loads.GetTx(tx, truck); err != nil {
						return err
					}
					time.Sleep(30 * time.Millisecond) // It tries to plan the load.
					return errors.New("no room")
				}, keelson.StepOptions{MaxAttempts: 3, FirstDelay: time.Millisecond})
			})
			f.background(worker.Run)

			ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
			defer cancel()
			if _, err := booking.Execute(ctx, f.client, id, 0); ctx.Err() != nil {
				info, _ := f.client.DescribeRun(f.ctx, id)
				t.Fatalf("the step's code has run %d times, and the run is %s, with the open steps %+v", executions.Load(), info.Status, info.OpenSteps)
			} else if err == nil {
				t.Fatal("the run has completed")
			}
			f.gives(0)(loads.Get(f.ctx, f.client, id))
		})
	}
}

func TestAStepOverALimitFailsThoughItsDataIsInAnotherPartition(t *testing.T) {
	f := newFixture(t, nodetest.Options{Partitions: 2, Configure: nodetest.InMemory})
	owner := func(route string) uint32 { return f.cluster.Layout.Owner(api.NameSlot(api.DefaultNamespace, route)).Id }
	const site = "{site}"
	id := "{home-0}"
	for i := 1; owner(id) == owner(site); i++ {
		id = fmt.Sprintf("{home-%d}", i)
	}
	files, upload := keelson.NewKeys[[]byte]("files/"), keelson.NewWorkflow[int, int]("upload")
	var executions atomic.Int32
	worker := keelson.NewWorker(f.client)
	upload.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("store", func(tx *keelson.Tx) error {
			if executions.Add(1) > 3 {
				return keelson.Permanent(errors.New("the step goes round and round"))
			}
			return files.PutTx(tx, site, make([]byte, api.MaxValueBytes+1))
		})
	})
	f.background(worker.Run)
	f.fails(errorOf(upload.Execute(f.ctx, f.client, id, 0)), keelson.ErrTooLarge)
}
