package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

const (
	// stallBreak without the arrival of a slow booking ends a Stall.
	stallBreak = 250 * time.Millisecond
	// stallsKept are the costliest, and stallsPrinted the costliest of those.
	stallsKept, stallsPrinted = 100, 12
)

// Stall is a stretch of the measured phases whose bookings took over 100 ms to reserve. Times are in seconds.
type Stall struct {
	// From and To are the arrivals of its first and its last such booking.
	From     float64 `json:"from_s"`
	To       float64 `json:"to_s"`
	Bookings int     `json:"bookings"`
	Worst    float64 `json:"worst_ms"`
	// These count the bookings by their home, and by what they waited for longest: to be sent, taken or reserved.
	Partitions map[uint32]int `json:"partitions"`
	Waits      map[string]int `json:"waits"`
	// Logged is what the nodes logged meanwhile. A slow entry goes by its cause. Stalls of the machine count too.
	Logged map[string]int `json:"logged,omitempty"`
}

// Event is a line of a node's log, or a stall of the machine.
type Event struct {
	At   time.Duration
	What string
}

// addToStall must be given the bookings in the order of their arrival.
func (t *tally) addToStall(arrival time.Duration, home uint32, seen *timeline.Booking) {
	reserved := seen.Acked[timeline.Reserve].Duration()
	if millis(reserved-arrival) <= slowReserve || !t.Schedule.Phases[t.Schedule.PhaseAt(arrival)].Measure {
		return
	}
	if n := len(t.stalls); n == 0 || arrival.Seconds() > t.stalls[n-1].To+stallBreak.Seconds() {
		t.stalls = append(t.stalls, Stall{From: round(arrival.Seconds()), Partitions: map[uint32]int{}, Waits: map[string]int{}})
	}
	s := &t.stalls[len(t.stalls)-1]
	s.To, s.Worst = round(arrival.Seconds()), max(s.Worst, millis(reserved-arrival))
	s.Bookings++
	s.Partitions[home]++
	sent := max(seen.Sent.Duration(), arrival)
	taken := max(seen.Acked[timeline.Take].Duration(), sent)
	switch max(sent-arrival, taken-sent, reserved-taken) {
	case sent - arrival:
		s.Waits["send"]++
	case taken - sent:
		s.Waits["take"]++
	default:
		s.Waits["reserve"]++
	}
}

// worstStalls has the costliest first.
func (t *tally) worstStalls() []Stall {
	slices.SortStableFunc(t.stalls, func(a, b Stall) int { return cmp.Compare(b.Bookings, a.Bookings) })
	stalls := t.stalls[:min(len(t.stalls), stallsKept)]
	for i := range stalls {
		s := &stalls[i]
		s.Logged = map[string]int{}
		for _, e := range t.Events {
			if at := e.At.Seconds(); at >= s.From-gapLead.Seconds() && at <= s.To+s.Worst/1000 {
				s.Logged[e.What]++
			}
		}
	}
	return stalls
}

// PrintStalls writes a line for each of the costliest.
func (r *Result) PrintStalls(w io.Writer) {
	for _, s := range r.Stalls[:min(len(r.Stalls), stallsPrinted)] {
		fmt.Fprintf(w, "stall %.1f+%.1fs bookings=%d worst=%.0f partitions[%s] waits[%s] logged[%s]\n",
			s.From, s.To-s.From, s.Bookings, s.Worst, commonestFirst(s.Partitions), commonestFirst(s.Waits), commonestFirst(s.Logged))
	}
}

func commonestFirst[K cmp.Ordered](counts map[K]int) string {
	var words []string
	commoner := func(a, b K) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }
	for _, key := range slices.SortedFunc(maps.Keys(counts), commoner) {
		words = append(words, fmt.Sprintf("%v:%d", key, counts[key]))
	}
	return strings.Join(words, ",")
}
