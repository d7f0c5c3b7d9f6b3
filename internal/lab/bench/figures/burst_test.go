package figures

import (
	"math"
	"testing"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// A made-up cluster ends 2,000 bookings a second, of two steps each. The burst leaves 8,000, and 1,000 more come each second.
func TestABurstIsWorkedOffBesideTheLaterLoad(t *testing.T) {
	w, err := workload.Parse([]byte(`{"second_leg_share": 0, "phases": [{"seconds": 2, "bookings_per_s": 1000},
		{"seconds": 2, "bookings_per_s": 6000, "measure": true}, {"seconds": 12, "bookings_per_s": 1000}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	seen := timeline.New(s)
	seen.Start = time.UnixMicro(0)
	var free time.Duration
	for i := range s.Len() {
		for _, step := range []timeline.Step{timeline.Take, timeline.Reserve} {
			free = max(free, s.Arrival(i)) + ms/4
			_, _ = seen.Add(timeline.Observation{Kind: timeline.Acked, Step: step, Number: uint32(i), Micros: free.Microseconds()})
		}
	}
	r := Compute(Run{
		Schedule: s, Timeline: seen, Home: func(int) uint32 { return 1 }, Costs: make([]Cost, 4),
		Outcome: func(int) (tidewell.Receipt, time.Duration) { return tidewell.Receipt{Status: tidewell.Full}, 0 },
	})
	for name, figure := range map[string][2]float64{
		"offered": {r.OfferedStepsPerS, 12000}, "done": {r.StepsPerS, 4000}, "episode": {r.Burst.EpisodeStepsPerS, 4000}, "gone": {r.Burst.BacklogGoneAfter, 7.9},
	} {
		if got, want := figure[0], figure[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: got %v, want about %v", name, got, want)
		}
	}
}
