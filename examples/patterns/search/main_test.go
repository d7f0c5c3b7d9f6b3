package main

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// bookings leaves b1 and b2 of acme unpaid, and b4 of another shipper.
func bookings(t *testing.T) *keelsontest.Env {
	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true, RunRetention: 100 * 24 * time.Hour})
	booking.Handle(env.Worker, book)
	for id, shipper := range map[string]string{"b1": "acme", "b2": "acme", "b3": "acme", "b4": "globex"} {
		if err := startBooking(t.Context(), env.Client, id, order{shipper, "truck-7"}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := paid.Send(t.Context(), env.Client, "b3", "receipt"); err != nil {
		t.Fatal(err)
	}
	env.Sleep(0)
	return env
}

func TestOneShippersUnpaidBookingsAreFoundAndCanceled(t *testing.T) {
	t.Parallel()
	env := bookings(t)
	ids, err := listUnpaid(t.Context(), env.Client, "acme")
	if slices.Sort(ids); !slices.Equal(ids, []string{"b1", "b2"}) {
		t.Errorf("the unpaid bookings are %v: %v", ids, err)
	}
	if info, err := cancelUnpaid(t.Context(), env.Client, "acme-insolvent", "acme"); info.Status != keelson.BulkCompleted || info.Treated != 2 {
		t.Errorf("the cancel came to %+v: %v", info, err)
	}
	env.Sleep(0)
	if taken, err := places.Get(t.Context(), env.Client, "truck-7"); taken != 2 {
		t.Errorf("%d places are taken: %v", taken, err)
	}
	if n, err := env.Client.CountRuns(t.Context(), keelson.RunFilter{Tags: keelson.Tags{"truck": "truck-7"}}); n != 2 {
		t.Errorf("%d bookings have the truck: %v", n, err)
	}
}

func TestNoTimerGetsAheadOfABulkSignal(t *testing.T) {
	t.Parallel()
	env := bookings(t)
	if _, err := paid.SendToRuns(t.Context(), env.Client, "waive", unpaid("acme"), "waived", keelson.BulkOptions{Rate: 5}); err != nil {
		t.Fatal(err)
	}
	env.Sleep(31 * 24 * time.Hour)
	if n, err := env.Client.CountRuns(t.Context(), keelson.RunFilter{Status: keelson.RunCompleted}); n != 3 {
		t.Errorf("%d bookings have completed: %v", n, err)
	}
}
