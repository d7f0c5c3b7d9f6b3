package audit

import (
	"cmp"
	"slices"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// move is some pallets taken or given back at a time.
type move struct {
	at      time.Duration
	pallets int64 // once sorted, the sum so far
}

type moves []move

func (m moves) accumulate() {
	slices.SortFunc(m, func(a, b move) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(m); i++ {
		m[i].pallets += m[i-1].pallets
	}
}

func (m moves) before(t time.Duration) int64 {
	n, _ := slices.BinarySearchFunc(m, t, func(m move, t time.Duration) int { return cmp.Compare(m.at, t) })
	if n == 0 {
		return 0
	}
	return m[n-1].pallets
}

// judgeFull does not take a worker's word that a truck was full. It adds up the most that can have
// been on the truck while the step was under way: every reservation that may have been made by its
// end, less those surely given back before its start. If the load fits on top of that, there was room.
func (a *Audit) judgeFull(t *timeline.Timeline) {
	type history struct{ taken, returned moves }
	trucks := map[int]*history{}
	var full []int
	for i, e := range a.bookings {
		if e.status == tidewell.Full {
			b := a.schedule.Booking(i)
			full = append(full, i)
			trucks[b.Trucks()[e.reserved]] = new(history)
		}
	}
	for i := 0; i < len(a.bookings) && len(full) > 0; i++ {
		b, e := a.schedule.Booking(i), a.bookings[i]
		for leg, truck := range b.Trucks() {
			if h := trucks[truck]; h != nil && (leg < int(e.reserved) || e.status == 0) {
				h.taken = append(h.taken, move{b.Arrival, b.Pallets})
				if back := t.Bookings[i].Acked[timeline.GiveBack+timeline.Step(leg)]; back != 0 {
					h.returned = append(h.returned, move{back.Duration(), b.Pallets})
				}
			}
		}
	}
	for _, h := range trucks {
		h.taken.accumulate()
		h.returned.accumulate()
	}
	for _, i := range full {
		b, leg := a.schedule.Booking(i), a.bookings[i].reserved
		truck, end := b.Trucks()[leg], t.Bookings[i].Acked[timeline.Reserve+timeline.Step(leg)].Duration()
		if end == 0 {
			end = 3 * workload.MaxLength // unobserved, so it may have been at any time
		}
		h := trucks[truck]
		if least := a.schedule.TruckPallets - h.taken.before(end+a.skew) + h.returned.before(b.Arrival-a.skew); least >= b.Pallets {
			a.breach(fullWasFull, "booking %d wanted %d pallets, and truck %d had at least %d free", i, b.Pallets, truck, least)
		}
	}
}
