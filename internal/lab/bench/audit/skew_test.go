package audit

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// Each fault is planted at the edge: it passes by exactly the skew, and fails by the timeline's least unit more.
func TestTimesMayBeOutOfOrderByTheSkewAndNoMore(t *testing.T) {
	const unit = 10 * time.Microsecond
	for name, fault := range map[string]struct {
		promise promise
		plant   func(s *story, by time.Duration)
	}{
		"an early timer": {timersKeep, func(s *story, by time.Duration) {
			s.observe(timeline.Found, timeline.Wait, s.timedOut, s.Booking(s.timedOut).Deadline.Truncate(unit)-by)
		}},
		"a signal before it was sent": {timersKeep, func(s *story, by time.Duration) {
			s.observe(timeline.Found, timeline.Wait, s.carried, (s.Booking(s.carried).SignalAt+unit-1).Truncate(unit)-by)
		}},
		"a step after its result": {stepsOnce, func(s *story, by time.Duration) {
			s.observe(timeline.Started, timeline.Charge, s.carried, s.Timeline.Bookings[s.carried].Acked[timeline.Charge].Duration()+by)
		}},
		"an early lease":       {leasesKeep, func(s *story, by time.Duration) { s.observe(timeline.JobPopped, 0, 0, 5*time.Second-by) }},
		"an acked job is back": {leasesKeep, func(s *story, by time.Duration) { s.observe(timeline.JobPopped, 0, 0, 7*time.Second+by) }},
	} {
		for _, skew := range []time.Duration{0, 12 * time.Millisecond} {
			for by, passes := range map[time.Duration]bool{skew: true, skew + unit: false} {
				s := newStory(t, 0)
				fault.plant(s, by)
				a := s.gather()
				a.NoteSkew(skew, nil)
				if a.judge(s.Observed); (a.breaches[fault.promise] == nil) != passes {
					t.Errorf("%s, by %s with a skew of %s: %s", name, by, skew, a.Verdict())
				}
			}
		}
	}
}

func TestNoSkewHidesATruckThatHadRoom(t *testing.T) {
	s := newStory(t, 0)
	s.free, s.TruckPallets = s.free+4, s.TruckPallets+4
	a := s.gather()
	a.NoteSkew(50*time.Millisecond, nil)
	if a.judge(s.Observed); a.breaches[fullWasFull] == nil {
		t.Error(a.Verdict())
	}
}

func TestASkewThatIsNotKnownFailsAFaultlessStory(t *testing.T) {
	a := newStory(t, 0).audit()
	if a.NoteSkew(0, errors.New("node 3 is mute")); !strings.Contains(a.Verdict(), "node 3 is mute") {
		t.Error(a.Verdict())
	}
}
