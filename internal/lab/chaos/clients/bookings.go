package clients

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// fleet is each truck's pallets. Some fill up early in a run, and some never do.
var fleet = []int64{40, 200, 1000, 1 << 30, 1 << 30, 1 << 30}

func truckName(i int) string { return fmt.Sprint("truck-", i) }

// Bookings places Tidewell's orders. It needs workers that pay through the given gateway: see RunWorker.
func Bookings(payments *gateway.Client) Workload {
	return func(ctx context.Context, l *Load) (Finish, error) {
		for i, pallets := range fleet {
			if err := tidewell.Capacity.Put(ctx, l.sessions[0], tidewell.Truck(truckName(i)), pallets); err != nil {
				return nil, err
			}
		}
		shippers := []string{"ash", "birch", "cedar"}
		var orders begun[tidewell.Order]
		l.write(8, 200*time.Millisecond, func(a *actor) {
			orders.add(a.book(a.pick(shippers)))
		})
		return func(ctx context.Context) error {
			if err := orders.audit(ctx, l, (*actor).auditBooking); err != nil {
				return err
			}
			var events []string
			for _, shipper := range shippers {
				events = append(events, shipperStream(shipper))
			}
			return errors.Join(l.seal(ctx, events), l.auditTrucks(ctx), payments.Ledger(ctx, func(e gateway.Entry) {
				if e.Outcome == gateway.Charged {
					l.note(history.Op{Kind: history.Charged, Name: e.Reference, Expect: e.Key})
				}
			}))
		}, nil
	}
}

func shipperStream(shipper string) string { return "shipper/" + shipper }

func (a *actor) book(shipper string) tidewell.Order {
	o := tidewell.Order{ID: a.token(), Shipper: shipper, Pallets: 1 + a.Int64N(4), Deadline: time.Now().Add(300 * time.Millisecond)}
	for _, i := range a.Perm(len(fleet))[:1+a.IntN(2)] {
		o.Trucks = append(o.Trucks, truckName(i))
	}
	a.insist(func(ctx context.Context) error {
		_, err := tidewell.Place(ctx, a.client, o)
		return err
	})
	if a.oneIn(2) {
		a.insist(func(ctx context.Context) error {
			return tidewell.Accept(ctx, a.client, tidewell.RunID(o.Trucks[0], o.ID), "carrier")
		})
	}
	return o
}

func (a *actor) auditBooking(ctx context.Context, o tidewell.Order) error {
	id := tidewell.RunID(o.Trucks[0], o.ID)
	h, err := a.awaitEnd(ctx, id) // Nobody resumes a booking, so this fails if a deploy has left one for an operator.
	if err != nil {
		return err
	}
	a.noteInsurance(o, h)
	receipt, err := tidewell.Booking.Await(ctx, a.client, id)
	if err != nil {
		return fmt.Errorf("booking %s: %w", id, err)
	}
	a.note(history.Op{Kind: history.Booked, Name: o.ID, Value: receipt.Status.String(), Values: o.Trucks, Number: uint64(o.Pallets)})
	if receipt.Status != tidewell.Full {
		a.note(history.Op{Kind: history.Effect, Name: shipperStream(o.Shipper), Values: []string{o.ID}})
	}
	return nil
}

func (l *Load) auditTrucks(ctx context.Context) error {
	for i, pallets := range fleet {
		free, err := tidewell.Capacity.Get(ctx, l.sessions[0], tidewell.Truck(truckName(i)))
		if err != nil {
			return err
		}
		if free < 0 {
			return fmt.Errorf("%s is overbooked by %d pallets", truckName(i), -free)
		}
		l.note(history.Op{Kind: history.Truck, Name: truckName(i), Number: uint64(pallets - free)})
	}
	return nil
}
