package workflow

import (
	"bytes"
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A call's size is known only once it has been made, and then it must be recorded. A worker begins none once the history is full,
// but each branch may have one under way, and together those can be far larger than a history, which has to fit in one message.
// So the results and failures that do not fit are kept apart, and a worker asks for them one by one before a replay.
// The same goes for the ends of children that branches wait for.
const (
	// maxOverflowBytes is for each holder, since one that follows a lost worker must make a call in every branch again.
	maxOverflowBytes = api.MaxBranches * api.MaxValueBytes
	// overflowMargin is room for the events of all those calls, each with at most a result that is too small to be kept apart.
	overflowMargin = api.MaxBranches * (2 * tailBytes)
	// fanOutBytes lies a little above where the results in a history end, and leaves most of the margin.
	fanOutBytes = api.MaxHistoryBytes + api.ReserveHistoryBytes/2 - overflowMargin*3/4
)

// continuesFanOut tells whether a branch starts a child, or begins to wait for one, whose end can be kept apart. It may do so in a
// full history, or a fan-out would depend on the order in which its branches run.
func (r *run) continuesFanOut(step *api.Step) bool {
	forChild := step.Kind == api.StepKind_STEP_KIND_CHILD || step.Wait.GetChildRunId() != "" && step.Wait.Signal == ""
	return forChild && step.Place.Branch != "" && r.tx.HasFormat(12) &&
		r.Overflow.GetChunkBytes()+uint64(len(r.Open)+1)*api.MaxValueBytes <= maxOverflowBytes
}

// overflows tells whether a step is the outcome of a call whose result or failure is to be kept apart.
func (r *run) overflows(step *api.Step) bool {
	apart := len(step.Result)
	if step.Failure != nil {
		apart = step.Failure.SizeVT()
	}
	if step.Kind != api.StepKind_STEP_KIND_CALL || step.Place.Branch == "" || step.Retry != nil || apart <= tailBytes {
		return false
	}
	size, room := eventBytes(step), r.room(step)
	if step.Failure != nil && !step.Compensating { // It has more room than a result, but must leave the margin for those to come.
		room = r.room(&api.Step{Kind: step.Kind})
	}
	return size > room-overflowMargin && size-apart <= room && r.Overflow.GetChunkBytes()+uint64(apart) <= r.EarlierOverflowBytes+maxOverflowBytes
}

// storeApart keeps the outcome of such a step.
func (r *run) storeApart(result []byte, why *api.Failure) {
	if why != nil {
		result = api.Encode(why)
	}
	r.Overflow = cmp.Or(r.Overflow, new(pb.Tape))
	r.extendTape(r.Overflow, result)
}

// recordApart records an event whose outcome was the last to be stored apart, and gives it back whole.
func (r *run) recordApart(event *api.Event) *api.Event {
	result, why := event.Result, event.Failure
	if why != nil {
		event.Failure = failure(why.Kind, "(kept apart)")
	} else {
		event.Result = nil
	}
	event.ResultApart = r.Overflow.End
	r.record(event)
	event.Result, event.Failure, event.ResultApart = result, why, 0
	return event
}

// withResult completes an event from the history.
func (r *run) withResult(event *api.Event) *api.Event {
	if event.ResultApart == 0 {
		return event
	}
	if data := bytes.Clone(r.chunk(r.Overflow, event.ResultApart-1)); event.Failure != nil {
		event.Failure = new(api.Failure)
		state.Decode(data, event.Failure)
	} else {
		event.Result = data
	}
	event.ResultApart = 0
	return event
}

// eraseHistory empties the history, with all that is kept apart, and returns how many rows that had.
func (r *run) eraseHistory() (rows int) {
	r.Filling = false
	if r.Overflow != nil {
		rows, r.Overflow, r.EarlierOverflowBytes = r.eraseTape(r.Overflow), nil, 0
	}
	if r.StartMarks != nil {
		rows, r.StartMarks = rows+r.eraseTape(r.StartMarks), nil
	}
	return rows + r.eraseTape(r.History)
}
