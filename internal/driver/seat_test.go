package driver

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestASeatThatIsNeverLeftRunsOutAndItsKeyIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Driver)
		var stuck []*Seat
		for range seatsPerKey {
			stuck = append(stuck, d.TakeSeat(t.Context(), "test", "k"))
		}
		impatient, cancel := context.WithTimeout(t.Context(), seatTime/2)
		defer cancel()
		other := d.TakeSeat(impatient, "test", "other")
		if !other.IsFor("other") {
			t.Error("the seats of one key kept out a loser on another")
		}
		other.Leave()
		if d.TakeSeat(impatient, "test", "k") != nil {
			t.Error("there was a seat too many")
		}

		next := d.TakeSeat(t.Context(), "test", "k")
		synctest.Wait()
		for _, seat := range stuck {
			if seat.IsFor("k") {
				t.Error("a seat that has run out is still held")
			}
			seat.Leave()
		}
		next.Leave()
		if len(d.seats.rows) != 0 {
			t.Errorf("%d keys are remembered after everyone has left", len(d.seats.rows))
		}
	})
}
