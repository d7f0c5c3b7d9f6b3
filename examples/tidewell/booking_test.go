package tidewell

import (
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/keelsontest"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startGateway(t *testing.T, behavior func() gateway.Behavior) *gateway.Client {
	server, err := gateway.Open(filepath.Join(t.TempDir(), "ledger"), 1, behavior)
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return gateway.NewClient(listener.Addr().String())
}

// Each story books three pallets on a truck with five and a second truck, and the worker crashes at every step.
func TestBooking(t *testing.T) {
	for name, story := range map[string]struct {
		second          int64
		carrier         string
		decline         float64
		cancel          bool
		want            Receipt
		holds           int64
		events, charges int
	}{
		"a carrier accepts":        {second: 3, carrier: "swift", want: Receipt{Paid, 2, "swift"}, holds: 3, events: 1, charges: 1},
		"the timer wins":           {second: 3, want: Receipt{Paid, 2, ""}, holds: 3, events: 1, charges: 1},
		"the second truck is full": {second: 2, want: Receipt{Full, 1, ""}},
		"the card is declined":     {second: 3, decline: 1, want: Receipt{Declined, 2, ""}, events: 1},
		"it is canceled":           {second: 3, cancel: true, events: 1},
	} {
		t.Run(name, func(t *testing.T) {
			env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
			ctx, client, id := t.Context(), env.Client, RunID("first", "o1")
			service := Service{
				Gateway: startGateway(t, func() gateway.Behavior {
					return gateway.Behavior{FailBefore: 0.3, FailAfter: 0.3, Decline: story.decline}
				}),
				Notices: func(o Order) [][]byte { return [][]byte{o.Manifest} },
			}
			service.Register(env.Worker)
			check(t, Capacity.Put(ctx, client, Truck("first"), 5), Capacity.Put(ctx, client, Truck("second"), story.second))

			if story.carrier != "" {
				check(t, Accept(ctx, client, id, story.carrier))
			}
			_, err := Place(ctx, client, Order{"o1", "acme", []string{"first", "second"}, 3, env.Now().Add(time.Hour), []byte("anvils"), nil})
			check(t, err)
			if story.cancel {
				env.Sleep(time.Minute)
				check(t, client.CancelRun(ctx, id, "no longer needed"))
			}
			if got, err := Booking.Await(ctx, client, id); got != story.want || story.cancel != errors.Is(err, keelson.ErrCanceled) {
				t.Errorf("got %+v, %v; want %+v", got, err, story.want)
			}

			first, err1 := Capacity.Get(ctx, client, Truck("first"))
			second, err2 := Capacity.Get(ctx, client, Truck("second"))
			events, err3 := Events.End(ctx, client, "acme")
			charges := 0
			check(t, err1, err2, err3, service.Gateway.Ledger(ctx, func(e gateway.Entry) {
				if e.Outcome == gateway.Charged {
					charges++
				}
			}))
			if first != 5-story.holds || second != story.second-story.holds || int(events) != story.events || charges != story.charges {
				t.Errorf("the trucks have %d and %d pallets free, after %d events and %d charges", first, second, events, charges)
			}
		})
	}
}

func TestAnOrderWithoutATruckIsRefused(t *testing.T) {
	env := keelsontest.New(t, keelsontest.Options{})
	if _, err := Place(t.Context(), env.Client, Order{ID: "o1", Shipper: "acme", Pallets: 1}); err == nil {
		t.Error("it was placed")
	}
}
