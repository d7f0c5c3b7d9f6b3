package tidewell

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/examples/internal/upset"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/keelsontest"
)

func TestABookingKeepsMoneyAndPalletsOnlyIfItIsPaid(t *testing.T) {
	id := RunID("first", "o1")
	upset.AtEachStep(t, id, func(t *testing.T, env *keelsontest.Env) {
		ctx, client := t.Context(), env.Client
		var requests atomic.Int32
		service := Service{Notices: func(o Order) [][]byte { return [][]byte{o.Manifest} }}
		service.Gateway = startGateway(t, func() (b gateway.Behavior) {
			if requests.Add(1) <= 4 {
				b.FailAfter = 1
			}
			return b
		})
		service.Register(env.Worker)
		check(t, Capacity.Put(ctx, client, Truck("first"), 5), Capacity.Put(ctx, client, Truck("second"), 5))
		_, err := Place(ctx, client, Order{"o1", "acme", []string{"first", "second"}, 3, env.Now().Add(time.Hour), []byte("anvils"), nil})
		check(t, err)

		var paid, kept int64
		if _, err := Booking.Await(ctx, client, id); upset.Completed(t, err) {
			paid = 1
		}
		first, err1 := Capacity.Get(ctx, client, Truck("first"))
		second, err2 := Capacity.Get(ctx, client, Truck("second"))
		check(t, err1, err2, service.Gateway.Ledger(ctx, func(e gateway.Entry) {
			kept += map[gateway.Outcome]int64{gateway.Charged: 1, gateway.Refunded: -1}[e.Outcome]
		}))
		if first != 5-3*paid || second != first || kept != paid {
			t.Errorf("%d bookings are paid, the trucks have %d and %d pallets free, and %d charges are kept", paid, first, second, kept)
		}
	})
}

func TestAChargeThatArrivesAfterItsRefundIsDeclined(t *testing.T) {
	payments := startGateway(t, func() gateway.Behavior { return gateway.Behavior{} })
	check(t, payments.Refund(t.Context(), "refund", "o1"))
	if err := payments.Charge(t.Context(), "charge", "o1"); !errors.Is(err, gateway.ErrDeclined) {
		t.Errorf("got %v", err)
	}
}
