package worker

import (
	"bytes"
	"time"

	"keelson.dev/keelson/api"
)

// lingerTime is how long a run that has been yielded keeps its goroutine, in case this lease claims it again.
const lingerTime = 10 * time.Second

// linger gives the event of a wait that was yielded, if the run comes back with no other news.
func (s *step) linger() *api.Event {
	r, l, back := s.run, s.run.lease, make(chan *api.Activation, 1)
	l.lingering.Store(s.RunID(), back)
	l.credit.add(1)
	l.runs.add(-1)
	timer := time.NewTimer(lingerTime)
	defer timer.Stop()
	var next *api.Activation
	select {
	case next = <-back:
	case <-timer.C:
	case <-r.ctx.Done():
	}
	if next == nil && !l.lingering.CompareAndDelete(s.RunID(), back) {
		select {
		case next = <-back:
		case <-r.ctx.Done():
		}
	}
	if n := len(next.GetHistory()); n > 0 && len(next.OpenSteps) == 0 && bytes.Equal(next.Incarnation, r.Incarnation) {
		if last := next.History[n-1]; last.Place.GetBranch() == "" && last.Place.GetNumber() == s.place.Number {
			r.Activation = next
			r.canceled.Store(next.CancelRequested)
			return last
		}
	}
	l.credit.add(-1)
	l.runs.add(1)
	if next != nil {
		go l.execute(next)
	}
	return nil
}

// activate wakes the run if it lingers, and otherwise replays it.
func (l *lease) activate(activation *api.Activation) {
	if back, ok := l.lingering.LoadAndDelete(activation.Hold.RunId); ok {
		back.(chan *api.Activation) <- activation
	} else {
		go l.execute(activation)
	}
}
