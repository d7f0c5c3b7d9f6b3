package worker

import (
	"time"

	"keelson.dev/keelson/api"
)

// Phase is what has happened to a step. Package keelson explains each.
type Phase int

const (
	Starting Phase = iota + 1
	Acknowledged
	Found
	Replayed
	Waiting
)

// Observation is about one step. The take of a run has no kind and no place.
type Observation struct {
	Phase Phase
	Run   *api.Activation
	Kind  api.StepKind
	Name  string
	Place *api.Place
	// Event is nil until the step is recorded, and for a take.
	Event               *api.Event
	Ready, Checked      time.Time
	Attempts, Conflicts int
}

func (r *run) observeTake() {
	if r.worker.Observe == nil {
		return
	}
	phase := Found
	if r.First {
		phase = Acknowledged
	} else if r.history.unmatched > 0 {
		phase = Replayed
	}
	r.worker.Observe(Observation{Phase: phase, Run: r.Activation, Name: "take", Ready: time.Now(), Attempts: 1})
}

func (s *step) observeReplayed(event *api.Event) {
	if s.run.worker.Observe == nil {
		return
	}
	s.ready = time.Now()
	if s.passedBefore() {
		s.observe(Replayed, event)
	} else {
		s.observe(Found, event)
	}
}

func (s *step) observe(phase Phase, event *api.Event) {
	if observe := s.run.worker.Observe; observe != nil {
		observe(Observation{
			Phase: phase, Run: s.run.Activation, Kind: s.kind, Name: s.name, Place: &s.place, Event: event,
			Ready: s.ready, Checked: s.checked, Attempts: int(s.failures) + 1, Conflicts: s.conflicts,
		})
	}
}
