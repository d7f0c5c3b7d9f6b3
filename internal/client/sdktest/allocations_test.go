//go:build !race

// The race detector makes sync.Pool drop what it is given, so its counts would be others.

package sdktest_test

import (
	"cmp"
	"context"
	"strconv"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/kit/allocations"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/keelsontest"
)

// A worker that nobody has tuned has a small heap, so each byte that it allocates brings the next collection nearer.
// These bounds are a little above what was measured. If a change needs more, the message shows where it goes.
//
// These tests must not be parallel, since they count for the whole process.

func TestARunAllocatesLittle(t *testing.T) {
	type order struct{ Truck, Shipper string }
	var (
		orders   = keelson.NewQueue[order]("orders")
		free     = keelson.NewCounters("free/")
		notices  = keelson.NewStreams[string]("notices/")
		accepted = keelson.NewSignal[string]("accepted")
	)
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: nodetest.Start(t, nodetest.Options{}).Addrs[0]}) // keelsontest would add replays.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	reached := make(chan struct{})
	worker := keelson.NewWorker(client, keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
		if e.Phase == keelson.StepWaiting || e.Phase == keelson.StepAcknowledged && e.Name == "charge" {
			reached <- struct{}{}
		}
	}})
	keelson.NewWorkflow[order, string]("booking").HandleQueue(worker, orders, func(run *keelson.Run, o order) (string, error) {
		reserved := run.Commit("reserve", func(tx *keelson.Tx) error {
			pallets, err := free.GetTx(tx, o.Truck)
			return cmp.Or(err, free.PutTx(tx, o.Truck, pallets-1))
		})
		announced := run.Commit("announce", func(tx *keelson.Tx) error { return errorOf(notices.AppendTx(tx, o.Shipper, "reserved")) })
		carrier, err := accepted.Wait(run, keelson.Forever)
		charged := run.Call("charge", func(ctx context.Context, _ string) error {
			_, cancel := context.WithCancel(ctx) // as net/http does
			cancel()
			return nil
		})
		return carrier, cmp.Or(reserved, announced, err, charged)
	})
	if err := free.Put(t.Context(), client, "{truck}", 1000); err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error, 1)
	go func() { stopped <- worker.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})

	checkAllocations(t, allocations.Amount{Objects: 175, Bytes: 14_000}, func(i int) error {
		id := "{truck}/" + strconv.Itoa(i)
		if _, err := orders.Push(t.Context(), client, order{"{truck}", "{truck}"}, keelson.PushOptions{RunID: id}); err != nil {
			return err
		}
		<-reached
		if _, err := accepted.Send(t.Context(), client, id, "swift"); err != nil {
			return err
		}
		<-reached
		return nil
	})
}

func TestAPushAllocatesLittle(t *testing.T) {
	env, jobs := keelsontest.New(t, keelsontest.Options{}), keelson.NewQueue[string]("jobs")
	checkAllocations(t, allocations.Amount{Objects: 15, Bytes: 900}, func(int) error { return errorOf(jobs.Push(t.Context(), env.Client, "job")) })
}

// checkAllocations fails if the SDK allocates more than limit for one call of do, on average. The node runs in
// this process too, so only stacks that pass through the SDK count.
func checkAllocations(t *testing.T, limit allocations.Amount, do func(i int) error) {
	owner := func(stack []string) string {
		if allocations.Through(stack, allocations.Module+".", "/worker.", "/driver.") {
			return "the SDK"
		}
		return "the node"
	}
	allocations.Budget{WarmUp: 50, Rounds: 200, Units: 1, Owner: owner, Limits: map[string]allocations.Amount{"the SDK": limit}}.Check(t, do)
}
