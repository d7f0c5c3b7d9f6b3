package worker

import (
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/freelist"
	"keelson.dev/keelson/internal/client/driver"
)

// A worker's heap is small, so the collector runs often, and what a step allocates decides how often. A step therefore
// has room for the commands and replies of a call that succeeds, and its memory is used again for a later step of any run.
//
// So nothing that outlives a step may point into it: not to its place, nor to its command or its event. Code that needs
// the step itself for longer must call retain. The workflow's code is given only an Outcome, which is a copy.

// stepMemory is the part of a step that exists to save allocations.
type stepMemory struct {
	// users counts those who may still use the step.
	users atomic.Int32
	// A call is opened by one command, and recorded by another. Further ones are rare, and are allocated.
	commandsTaken, repliesTaken uint8
	commands                    [2]stepCommand
	replies                     [2]driver.StepReply
	// expected is the event of a call that the code is given ahead of its record.
	expected api.Event
}

type stepCommand struct {
	command api.Command
	step    api.Step
}

var spareSteps freelist.List[step]

// newStep returns a step that must be given to occupy, which releases it.
func newStep(kind api.StepKind, name string) *step {
	s := spareSteps.Get()
	s.identity = identity{kind, name}
	s.retain()
	return s
}

// retain keeps the step from being used again until release is called once more. The caller must be one of its users.
func (s *step) retain() { s.users.Add(1) }

func (s *step) release() {
	switch users := s.users.Add(-1); {
	case users < 0:
		panic("a step was released more often than it was retained")
	case users == 0:
		*s = step{}
		spareSteps.Put(s)
	}
}

// emptyCommand returns a command with an empty Step, which is valid for as long as the step is.
func (s *step) emptyCommand() *api.Command {
	both := takeFrom(s.commands[:], &s.commandsTaken)
	both.command.Step = &both.step
	return &both.command
}

// replyMemory is for the reply to one command, which is then valid for as long as the step is.
func (s *step) replyMemory() *driver.StepReply { return takeFrom(s.replies[:], &s.repliesTaken) }

func takeFrom[T any](room []T, taken *uint8) *T {
	if int(*taken) == len(room) {
		return new(T)
	}
	*taken++
	return &room[*taken-1]
}

// Outcome is what a workflow's code needs of the event that records a step. api.Event explains the fields.
type Outcome struct {
	Kind               api.StepKind
	Name               string
	Result             []byte
	Failure            *api.Failure
	Effects            []*api.EffectRecord
	TimeMs, DeadlineMs int64
	Source             *api.Source
	NoSource           bool
	UpdateID           string

	branch string
	number uint32
}

func outcomeOf(event *api.Event) Outcome {
	return Outcome{
		Kind: event.Kind, Name: event.Name, Result: event.Result, Failure: event.Failure, Effects: event.Effects,
		TimeMs: event.TimeMs, DeadlineMs: event.DeadlineMs, Source: event.Source, NoSource: event.NoSource, UpdateID: event.UpdateId,
		branch: event.Place.GetBranch(), number: event.Place.GetNumber(),
	}
}

// Place is where the step stands in its run, as PlaceName gives it.
func (o Outcome) Place() string { return PlaceName(&api.Place{Branch: o.branch, Number: o.number}) }
