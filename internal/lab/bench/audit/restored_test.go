package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

func TestEachLieAboutARestoreIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		broken promise
		lie    func(*story, *Audit, *Restored)
	}{
		"none":                      {"", func(*story, *Audit, *Restored) {}},
		"a booking is gone":         {upToTheMark, func(s *story, a *Audit, _ *Restored) { a.bookings[s.full] = evidence{} }},
		"one has not ended":         {upToTheMark, func(s *story, a *Audit, _ *Restored) { a.bookings[s.full].status = 0 }},
		"some are from after it":    {upToTheMark, func(_ *story, _ *Audit, r *Restored) { r.Mark = 20 * time.Second }},
		"one was charged twice":     {chargesStand, func(s *story, a *Audit, _ *Restored) { a.bookings[s.carried].charges++ }},
		"a signal is lost":          {signalsStay, func(s *story, a *Audit, _ *Restored) { a.bookings[s.carried].carried = false }},
		"a step was taken again":    {stepsStay, func(s *story, _ *Audit, r *Restored) { r.After.Bookings[s.carried].Started[timeline.Charge] = 1 }},
		"a truck has lost its load": {capacityAdds, func(_ *story, a *Audit, _ *Restored) { a.free[0]++ }},
	} {
		s := newStory(t, 0)
		for i := range s.Len() {
			s.observe(timeline.Sent, 0, i, s.Arrival(i))
			s.observe(timeline.Pushed, 0, i, s.Arrival(i))
		}
		a, r := s.gather(), Restored{Mark: time.Hour, Before: s.Timeline, After: timeline.New(s.Schedule)}
		c.lie(s, a, &r)
		a.judgeRestored(r)
		isBroken := func(line string) bool { return strings.HasPrefix(line, "FAILED  "+string(c.broken)) }
		if slices.ContainsFunc(a.Checklist(), isBroken) != (c.broken != "") {
			t.Errorf("%s: %s", name, a.Verdict())
		}
	}
}
