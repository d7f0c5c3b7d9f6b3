//go:build !race

package part

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/allocations"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/node/nodetest"
)

// These are about a tenth above what was measured on a third of a core, where entries are small. With cores to spare the
// nodes had 170 objects and 59,000 bytes, and the worker 164 and 17,200. Lower them when a change saves some.
// The nodes' objects go most by the number of entries, so their limit allows for a sixth of a core.
var limitsOfABooking = map[string]allocations.Amount{
	"three nodes": {Objects: 320, Bytes: 70_000},
	"the worker":  {Objects: 190, Bytes: 22_500},
}

func ownerOf(stack []string) string {
	switch {
	case allocations.Through(stack, "/tidewell.Place", "/tidewell.Accept", "/parallel.", "testing.tRunner", "/fasthttp."):
		return "the load"
	case allocations.Through(stack, "/worker.(*step).askHome"):
		return "the worker's questions before a late call, which go by the clock"
	case allocations.Through(stack, "/headroom."):
		return "room for garbage"
	case allocations.Through(stack, "/examples/"):
		return "the worker"
	case allocations.Through(stack, "net/http.", "connectrpc.com/", "/trust.", "/nodetest.", "/transport.Splice"),
		allocations.Through(stack, "/gossip.", "/member.", "/placement.", "/collector.", "/scrub.", "Scrub", "Status"),
		allocations.Through(stack, "/store.(*Flush).", "pebble/v2.(*DB).flush", "pebble/v2.(*DB).compact"):
		return "the nodes' chores, which go by the clock"
	case allocations.Through(stack, "/internal/node"):
		return "three nodes"
	case allocations.Through(stack, allocations.Module+".", "/worker.", "/worker/", "/driver."):
		return "the worker"
	}
	return "three nodes"
}

// Bookings come many at once, as under load, so that what an entry costs is shared.
func TestABookingAllocatesLittle(t *testing.T) {
	const atOnce = 100
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	w, err := workload.Parse([]byte(`{"trucks": 3000, "truck_skew": 0, "second_leg_share": 0, "phases": [{"seconds": 1, "bookings_per_s": 5000}]}`))
	check(err)
	ctx, schedule := t.Context(), w.Schedule()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	client, err := keelson.Connect(ctx, keelson.Options{Addr: strings.Join(cluster.Addrs, ",")})
	check(err)
	t.Cleanup(func() { _ = client.Close() })
	check(parallel.Count(w.Trucks, setUpWidth, func(truck int) error {
		return tidewell.Capacity.Create(ctx, client, tidewell.Truck(workload.TruckName(truck)), w.TruckPallets)
	}))

	payments, err := gateway.Open(filepath.Join(t.TempDir(), "ledger"), 1, func() gateway.Behavior { return gateway.Behavior{} })
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	go func() { _ = payments.Serve(listener) }()
	t.Cleanup(func() { _ = payments.Close() })

	reached, service := make(chan struct{}, atOnce), NewService(w, listener.Addr().String())
	var woken atomic.Bool
	startWorker := func() (stop func()) {
		worker := keelson.NewWorker(client, keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
			if e.Phase == keelson.StepWaiting && !woken.Load() || e.Phase == keelson.StepAcknowledged && e.Name == "charge" {
				reached <- struct{}{}
			}
		}})
		service.Register(worker)
		ctx, cancel := context.WithCancel(ctx)
		stopped := make(chan error, 1)
		go func() { stopped <- worker.Run(ctx) }()
		return sync.OnceFunc(func() { cancel(); check(<-stopped) })
	}
	stop := startWorker()
	t.Cleanup(func() { stop() })

	advance := func(round int, send func(tidewell.Order) error) error {
		return parallel.Count(atOnce, atOnce, func(i int) error {
			if err := send(OrderOf(schedule, time.Now(), round*atOnce+i)); err != nil {
				return err
			}
			return await(ctx, reached)
		})
	}
	place := func(o tidewell.Order) error { _, err := tidewell.Place(ctx, client, o); return err }
	accept := func(o tidewell.Order) error {
		return tidewell.Accept(ctx, client, tidewell.RunID(o.Trucks[0], o.ID), Carrier)
	}
	budget := allocations.Budget{WarmUp: 3, Rounds: 4, Units: atOnce, Owner: ownerOf, Limits: limitsOfABooking}
	budget.Check(t, func(round int) error {
		woken.Store(false)
		check(advance(round, place))
		// Every booking is resumed by another worker, as after a long wait. Otherwise the clock would decide how many are.
		stop()
		woken.Store(true)
		stop = startWorker()
		return advance(round, accept)
	})
}
