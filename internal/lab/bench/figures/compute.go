package figures

import (
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// grain is the resolution of the number in flight.
const grain = time.Millisecond

// Run is a run that has passed its audit.
type Run struct {
	Schedule *workload.Schedule
	Timeline *timeline.Timeline
	// Outcome tells how a booking ended, and how long it spent inside the gateway.
	Outcome func(booking int) (tidewell.Receipt, time.Duration)
	// Home is the partition of the bookings whose first truck this is.
	Home func(truck int) uint32
	// Workers are the names that Faults use for them, in the order of their numbers.
	Workers []string
	// Costs has one reading at the start of each phase, and one at the end of the last.
	Costs []Cost
	// Stored has the bytes of one copy of the state at the same times, if they are known.
	Stored []int64
	// Stores has what the nodes' stores have counted in each phase, if that is known. A phase whose own are not known has nil.
	Stores []StoreCounts
	// Faults have their times, and nothing yet of what came of them.
	Faults     []Fault
	Footprints []Footprint
	Events     []Event
	// Replicas is how many each partition has.
	Replicas int
}

// Cost is what has been used so far.
type Cost struct {
	Nodes            process.Usage
	Workers, Harness time.Duration // CPU
	Stolen           time.Duration // from the mean core, by the machine's host
}

// tally files each sample under its second, its phase and, if that is measured, the total.
type tally struct {
	Run
	length   time.Duration // of all phases
	seconds  []*window
	phases   []window
	measured window

	flow     []int32 // for each grain, bookings taken less bookings ended
	links    map[link]activity
	longGaps []gap
	stalls   []Stall
	waves    map[waveName]waveTally
	burst    *burstTally // nil without one
}

// Compute works out every figure.
func Compute(run Run) *Result {
	s := run.Schedule
	t := &tally{
		Run: run, length: s.Length(), phases: make([]window, len(s.Phases)), links: map[link]activity{}, waves: map[waveName]waveTally{},
		burst: newBurstTally(s),
	}
	for i := range s.Len() {
		t.addBooking(i)
	}
	for _, job := range run.Timeline.Jobs {
		expiry := s.LeasedJobs.ExpireAt.Duration()
		t.sample(leaseLag, expiry, job.FirstPopped)
		t.addToWave("leases", expiry, max(job.FirstPopped, job.Acked))
	}
	for _, f := range run.Footprints {
		t.at(time.Duration(f.Second)*time.Second-grain, func(w *window) { w.folderMB = max(w.folderMB, f.Folder) })
	}
	inFlight := 0
	for i, change := range t.flow {
		inFlight += int(change)
		t.at(time.Duration(i)*grain, func(w *window) { w.inFlight = max(w.inFlight, inFlight) })
	}
	for _, a := range t.links {
		a.gaps(func(from, length time.Duration) {
			t.at(from, func(w *window) { w.gap = max(w.gap, length) })
			if length >= minFaultGap {
				t.longGaps = append(t.longGaps, gap{from, length})
			}
		})
	}
	return t.result()
}

// at calls add for each window that holds a time.
func (t *tally) at(when time.Duration, add func(*window)) {
	second := int(when / time.Second)
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, &window{length: time.Second})
	}
	add(t.seconds[second])
	if when < t.length {
		phase := t.Schedule.PhaseAt(when)
		add(&t.phases[phase])
		if t.Schedule.Phases[phase].Measure {
			add(&t.measured)
		}
	}
}

// sample counts a latency where it was due, unless its end went unobserved.
func (t *tally) sample(m measure, due time.Duration, end timeline.Time) {
	if end != 0 {
		t.latency(m, due, end.Duration()-due)
	}
}

func (t *tally) latency(m measure, due, took time.Duration) {
	t.at(due, func(w *window) { w.latencies[m].Add(took) })
}

func (t *tally) addBooking(i int) {
	b, seen := t.Schedule.Booking(i), &t.Timeline.Bookings[i]
	receipt, inGateway := t.Outcome(i)
	home := t.Home(b.Trucks()[0])
	if b.Sleeper {
		t.addSleeper(&b, seen, receipt, inGateway, home)
		return
	}
	payload, events := t.Schedule.PayloadBytes()
	if receipt.Status != tidewell.Full {
		payload += events
	}
	t.at(b.Arrival, func(w *window) {
		w.ended[receipt.Status]++
		w.payloadBytes += payload * float64(t.Replicas)
	})
	t.sample(generatorLag, b.Arrival, seen.Sent)
	t.sample(timeToReserve, b.Arrival, seen.Acked[timeline.Reserve])
	t.addToStall(b.Arrival, home, seen)
	t.acknowledge(link{home, shippers}, b.Arrival, seen.Pushed)
	t.acknowledge(link{home, carriers}, b.SignalAt, seen.Signaled)
	end := t.addSteps(&b, seen, receipt, inGateway, home)
	t.addInFlight(b.Arrival, seen.Acked[timeline.Take], end)
	t.burst.addBooking(b.Arrival, end)
	t.at(end, func(w *window) { w.finished++ })
}

// addSleeper counts only what follows a sleeper's signal, since the rest came before the first phase.
func (t *tally) addSleeper(b *workload.Booking, seen *timeline.Booking, receipt tidewell.Receipt, inGateway time.Duration, home uint32) {
	switch {
	case receipt.Status == tidewell.Full:
	case b.SleepsOn():
		t.flow = growTo(t.flow, t.length-grain)
		t.flow[0]++
	default:
		t.at(b.SignalAt, func(w *window) { w.ended[receipt.Status]++ })
		t.acknowledge(link{home, carriers}, b.SignalAt, seen.Signaled)
		end := t.addSteps(b, seen, receipt, inGateway, home)
		t.addInFlight(0, 0, end)
		t.at(end, func(w *window) { w.finished++ })
	}
}

// addSteps returns when the last of a booking's steps was acknowledged.
func (t *tally) addSteps(b *workload.Booking, seen *timeline.Booking, receipt tidewell.Receipt, inGateway time.Duration, home uint32) time.Duration {
	// A step is ready when the one before it is acknowledged.
	ready, readyKnown := b.Arrival, true
	var room [timeline.Steps]timeline.Step
	path := timeline.Path(b, receipt, room[:])
	if !b.Sleeper {
		t.at(b.Arrival, func(w *window) { w.offered += len(path) })
	}
	for _, step := range path {
		if b.Sleeper && step < timeline.Wait {
			ready = b.SignalAt
			continue
		}
		acked := seen.Acked[step]
		if acked == 0 {
			t.at(ready, func(w *window) { w.unobserved++ })
			readyKnown = false
			continue
		}
		t.at(acked.Duration(), func(w *window) { w.addStep(b, step) })
		took, waitingSince := acked.Duration()-ready, acked.Duration()
		switch step {
		case timeline.Take, timeline.Reserve:
			waitingSince = ready
		case timeline.Wait:
			wake := b.Deadline
			if receipt.Carrier != "" {
				wake = b.SignalAt
			} else if t.Schedule.TimeoutAlign > 0 {
				t.addToWave("timers", wake, acked)
			}
			t.sample(wakeLag, wake, acked)
			waitingSince = max(ready, wake)
			took = acked.Duration() - waitingSince
			if seen.Waiting != 0 {
				took = seen.Waiting.Duration() - ready
			}
		case timeline.Charge:
			took -= inGateway
		}
		if step == timeline.Wait {
			t.burst.addStep(waitingSince, acked.Duration())
		} else {
			t.burst.addStep(acked.Duration()-took, acked.Duration())
		}
		if readyKnown {
			if !b.Sleeper || step != timeline.Wait { // A sleeper's wait was opened before the first phase.
				t.latency(measure(min(step, timeline.GiveBack)), ready, took)
			}
			t.acknowledgeStep(home, seen, step, waitingSince)
		}
		ready, readyKnown = max(ready, acked.Duration()), true
	}
	return ready
}

// addInFlight counts a booking as in flight from its take to its last step.
func (t *tally) addInFlight(arrival time.Duration, taken timeline.Time, end time.Duration) {
	t.flow = growTo(t.flow, end)
	t.flow[max(arrival, taken.Duration())/grain]++
	t.flow[end/grain]--
}

// growTo grows a slice of grains until it holds a time.
func growTo[T any](grains []T, when time.Duration) []T {
	if missing := int(when/grain) + 1 - len(grains); missing > 0 {
		return append(grains, make([]T, missing)...)
	}
	return grains
}

func (t *tally) result() *Result {
	r := &Result{Audit: "ok", Faults: t.faults(), Stalls: t.worstStalls(), Waves: t.largeWaves(), Footprints: t.Footprints}
	for i, p := range t.Schedule.Phases {
		windows := []*window{&t.phases[i]}
		if p.Measure {
			windows = append(windows, &t.measured)
		}
		for _, w := range windows {
			w.length += p.Seconds.Duration()
			w.addCost(t.Costs[i], t.Costs[i+1])
			if t.Stored != nil {
				w.stored += t.Stored[i+1] - t.Stored[i]
			}
			if t.Stores != nil {
				w.replicas, w.uncounted = t.Replicas, w.uncounted || t.Stores[i] == nil
				w.stores.Add(t.Stores[i])
			}
		}
		start, seconds := t.Schedule.PhaseStart(i).Seconds(), float64(p.Seconds)
		r.Phases = append(r.Phases, Phase{
			Audit: r.Audit, Start: start, Seconds: seconds, Measure: p.Measure,
			Health: t.aftermath(start, start+seconds), Figures: t.phases[i].figures(),
			Slowest: t.slowest(start, start+seconds), SlowUntil: t.slowUntil(start, start+seconds),
		})
	}
	r.Figures, r.Slowest = t.measured.figures(), t.slowestMeasured()
	r.Burst = t.burst.figures()
	for i, w := range t.seconds {
		r.Seconds = append(r.Seconds, Second{i, w.load()})
	}
	return r
}
