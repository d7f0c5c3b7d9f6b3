package figures

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

const ms = time.Millisecond

func TestQuantilesAreNeverLowAndBarelyHigh(t *testing.T) {
	var h Histogram
	var samples []time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		d := time.Duration(math.Exp(random.Float64()*20)) * time.Microsecond
		samples = append(samples, d)
		h.Add(d)
	}
	slices.Sort(samples)
	for rank := 100; rank <= len(samples); rank += 100 {
		got, want := h.quantile(float64(rank)/float64(len(samples))-1e-9), samples[rank-1]
		if got < want || got > want+want/128+time.Microsecond {
			t.Errorf("rank %d is %s, want %s", rank, got, want)
		}
	}
}

// A made-up cluster answers each step after a fixed time, but nothing from 2.5 s to 3.2 s.
func TestAStallShowsWhereItsWorkWasDue(t *testing.T) {
	w, err := workload.Parse([]byte(`{"second_leg_share": 0, "signal_share": 0, "timeout_s": [10, 10],
		"phases": [{"seconds": 2, "bookings_per_s": 1000}, {"seconds": 2, "bookings_per_s": 1000, "measure": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	seen := timeline.New(s)
	seen.Start = time.UnixMicro(0)
	for i := range s.Len() {
		at := s.Arrival(i)
		after := func(took time.Duration, kind timeline.Kind, step timeline.Step) {
			at += took
			if at > 2500*ms && at < 3200*ms {
				at = 3200 * ms
			}
			if i != 0 || step != timeline.Reserve {
				_, _ = seen.Add(timeline.Observation{Kind: kind, Step: step, Number: uint32(i), Micros: at.Microseconds()})
			}
		}
		after(1*ms, timeline.Acked, timeline.Take)
		after(2*ms, timeline.Acked, timeline.Reserve)
		after(4*ms, timeline.Acked, timeline.Announce)
		after(5*ms, timeline.Waiting, timeline.Wait)
		at = s.Booking(i).Deadline
		after(7*ms, timeline.Found, timeline.Wait)
		after(108*ms, timeline.Acked, timeline.Charge)
	}
	r := Compute(Run{
		Schedule: s, Timeline: seen, Home: func(int) uint32 { return 1 },
		Outcome: func(int) (tidewell.Receipt, time.Duration) {
			return tidewell.Receipt{Status: tidewell.Paid, Reserved: 1}, 100 * ms
		},
		Faults: []Fault{{At: 2.5, Undone: 3.2}, {At: 0.5, Undone: 1}},
		Events: []Event{{time.Second, "too early"}, {3100 * ms, "leading"}, {9 * time.Second, "too late"}},
		Costs:  []Cost{{}, {Workers: time.Hour}, {Nodes: process.Usage{CPU: 6 * time.Second, PeakRSSBytes: 1 << 30}, Workers: time.Hour + 3*time.Second}},
	})

	calm := r.Phases[0]
	for name, figure := range map[string][2]float64{
		"time to reserve, calm": {calm.TimeToReserve.P99, 3}, "take": {calm.Step["take"].P50, 1}, "reserve": {calm.Step["reserve"].P50, 2},
		"announce": {calm.Step["announce"].P50, 4}, "wait": {calm.Step["wait"].P50, 5},
		"wake lag": {r.Seconds[11].WakeLag.P50, 7}, "charge": {r.Seconds[11].Step["charge"].P50, 8},
		"unobserved":        {float64(calm.UnobservedSteps), 1},
		"worst in second 2": {r.Seconds[2].TimeToReserve.Max, 702}, "worst in second 3": {r.Seconds[3].TimeToReserve.Max, 202},
		"gap": {r.LongestGap, 700}, "steps a second": {r.StepsPerS, 3000}, "in flight": {float64(r.InFlightMax), 4000},
		"gap of the fault": {r.Faults[1].Outage.Gap, 700}, "worst in the fault": {r.Faults[1].Outage.TimeToReserve.Max, 702},
		"healthy after the return": {r.Faults[1].Return.HealthyAfter, 0.8},
		"unhealthy seconds":        {float64(r.Phases[1].Health.UnhealthySeconds), 2},
		"paid":                     {float64(r.Bookings["paid"]), 2000}, "node CPU": {*r.CPU.Nodes, 1}, "worker CPU": {r.CPU.Workers, 0.5}, "memory": {*r.NodeRSSMax, 1024},
	} {
		if got, want := figure[0], figure[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: got %v, want about %v", name, got, want)
		}
	}
	if harmless := r.Faults[0]; harmless.Return.Gap+harmless.Return.HealthyAfter+r.Faults[1].Return.Gap != 0 {
		t.Errorf("the stall was put down to the wrong event: %+v, %+v", harmless.Return, r.Faults[1].Return)
	}
	var stalls strings.Builder
	if r.PrintStalls(&stalls); stalls.String() != "stall 2.5+0.6s bookings=589 worst=703 partitions[1:589] waits[take:588,reserve:1] logged[leading:1]\n" {
		t.Errorf("the stalls are %q", &stalls)
	}
	if calm.LongestGap > 2.1 || !calm.Healthy || r.Healthy {
		t.Errorf("the calm phase has a gap of %v ms and health %t, and the measured one has health %t", calm.LongestGap, calm.Healthy, r.Healthy)
	}
}

// A made-up cluster reserves in 3 ms, and from second 5 on wakes one booking each millisecond.
func TestAWaveIsCountedFromTheEndOfAnOutage(t *testing.T) {
	w, err := workload.Parse([]byte(`{"second_leg_share": 0, "signal_share": 0, "timeout_s": [1, 1], "timeout_align_s": 4,
		"phases": [{"seconds": 3, "bookings_per_s": 1000}, {"seconds": 3, "bookings_per_s": 100, "measure": true}],
		"faults": [{"at_s": 3.5, "do": "kill", "who": "all_nodes", "for_s": 1.5}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	seen := timeline.New(s)
	seen.Start = time.UnixMicro(0)
	for i := range s.Len() {
		for step, at := range map[timeline.Step]time.Duration{timeline.Reserve: s.Arrival(i) + 3*ms, timeline.Wait: time.Duration(5000+i) * ms} {
			_, _ = seen.Add(timeline.Observation{Kind: timeline.Acked, Step: step, Number: uint32(i), Micros: at.Microseconds()})
		}
	}
	r := Compute(Run{
		Schedule: s, Timeline: seen, Home: func(int) uint32 { return 1 }, Costs: make([]Cost, 3),
		Outcome: func(int) (tidewell.Receipt, time.Duration) {
			return tidewell.Receipt{Status: tidewell.Paid, Reserved: 1}, 0
		},
	})
	if len(r.Waves) != 1 {
		t.Fatalf("want only the large wave, got %+v", r.Waves)
	}
	wave := r.Waves[0]
	if wave.Due != 4 || wave.From != 5 || math.Abs(wave.Drained-float64(wave.Count)/1000) > 0.01 || math.Round(wave.Meanwhile.TimeToReserve.P99) != 3 {
		t.Errorf("got %+v, and meanwhile %+v", wave, wave.Meanwhile)
	}
}

// A made-up cluster wakes a sleeper 7 ms after its signal, and charges 3 ms later.
func TestSleepersCountFromTheirSignal(t *testing.T) {
	w, err := workload.Parse([]byte(`{"second_leg_share": 0, "sleeping": {"count": 50000, "wakes_per_s": 5000},
		"phases": [{"seconds": 2}, {"seconds": 2, "measure": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	seen := timeline.New(s)
	seen.Start = time.UnixMicro(0)
	for i := range s.Len() {
		acks := map[timeline.Step]time.Duration{timeline.Take: -time.Hour, timeline.Reserve: -time.Hour, timeline.Announce: -time.Hour}
		if b := s.Booking(i); b.Signaled {
			acks[timeline.Wait], acks[timeline.Charge] = b.SignalAt+7*ms, b.SignalAt+10*ms
		}
		for step, at := range acks {
			_, _ = seen.Add(timeline.Observation{Kind: timeline.Acked, Step: step, Number: uint32(i), Micros: at.Microseconds()})
		}
	}
	r := Compute(Run{
		Schedule: s, Timeline: seen, Home: func(int) uint32 { return 1 },
		Costs: []Cost{{}, {Stolen: time.Second}, {Stolen: 1100 * ms}}, Stored: []int64{0, 9e6, 12e6},
		Outcome: func(i int) (tidewell.Receipt, time.Duration) {
			if !s.Booking(i).Signaled {
				return tidewell.Receipt{Reserved: 1}, 0
			}
			return tidewell.Receipt{Status: tidewell.Paid, Reserved: 1, Carrier: "swift"}, 0
		},
	})
	for name, figure := range map[string][2]float64{
		"steps a second": {r.StepsPerS, 10_000}, "in flight": {float64(r.InFlightMax), 40_000}, "paid": {float64(r.Bookings["paid"]), 10_000},
		"wake lag": {r.WakeLag.P99, 7}, "charge": {r.Step["charge"].P99, 3}, "stolen": {r.StolenShare, 0.05}, "stored": {*r.StoredBytesPerBooking, 300},
		"steps a second at first": {r.Phases[0].StepsPerS, 10_000},
	} {
		if got, want := figure[0], figure[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: got %v, want about %v", name, got, want)
		}
	}
	if first := r.Phases[0]; first.TimeToReserve.Samples+first.Step["wait"].Samples > 0 || first.UnobservedSteps > 0 || !first.Healthy {
		t.Errorf("the placing shows in the first phase: %+v", first.Figures)
	}
}

func TestALateGeneratorIsNamed(t *testing.T) {
	for times, want := range map[[2]time.Duration]bool{{12 * ms, 40 * ms}: true, {3 * ms, 40 * ms}: false, {ms, 2 * ms}: false} {
		var w window
		w.latencies[generatorLag].Add(times[0])
		w.latencies[timeToReserve].Add(times[1])
		if summary := (&Result{Figures: w.figures()}).Summary(); strings.Contains(summary, "generator_late") != want {
			t.Errorf("with a lag of %s in %s: %s", times[0], times[1], summary)
		}
	}
}
