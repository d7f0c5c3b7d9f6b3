// Package tidewell is a freight company's booking, as a Keelson workflow. It reserves room on a
// truck, tells the shipper, waits for a carrier and charges for the load: each exactly once,
// whatever crashes on the way.
package tidewell

import (
	"context"
	"errors"
	"math"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell/gateway"
)

// Senders and workers share these handles.
var (
	Orders   = keelson.NewQueue[Order]("bookings")
	Booking  = keelson.NewWorkflow[Order, Receipt]("booking")
	Accepted = keelson.NewSignal[string]("accepted") // carries the carrier's name
	Capacity = keelson.NewCounters("free/")          // pallets, by Truck
	Events   = keelson.NewStreams[[]byte]("shipper/")
)

// Truck is the name of a truck's key. The braces make the truck its route.
func Truck(truck string) string { return "{" + truck + "}" }

// RunID puts a booking on the route of its first truck, so that reserving takes one commit.
func RunID(truck, order string) string { return Truck(truck) + "/" + order }

// Place asks for a booking. It is safe to repeat.
func Place(ctx context.Context, c *keelson.Client, o Order) (job string, err error) {
	if err := o.check(); err != nil {
		return "", err
	}
	return Orders.Push(ctx, c, o, keelson.PushOptions{IdempotencyKey: o.ID, RunID: RunID(o.Trucks[0], o.ID)})
}

// Accept tells a booking who carries it. It is safe to repeat, and to send before the booking has started.
// If the booking has ended without this carrier, the error is [keelson.ErrRunEnded].
func Accept(ctx context.Context, c *keelson.Client, runID, carrier string) error {
	_, err := Accepted.Send(ctx, c, runID, carrier, keelson.SignalOptions{Key: carrier, BeforeStart: true})
	return err
}

// Service is the booking's code.
type Service struct {
	Gateway *gateway.Client
	// Notices are what the shipper is told about an order.
	Notices func(Order) [][]byte
	// Inspect, if set, is shown the order each time that a worker begins or resumes its booking.
	Inspect func(Order)
	// GuardedAdd has the log judge each reservation, where otherwise the worker reads and swaps.
	//
	// It saves a read: the p99 to reserve was 11.1 ms against 12.8 to 13.7 with a hot key, and no different at the peak. It is
	// off because the booking is meant to show a read and a swap on busy keys. Turn it on where a bound on a counter is the
	// whole rule. See journal/design/busy-keys.md.
	GuardedAdd bool
	// Pay, if set, takes the place of the step that charges for the load, and Version numbers the code that results.
	Pay     func(run *keelson.Run, o Order) error
	Version uint32
}

// Register makes a worker turn each order into a booking.
func (s *Service) Register(w *keelson.Worker) {
	Booking.HandleQueue(w, Orders, s.book, keelson.HandleOptions{Version: s.Version})
}

var (
	legs    = []string{"reserve", "second_leg"}
	errFull = keelson.NewError("truck_full", "the truck is full")
	// The gateway's failures are mostly brief, so the first retry is quick.
	patiently = keelson.StepOptions{FirstDelay: time.Millisecond, MaxDelay: 5 * time.Second}
)

func (s *Service) book(run *keelson.Run, o Order) (r Receipt, err error) {
	if s.Inspect != nil {
		s.Inspect(o)
	}
	if err := o.check(); err != nil {
		return r, err
	}
	returned := 0
	giveBack := func(run *keelson.Run) error {
		for ; returned < int(r.Reserved); returned++ {
			if err := s.adjust(run, "give_back_"+legs[returned], o.Trucks[returned], o.Pallets); err != nil {
				return err
			}
		}
		return nil
	}
	run.Compensate(giveBack) // if the booking is canceled

	for leg, truck := range o.Trucks {
		err := s.adjust(run, legs[leg], truck, -o.Pallets)
		if errors.Is(err, errFull) || errors.Is(err, keelson.ErrOutOfBounds) {
			r.Status = Full
			return r, giveBack(run)
		} else if err != nil {
			return r, err
		}
		r.Reserved++
	}

	_, err = keelson.Commit(run, "announce", func(tx *keelson.Tx) (struct{}, error) {
		_, err := Events.AppendTx(tx, o.Shipper, s.Notices(o)...)
		return struct{}{}, err
	})
	if err != nil {
		return r, err
	}

	// With no carrier by the deadline, Tidewell carries the load itself.
	if r.Carrier, err = Accepted.WaitUntil(run, o.Deadline); err != nil && !errors.Is(err, keelson.ErrTimeout) {
		return r, err
	}

	err = s.pay(run, o)
	if errors.Is(err, gateway.ErrDeclined) {
		r.Status = Declined
		return r, giveBack(run)
	}
	r.Status = Paid
	return r, err
}

func (s *Service) pay(run *keelson.Run, o Order) error {
	if s.Pay != nil {
		return s.Pay(run, o)
	}
	// A charge that is canceled may have been made all the same, so the refund is registered first.
	run.Compensate(func(run *keelson.Run) error {
		_, err := keelson.Call(run, "refund", func(ctx context.Context, key string) (struct{}, error) {
			return struct{}{}, s.Gateway.Refund(ctx, key, o.ID)
		}, patiently)
		return err
	})
	_, err := keelson.Call(run, "charge", func(ctx context.Context, key string) (struct{}, error) {
		err := s.Gateway.Charge(ctx, key, o.ID)
		if errors.Is(err, gateway.ErrDeclined) {
			err = keelson.Permanent(err)
		}
		return struct{}{}, err
	}, patiently)
	return err
}

// adjust is a step that changes a truck's free pallets, but never to below zero.
func (s *Service) adjust(run *keelson.Run, step, truck string, pallets int64) error {
	_, err := keelson.Commit(run, step, func(tx *keelson.Tx) (none struct{}, err error) {
		if s.GuardedAdd {
			_, err := Capacity.AddWithinTx(tx, Truck(truck), pallets, 0, math.MaxInt64)
			return none, err
		}
		// If another booking changes the key before this step commits, this function runs again.
		free, err := Capacity.GetTx(tx, Truck(truck))
		if err != nil {
			return none, err
		}
		if free+pallets < 0 {
			return none, keelson.Permanent(errFull)
		}
		return none, Capacity.PutTx(tx, Truck(truck), free+pallets)
	})
	return err
}
