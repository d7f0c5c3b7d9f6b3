//go:build !race

// The race detector makes sync.Pool drop what it is given, so its counts would be others.

package keelson_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/keelsontest"
)

// A worker that nobody has tuned has a small heap, so each byte that it allocates brings the next collection nearer.
// These bounds are about a tenth above what was measured. If a change needs more, the message shows where it goes.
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

	checkAllocations(t, allocations{objects: 175, bytes: 12500}, func(i int) error {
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
	checkAllocations(t, allocations{objects: 15, bytes: 900}, func(int) error { return errorOf(jobs.Push(t.Context(), env.Client, "job")) })
}

type allocations struct{ objects, bytes int64 }

// checkAllocations fails if the SDK allocates more than limit for one call of do, on average.
func checkAllocations(t *testing.T, limit allocations, do func(i int) error) {
	const warmUp, rounds = 50, 200
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // Pools are filled for each thread.
	runtime.MemProfileRate = 1
	var before map[string]allocations
	for i := range warmUp + rounds {
		if i == warmUp {
			before = allocationsOfSDK()
		}
		if err := do(i); err != nil {
			t.Fatal(err)
		}
	}
	var total allocations
	var report strings.Builder
	after := allocationsOfSDK()
	for _, place := range slices.Sorted(maps.Keys(after)) {
		objects, bytes := after[place].objects-before[place].objects, after[place].bytes-before[place].bytes
		total.objects, total.bytes = total.objects+objects, total.bytes+bytes
		if objects >= rounds/2 {
			fmt.Fprintf(&report, "%4.1f %5d B  %s\n", float64(objects)/rounds, bytes/rounds, place)
		}
	}
	t.Logf("\n%s%d objects and %d bytes", &report, total.objects/rounds, total.bytes/rounds)
	if total.objects/rounds > limit.objects || total.bytes/rounds > limit.bytes {
		t.Errorf("the limits are %d objects and %d bytes", limit.objects, limit.bytes)
	}
}

// allocationsOfSDK reads the heap profile, and sums it by the innermost line of this module. The node runs in
// this process too, so only stacks that pass through the SDK count.
func allocationsOfSDK() map[string]allocations {
	const module = "keelson.dev/keelson"
	runtime.GC() // The profile ends at the last collection.
	var records []runtime.MemProfileRecord
	n, ok := 0, false
	for !ok {
		records = make([]runtime.MemProfileRecord, n+1024)
		n, ok = runtime.MemProfile(records, true)
	}
	sums := map[string]allocations{}
	for _, record := range records[:n] {
		place, frames := "", runtime.CallersFrames(record.Stack())
		for more := true; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			name, ours := strings.CutPrefix(frame.Function, module)
			if ours && place == "" {
				place = name + ":" + strconv.Itoa(frame.Line)
			}
			if ours && (name[0] == '.' || strings.HasPrefix(name, "/internal/worker.") || strings.HasPrefix(name, "/internal/driver.")) {
				sums[place] = allocations{sums[place].objects + record.AllocObjects, sums[place].bytes + record.AllocBytes}
				break
			}
		}
	}
	return sums
}
