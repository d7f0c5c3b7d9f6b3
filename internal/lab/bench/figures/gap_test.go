package figures

import (
	"math"
	"testing"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// One partition serves two workers and the generator at once, except that each case keeps one client waiting from 1 s to 2 s.
func TestAClientThatIsServedHidesNoGap(t *testing.T) {
	w, err := workload.Parse([]byte(`{"second_leg_share": 0, "signal_share": 1, "signal_after_s": [0.1, 0.1],
		"phases": [{"seconds": 3, "bookings_per_s": 1000, "measure": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	for name, c := range map[string]struct {
		waits     client
		takenOver bool // the other worker finishes what worker 1 had begun
		faults    []Fault
		want      float64
	}{
		"a worker":                       {waits: 1, want: 1000},
		"a worker that loses its lease":  {waits: 1, takenOver: true, want: 1000},
		"the shippers":                   {waits: shippers, want: 1000},
		"the carriers":                   {waits: carriers, want: 1000},
		"a worker while another is dead": {waits: 1, faults: []Fault{{On: []string{"a"}, At: 1, Undone: 2}}, want: 1000},
		"a paused worker":                {waits: 1, faults: []Fault{{On: []string{"b"}, At: 1, Undone: 2}}},
		"a killed worker":                {waits: 1, takenOver: true, faults: []Fault{{On: []string{"b"}, At: 1, Undone: 1.5}}},
	} {
		seen := timeline.New(s)
		seen.Start = time.UnixMicro(0)
		stalls := func(who client, at time.Duration) bool {
			return who == c.waits && at > time.Second && at < 2*time.Second
		}
		for i := range s.Len() {
			answer := func(who client, kind timeline.Kind, step timeline.Step, at time.Duration) {
				if stalls(who, at) {
					if at = 2 * time.Second; c.takenOver {
						who = 0
					}
				}
				_, _ = seen.Add(timeline.Observation{Kind: kind, Step: step, Number: uint32(i), Micros: at.Microseconds(), Worker: uint16(max(who, 0))})
			}
			b, worker := s.Booking(i), client(i%2)
			if stalls(worker, b.Arrival+ms) {
				worker = 0
			}
			answer(shippers, timeline.Pushed, 0, b.Arrival+ms)
			answer(carriers, timeline.Signaled, 0, b.SignalAt+ms)
			answer(worker, timeline.Acked, timeline.Take, b.Arrival+ms)
			answer(worker, timeline.Acked, timeline.Reserve, b.Arrival+15*ms)
		}
		r := Compute(Run{
			Schedule: s, Timeline: seen, Home: func(int) uint32 { return 1 }, Costs: make([]Cost, 2), Workers: []string{"a", "b"}, Faults: c.faults,
			Outcome: func(int) (tidewell.Receipt, time.Duration) { return tidewell.Receipt{Status: tidewell.Full}, 0 },
		})
		if math.Abs(r.LongestGap-c.want) > 20 {
			t.Errorf("%s: the longest gap is %v ms, want about %v", name, r.LongestGap, c.want)
		}
	}
}
