package main

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

// After a recovery, a group may be ahead of the bookings that have survived.
func TestBookingCatchesUpAtAGap(t *testing.T) {
	ctx, client := t.Context(), keelsontest.New(t, keelsontest.Options{}).Client
	if _, err := payments.Append(ctx, client, "{ada}", []int{1, 20, 300}); err != nil {
		t.Fatal(err)
	}
	for _, from := range []uint64{2, 1} {
		for record, err := range payments.Read(ctx, client, "{ada}", keelson.ReadOptions{Offset: &from}) {
			if err == nil {
				err = book(ctx, client, record, 0)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if got, err := balances.Get(ctx, client, "{ada}"); got != (Balance{Cents: 321, Next: 3}) || err != nil {
			t.Errorf("after the records from %d, got %+v, %v", from, got, err)
		}
	}
}

func TestBookingPassesOverErasedRecords(t *testing.T) {
	ctx, client := t.Context(), keelsontest.New(t, keelsontest.Options{}).Client
	if _, err := payments.Append(ctx, client, "{ada}", []int{1, 20, 300}); err != nil {
		t.Fatal(err)
	}
	if err := payments.Erase(ctx, client, "{ada}", 1, 0); err != nil {
		t.Fatal(err)
	}
	if err := book(ctx, client, keelson.Record[int]{Stream: "{ada}", Offset: 2, Value: 300}, 0); err != nil {
		t.Fatal(err)
	}
	if got, err := balances.Get(ctx, client, "{ada}"); got != (Balance{Cents: 320, Next: 3}) || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
}
