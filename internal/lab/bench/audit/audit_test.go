package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// story is the evidence of a run on one truck and one stream, for a test to tamper with.
type story struct {
	*workload.Schedule
	Observed
	receipts []tidewell.Receipt
	strays   []string // ids of runs
	records  [][]byte
	payments []gateway.Entry
	free     int64

	// One booking that ended in each way.
	carried, timedOut, declined, full int
	// One sleeper that got no signal, and how all such are listed.
	asleep  int
	listed  api.RunStatus
	blocked *api.Failure
}

func (s *story) observe(kind timeline.Kind, step timeline.Step, number int, at time.Duration) {
	if _, err := s.Timeline.Add(timeline.Observation{Kind: kind, Step: step, Number: uint32(number), Micros: at.Microseconds()}); err != nil {
		panic(err)
	}
}

func (s *story) inspect(booking int, manifest []byte) {
	if _, err := s.Timeline.Add(timeline.Observation{Kind: timeline.Inspected, Number: uint32(booking), Checksum: timeline.ManifestChecksum(manifest)}); err != nil {
		panic(err)
	}
}

// kill has a worker die, and take with it what it observed between two times.
func (s *story) kill(from, to time.Duration) {
	s.Deaths = append(s.Deaths, Death{s.Timeline.Start.Add(from), s.Timeline.Start.Add(to)})
}

func withABitFlipped(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

// newStory plays the bookings faultlessly. Every third is declined.
func newStory(t *testing.T, sleepers int) *story {
	w, err := workload.Parse(fmt.Appendf(nil, `{"trucks": 1, "truck_pallets": 40, "shippers": 1, "second_leg_share": 0, "events": [2, 2],
		"signal_share": 0.5, "signal_after_s": [1, 1], "timeout_s": [2, 2], "stream_readers": 1, "sleeping": {"count": %d, "wakes_per_s": %v},
		"leased_jobs": {"count": 1, "expire_at_s": 5}, "phases": [{"seconds": 40, "bookings_per_s": 1}]}`, sleepers, float64(sleepers)/80))
	if err != nil {
		t.Fatal(err)
	}
	s := &story{Schedule: w.Schedule(), free: w.TruckPallets, listed: api.RunStatus_RUN_STATUS_WAITING}
	s.Timeline, s.Readings = timeline.New(s.Schedule), make([]timeline.Reading, 1)
	s.Timeline.Start = time.UnixMicro(0)
	for i := range s.Len() {
		s.play(i)
	}
	s.observe(timeline.JobPopped, 0, 0, 6*time.Second)
	s.observe(timeline.JobAcked, 0, 0, 7*time.Second)
	return s
}

func (s *story) play(i int) {
	b := s.Booking(i)
	receipt, wake := tidewell.Receipt{Status: tidewell.Paid, Reserved: 1}, b.Deadline
	payment := gateway.Entry{Key: "key" + s.BookingName(i), Reference: s.BookingName(i), Outcome: gateway.Charged}
	if b.Signaled {
		receipt.Carrier, wake = part.Carrier, b.SignalAt
		s.observe(timeline.Signaled, 0, i, wake)
	}
	switch {
	case b.Pallets > s.free:
		receipt, s.full = tidewell.Receipt{Status: tidewell.Full}, i
	case b.SleepsOn():
		receipt.Status, s.free, s.asleep = 0, s.free-b.Pallets, i
	case i%3 == 0:
		receipt.Status, payment.Outcome, s.declined = tidewell.Declined, gateway.Declined, i
	case b.Signaled:
		s.free, s.carried = s.free-b.Pallets, i
	default:
		s.free, s.timedOut = s.free-b.Pallets, i
	}
	s.receipts = append(s.receipts, receipt)
	if receipt.Status != tidewell.Full {
		if !b.SleepsOn() {
			s.payments = append(s.payments, payment)
		}
		for _, event := range s.EventsOf(i) {
			s.Readings[0].Add(uint64(len(s.records)), event)
			s.records = append(s.records, event)
		}
	}
	s.inspect(i, s.Cargo(i))
	at := b.Arrival
	for _, step := range timeline.Path(&b, receipt, nil) {
		s.observe(timeline.Started, step, i, at)
		if step == timeline.Wait {
			s.observe(timeline.Waiting, step, i, at)
			at = wake
		}
		at += time.Millisecond
		s.observe(timeline.Acked, step, i, at)
	}
}

func (s *story) audit() *Audit {
	a := s.gather()
	a.judge(s.Observed)
	return a
}

func (s *story) gather() *Audit {
	a := New(s.Schedule)
	for i, receipt := range s.receipts {
		if receipt.Status == 0 {
			a.noteRun(&api.RunInfo{RunId: a.runID(i), Status: s.listed, Failure: s.blocked})
			continue
		}
		result, _ := json.Marshal(receipt)
		a.noteRun(&api.RunInfo{RunId: a.runID(i), Status: api.RunStatus_RUN_STATUS_COMPLETED, Result: result})
	}
	for _, id := range s.strays {
		a.noteRun(&api.RunInfo{RunId: id})
	}
	for offset, record := range s.records {
		if record != nil {
			a.noteRecord(0, uint64(offset), record)
		}
	}
	for _, payment := range s.payments {
		a.notePayment(payment)
	}
	a.free[0] = s.free
	return a
}

func TestAFaultlessStoryPasses(t *testing.T) {
	s := newStory(t, 0)
	if min(s.carried, s.timedOut, s.declined, s.full) == 0 {
		t.Fatal("the story lacks one of the ways to end")
	}
	// So it does if a killed worker took some of its observations with it.
	s.Timeline.Bookings[s.full], s.Timeline.Bookings[s.declined] = timeline.Booking{}, timeline.Booking{}
	s.kill(s.Arrival(s.full), s.Arrival(s.full))
	s.kill(s.Arrival(s.declined), s.Booking(s.declined).Deadline)
	if verdict := s.audit().Verdict(); verdict != "ok" {
		t.Error(verdict)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	const hour = time.Hour
	for name, lie := range map[string]struct {
		promise promise
		tell    func(s *story)
	}{
		"a lost job":           {oneBooking, func(s *story) { s.receipts = s.receipts[:len(s.receipts)-1] }},
		"a second run":         {oneBooking, func(s *story) { s.strays = []string{"{t1}/b1"} }},
		"paid with no room":    {oneBooking, func(s *story) { s.receipts[s.carried].Reserved = 0 }},
		"a double reservation": {capacityAdds, func(s *story) { s.free-- }},
		"a lost reservation":   {capacityAdds, func(s *story) { s.free++ }},
		"an overbooked truck":  {capacityAdds, func(s *story) { s.free, s.TruckPallets = s.free-10, s.TruckPallets-10 }},
		"full with room":       {fullWasFull, func(s *story) { s.free, s.TruckPallets = s.free+4, s.TruckPallets+4 }},
		"a lost event":         {eventsOnce, func(s *story) { s.records = s.records[:len(s.records)-1] }},
		"a lost announcement":  {eventsOnce, func(s *story) { s.records = s.records[2:] }},
		"announced twice":      {eventsOnce, func(s *story) { s.records = append(s.records, s.records[:2]...) }},
		"events out of order":  {eventsOnce, func(s *story) { slices.Reverse(s.records[:2]) }},
		"a changed byte":       {eventsOnce, func(s *story) { s.records[3][20]++ }},
		"a gap in the offsets": {eventsOnce, func(s *story) { s.records = slices.Insert(s.records, 2, nil) }},
		"announced when full":  {eventsOnce, func(s *story) { s.records = append(s.records, s.EventsOf(s.full)...) }},
		"another order":        {readersAgree, func(s *story) { s.records = slices.Concat(s.records[2:], s.records[:2]) }},
		"a silent reader":      {readersAgree, func(s *story) { s.Readings = nil }},
		"a step run again":     {stepsOnce, func(s *story) { s.observe(timeline.Started, timeline.Charge, s.carried, hour) }},
		"committed twice":      {stepsOnce, func(s *story) { s.observe(timeline.Acked, timeline.Reserve, s.carried, hour) }},
		"a step too many":      {stepsOnce, func(s *story) { s.observe(timeline.Acked, timeline.GiveBack, s.carried, hour) }},
		"an early timer": {timersKeep, func(s *story) {
			s.observe(timeline.Found, timeline.Wait, s.timedOut, s.Booking(s.timedOut).Deadline-time.Millisecond)
		}},
		"a lost signal":      {timersKeep, func(s *story) { s.observe(timeline.Signaled, 0, s.timedOut, s.Arrival(s.timedOut)) }},
		"an invented signal": {timersKeep, func(s *story) { s.receipts[s.timedOut].Carrier = part.Carrier }},
		"a late signal wins": {timersKeep, func(s *story) { s.Timeout = workload.Range{0.5, 0.5} }},
		"a second charge":    {chargedOnce, func(s *story) { s.payments = append(s.payments, s.payments[1]) }},
		"a second key": {chargedOnce, func(s *story) {
			s.payments = append(s.payments, gateway.Entry{Key: "new", Reference: s.payments[1].Reference})
		}},
		"paid for nothing":     {chargedOnce, func(s *story) { s.payments = slices.Delete(s.payments, 1, 2) }},
		"declined and charged": {chargedOnce, func(s *story) { s.payments[0].Outcome = gateway.Charged }},
		"an early lease":       {leasesKeep, func(s *story) { s.observe(timeline.JobPopped, 0, 0, 4*time.Second) }},
		"an acked job is back": {leasesKeep, func(s *story) { s.observe(timeline.JobPopped, 0, 0, hour) }},
		"acked twice":          {leasesKeep, func(s *story) { s.observe(timeline.JobAcked, 0, 0, hour) }},
		"a client's finding":   {clientsAgree, func(s *story) { s.Findings = []string{"a follower read went back"} }},
		"a deaf observer":      {allWasSeen, func(s *story) { clear(s.Timeline.Bookings); s.kill(0, hour) }},
		"one step unobserved":  {allWasSeen, func(s *story) { s.Timeline.Bookings[s.carried].Acked[timeline.Charge] = 0 }},
		"unobserved long before a death": {allWasSeen, func(s *story) {
			s.Timeline.Bookings[s.carried].Acked[timeline.Reserve] = 0
			s.kill(hour, hour)
		}},
		"unobserved long after a death": {allWasSeen, func(s *story) {
			s.Timeline.Bookings[s.timedOut].Acked[timeline.Wait] = 0
			s.kill(0, s.Arrival(s.timedOut))
		}},
		"a changed manifest": {manifestsKeep, func(s *story) {
			s.Timeline.Bookings[s.carried].Inspected = false
			s.inspect(s.carried, withABitFlipped(s.Cargo(s.carried)))
		}},
		"a manifest that is wrong only once": {manifestsKeep, func(s *story) {
			s.inspect(s.carried, withABitFlipped(s.Cargo(s.carried)))
			s.inspect(s.carried, s.Cargo(s.carried))
		}},
		"a manifest that nobody saw": {manifestsKeep, func(s *story) { s.Timeline.Bookings[s.carried].Inspected = false }},
	} {
		s := newStory(t, 0)
		lie.tell(s)
		if a := s.audit(); a.breaches[lie.promise] == nil {
			t.Errorf("%s did not break %q. The verdict: %s", name, lie.promise, a.Verdict())
		}
	}
}

func TestEachLieAboutASleeperIsCaught(t *testing.T) {
	const sleepers = 24 // some find the truck full
	if s := newStory(t, sleepers); s.asleep == 0 || s.carried == 0 || s.audit().Verdict() != "ok" {
		t.Fatalf("booking %d sleeps, %d was woken, and the verdict is: %s", s.asleep, s.carried, s.audit().Verdict())
	}
	for name, lie := range map[string]struct {
		promise promise
		tell    func(s *story)
	}{
		"it has failed":               {sleepersStay, func(s *story) { s.listed = api.RunStatus_RUN_STATUS_FAILED }},
		"it is blocked":               {sleepersStay, func(s *story) { s.blocked = new(api.Failure) }},
		"it is gone":                  {sleepersStay, func(s *story) { s.receipts = s.receipts[:s.asleep] }},
		"it has paid":                 {sleepersStay, func(s *story) { s.receipts[s.asleep].Status = tidewell.Paid }},
		"its wait has ended":          {timersKeep, func(s *story) { s.observe(timeline.Found, timeline.Wait, s.asleep, time.Hour) }},
		"it holds no room":            {capacityAdds, func(s *story) { s.free += s.Booking(s.asleep).Pallets }},
		"it slept through its signal": {oneBooking, func(s *story) { s.receipts[s.carried].Status = 0 }},
		"it has called the gateway": {chargedOnce, func(s *story) {
			s.payments = append(s.payments, gateway.Entry{Key: "key", Reference: s.BookingName(s.asleep)})
		}},
	} {
		s := newStory(t, sleepers)
		lie.tell(s)
		if a := s.audit(); a.breaches[lie.promise] == nil {
			t.Errorf("that %s did not break %q. The verdict: %s", name, lie.promise, a.Verdict())
		}
	}
}

func TestAClonedSleeperMayNotTakeItsFirstStepsAgain(t *testing.T) {
	s := newStory(t, 0)
	path, clone := []timeline.Step{timeline.Take, timeline.Reserve, timeline.Announce}, &workload.Booking{Cloned: true}
	found, started, committed := new(timeline.Booking), new(timeline.Booking), new(timeline.Booking)
	found.Acked[timeline.Reserve], started.Started[timeline.Reserve], committed.Commits[timeline.Announce] = 5, 5, 1
	for seen, passes := range map[*timeline.Booking]bool{found: true, started: false, committed: false} {
		a := New(s.Schedule)
		if a.judgeSteps(0, clone, path, seen); (a.Verdict() == "ok") != passes {
			t.Errorf("with %+v: %s", seen, a.Verdict())
		}
	}
}

func TestANodeMayNotPassItsMemory(t *testing.T) {
	s := newStory(t, 0)
	s.NodeMemoryMB = 512
	for peak, passes := range map[int64]bool{512 << 20: true, 512<<20 + 1: false} {
		a := s.audit()
		if a.NoteMemory("node1", peak); (a.Verdict() == "ok") != passes {
			t.Errorf("with %d bytes: %s", peak, a.Verdict())
		}
	}
}
