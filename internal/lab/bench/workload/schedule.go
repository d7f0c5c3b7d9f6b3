package workload

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// eventHeaderBytes is the start of an event that is not random: its booking, and its place among
// that booking's events.
const eventHeaderBytes = 5

// sleepersTimeout is the timer of the bookings that are placed before the first phase.
const sleepersTimeout = 7 * 24 * time.Hour

// Schedule is all that a workload asks for. It is a pure function of the workload, so the
// generator and the audit each work it out, and share nothing. Times count from the first phase.
type Schedule struct {
	*Workload
	arrivals []time.Duration // of those that follow the sleepers
	phases   []phaseDraws
}

type phaseDraws struct {
	end              int // the first booking of the next phase
	trucks, shippers *zipf
}

// Booking is everything that is drawn for one booking, but for its payloads.
type Booking struct {
	Arrival  time.Duration
	Deadline time.Duration // a whole number of milliseconds
	SignalAt time.Duration // if Signaled
	Shipper  int
	Pallets  int64
	Events   int

	Sleeper      bool // it was placed before the first phase, and its Arrival is 0
	Cloned       bool // it is a Sleeper whose steps before the wait no worker of the benchmark has taken
	Signaled     bool
	RepeatPush   bool
	RepeatSignal bool

	legs   int
	trucks [2]int
}

// Trucks has one truck for each leg. The two may be the same.
func (b *Booking) Trucks() []int { return b.trucks[:b.legs] }

// SleepsOn tells whether nothing ends the booking's wait during the run.
func (b *Booking) SleepsOn() bool { return b.Sleeper && !b.Signaled }

// Schedule draws the arrivals.
func (w *Workload) Schedule() *Schedule {
	s := &Schedule{Workload: w}
	made := map[[2]float64]*zipf{}
	table := func(population int, skew float64) *zipf {
		key := [2]float64{float64(population), skew}
		if made[key] == nil {
			made[key] = newZipf(population, skew)
		}
		return made[key]
	}
	for i, p := range w.Phases {
		d, start := w.dice(forArrivals, i), w.PhaseStart(i)
		gap := func() Seconds { return Seconds(-math.Log(1-d.unit()) / p.BookingsPerS) }
		for at := gap(); p.BookingsPerS > 0 && at < p.Seconds; at += gap() {
			s.arrivals = append(s.arrivals, start+at.Duration())
		}
		s.phases = append(s.phases, phaseDraws{s.Len(), table(w.Trucks, p.TruckSkew), table(w.Shippers, p.ShipperSkew)})
	}
	return s
}

// Len is the number of bookings. They count from 0, in the order in which they arrive, so the sleepers come first.
func (s *Schedule) Len() int { return s.Sleeping.Count + len(s.arrivals) }

// Arrival is when a booking is due.
func (s *Schedule) Arrival(booking int) time.Duration {
	if booking < s.Sleeping.Count {
		return 0
	}
	return s.arrivals[booking-s.Sleeping.Count]
}

// ArrivedBy is how many bookings are due before a time.
func (s *Schedule) ArrivedBy(t time.Duration) int {
	if t <= 0 {
		return 0
	}
	n, _ := slices.BinarySearch(s.arrivals, t)
	return s.Sleeping.Count + n
}

// phaseOf is the phase in which a booking arrives.
func (s *Schedule) phaseOf(booking int) (phase int) {
	for booking >= s.phases[phase].end {
		phase++
	}
	return phase
}

// PhaseAt is the phase that holds a time, or the last one.
func (w *Workload) PhaseAt(t time.Duration) (phase int) {
	for ; phase < len(w.Phases)-1; phase++ {
		t -= w.Phases[phase].Seconds.Duration()
		if t < 0 {
			break
		}
	}
	return phase
}

// Booking draws one booking.
func (s *Schedule) Booking(booking int) Booking {
	d, phase := s.dice(forBooking, s.pattern(booking)), s.phaseOf(booking)
	from, shift := s.phases[phase], s.Phases[phase].HotShift
	b := Booking{Arrival: s.Arrival(booking), legs: 1}
	b.trucks[0] = from.trucks.draw(&d, shift)
	b.Shipper = from.shippers.draw(&d, shift)
	b.Pallets = int64(d.whole(Range{1, 4}))
	b.Signaled, b.SignalAt = d.chance(s.SignalShare), b.Arrival+d.seconds(s.SignalAfter)
	b.Deadline = roundUp(roundUp(b.Arrival+d.seconds(s.Timeout), s.TimeoutAlign.Duration()), time.Millisecond)
	b.RepeatPush, b.RepeatSignal = d.chance(s.DuplicateShare), d.chance(s.DuplicateShare)
	if d.chance(s.SecondLegShare) {
		b.legs, b.trucks[1] = 2, from.trucks.draw(&d, shift)
	}
	if booking < s.Sleeping.Count {
		b.Sleeper, b.Deadline, b.RepeatPush = true, sleepersTimeout, false
		if b.Cloned = s.Sleeping.Cloned; b.Cloned { // Each wakes by itself.
			d = s.dice(forWake, booking)
		}
		length := s.Length().Seconds()
		b.Signaled, b.SignalAt = d.chance(s.Sleeping.WakesPerS*length/float64(s.Sleeping.Count)), d.seconds(Range{0, length})
	}
	if s.pattern(booking) == booking { // A copy has no records in a stream.
		events := s.dice(forEvents, booking)
		b.Events = events.whole(s.Events)
	}
	return b
}

func roundUp(t, unit time.Duration) time.Duration {
	if unit == 0 {
		return t
	}
	return (t + unit - 1) / unit * unit
}

// Cargo is the random part of a booking's job.
func (w *Workload) Cargo(booking int) []byte {
	d := w.dice(forCargo, booking)
	size := d.whole(w.JobBytes)
	if pattern := w.pattern(booking); pattern != booking {
		like := w.dice(forCargo, pattern)
		size = like.whole(w.JobBytes)
	}
	return d.bytes(size)
}

// EventsOf are the records that a booking appends to its shipper's stream.
func (w *Workload) EventsOf(booking int) [][]byte {
	d := w.dice(forEvents, booking)
	events := make([][]byte, d.whole(w.Events))
	for i := range events {
		events[i] = d.bytes(d.whole(w.EventBytes))
		binary.BigEndian.PutUint32(events[i], uint32(booking))
		events[i][4] = byte(i)
	}
	return events
}

// PayloadBytes is the mean size of a booking's cargo, and of all its events.
func (w *Workload) PayloadBytes() (cargo, events float64) {
	mean := func(r Range) float64 { return (r[0] + r[1]) / 2 }
	return mean(w.JobBytes), mean(w.Events) * mean(w.EventBytes)
}

// ParseEvent tells whose event a record claims to be, and which of them.
func ParseEvent(record []byte) (booking, place int, ok bool) {
	if len(record) < eventHeaderBytes {
		return 0, 0, false
	}
	return int(binary.BigEndian.Uint32(record)), int(record[4]), true
}

// TruckToRead is the truck of a follower read. Busy trucks are read the most.
func (s *Schedule) TruckToRead(read int, due time.Duration) int {
	d, phase := s.dice(forStaleRead, read), s.PhaseAt(due)
	return s.phases[phase].trucks.draw(&d, s.Phases[phase].HotShift)
}

// Followed is the shipper whose stream a reader follows. Readers take the busiest streams of each
// phase in turn.
func (s *Schedule) Followed(reader int) (shipper int) {
	var shifts []int
	for _, p := range s.Phases {
		if !slices.Contains(shifts, p.HotShift) {
			shifts = append(shifts, p.HotShift)
		}
	}
	return s.phases[0].shippers.member(reader/len(shifts), shifts[reader%len(shifts)])
}

// Victim picks one of several candidates for a fault.
func (w *Workload) Victim(fault, candidates int) int {
	d := w.dice(forFault, fault)
	return d.whole(Range{0, float64(candidates - 1)})
}
