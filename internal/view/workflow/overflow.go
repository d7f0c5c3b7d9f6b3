package workflow

import (
	"bytes"
	"cmp"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A call's size is known only once it has been made, and then it must be recorded. A worker begins none once the history is full,
// but each branch may have one under way, and together those can be far larger than a history, which has to fit in one message.
// So the results that do not fit are kept apart, and a worker asks for them one by one before a replay.
const (
	maxOverflowBytes = api.MaxBranches * api.MaxValueBytes
	// overflowMargin is room for the events of all those calls, each with at most a result that is too small to be kept apart.
	overflowMargin = api.MaxBranches * (2 * tailBytes)
)

// overflows tells whether a step is the outcome of a call whose result is to be kept apart.
func (r *run) overflows(step *api.Step) bool {
	if step.Kind != api.StepKind_STEP_KIND_CALL || step.Place.Branch == "" || step.Retry != nil || len(step.Result) <= tailBytes {
		return false
	}
	size, room := eventBytes(step), r.room(step)
	return size > room-overflowMargin && size-len(step.Result) <= room && r.Overflow.GetChunkBytes()+uint64(len(step.Result)) <= maxOverflowBytes
}

// recordApart records such a step, and gives its whole event.
func (r *run) recordApart(step *api.Step) *api.Event {
	r.Overflow = cmp.Or(r.Overflow, new(pb.Tape))
	r.extendTape(r.Overflow, step.Result)
	event := newEvent(r.tx, step)
	event.Result, event.ResultApart = nil, r.Overflow.End
	r.record(event)
	event.Result, event.ResultApart = step.Result, 0
	return event
}

// withResult completes an event from the history.
func (r *run) withResult(event *api.Event) *api.Event {
	if event.ResultApart != 0 {
		event.Result, event.ResultApart = bytes.Clone(r.chunk(r.Overflow, event.ResultApart-1)), 0
	}
	return event
}

// eraseHistory empties the history, with all that is kept apart, and returns how many rows that had.
func (r *run) eraseHistory() (rows int) {
	if r.Overflow != nil {
		rows, r.Overflow = r.eraseTape(r.Overflow), nil
	}
	return rows + r.eraseTape(r.History)
}
