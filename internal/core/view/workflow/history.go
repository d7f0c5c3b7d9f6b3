package workflow

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// historyField is the number of Activation.history. Events are stored as its elements, so that a
// claim hands them on without decoding them.
const historyField = 5

// record appends an event, which closes its place and every branch that began there.
func (r *run) record(event *api.Event) {
	event.TimeMs = cmp.Or(event.TimeMs, r.tx.Now)
	place := event.Place
	event.Version = r.versionAt(place)
	event.NoSource = r.tx.HasFormat(12) && event.Source == nil && len(r.openAt(place).GetStep().GetSources()) > 0
	r.noteOutcome(event)
	r.noteIfCompensationFails(event)
	r.judgeStrayCall(event)
	r.forgetRefusal(place)
	r.extendHistory(event)
	if place.Branch == "" {
		r.dropReceipts()
	}
	if place.Branch == "" && r.Lease != 0 {
		r.Unsettled = false // The holder has got past every place at which a former one may have begun a call.
	}
	if r.Lease == 0 && r.Unsettled {
		r.UnheldSteps++
	}
	r.Steps++
	r.Filling = r.isHalfFull()
	r.tx.Tally.Steps++
	if event.Kind == api.StepKind_STEP_KIND_CALL && event.Failure == nil {
		r.noteSuccess(event.Name)
	}
	if r.Trace != nil && r.Lease == 0 {
		r.Unseen++
	}
	r.setNext(place.Branch, place.Number+1)
	r.dropTimeouts(event)
	r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return samePlace(o.Step.Place, place) })
	if len(r.Branches) > 0 {
		inner := innerPrefix(place)
		r.endRaces(event)
		r.Branches = slices.DeleteFunc(r.Branches, func(b *pb.Branch) bool { return strings.HasPrefix(b.Name, inner) })
		r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return strings.HasPrefix(o.Step.Place.Branch, inner) })
	}
}

func (r *run) extendHistory(event *api.Event) {
	size, old := event.SizeVT(), r.History.Tail
	tail := append(r.tx.Scratch(len(old)+1+protowire.SizeBytes(size)), old...)
	tail = protowire.AppendVarint(protowire.AppendTag(tail, historyField, protowire.BytesType), uint64(size))
	tail = tail[:len(tail)+size]
	if _, err := event.MarshalToSizedBufferVT(tail); err != nil {
		panic(err)
	}
	r.setTail(r.History, tail)
}

// encodedEvents yields the events in a piece of a history.
func encodedEvents(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(data) > 0 {
			event, n := protowire.ConsumeBytes(data[1:])
			data = data[1+n:]
			if !yield(event) {
				return
			}
		}
	}
}

func decodeEvent(data []byte) *api.Event {
	event := new(api.Event)
	state.Decode(data, event)
	return event
}

func (r *run) events() (events []*api.Event) {
	for data := range encodedEvents(r.readTape(r.History)) {
		events = append(events, decodeEvent(data))
	}
	return events
}

// eventAt finds what was recorded at a place, or nil. An encoded event begins with its place.
func (r *run) eventAt(place *api.Place) *api.Event {
	prefix := api.Encode(&api.Event{Place: barePlace(r.tx, place)})
	for piece := range r.piecesBackward(r.History) {
		for data := range encodedEvents(piece) {
			if bytes.HasPrefix(data, prefix) {
				return r.withResult(decodeEvent(data))
			}
		}
	}
	return nil
}

// historyLimits are higher for the steps that a run needs to wind up: failures, among them the one that
// says that the history is full, compensations, and the steps whose code cannot take an error.
func historyLimits(step *api.Step) (steps, bytes int) {
	steps, bytes = api.MaxHistorySteps+api.ReserveHistorySteps, api.MaxHistoryBytes+api.ReserveHistoryBytes
	switch kind := step.Kind; {
	case step.Compensating && isSmall(step):
		return steps + api.CompensationSteps, bytes
	case step.Compensating:
		return steps + api.CompensationSteps, bytes - api.CompensationBytes
	case step.Failure != nil, kind == api.StepKind_STEP_KIND_VALUE, kind == api.StepKind_STEP_KIND_JOIN, kind == api.StepKind_STEP_KIND_WIN:
		return steps, bytes - api.CompensationBytes
	case kind == api.StepKind_STEP_KIND_CALL: // It may have been made already. Its worker refuses the next: see isFull.
		return api.MaxHistorySteps + api.ReserveHistorySteps/2, api.MaxHistoryBytes + api.ReserveHistoryBytes/2
	}
	return api.MaxHistorySteps, api.MaxHistoryBytes
}

func isSmall(step *api.Step) bool {
	return len(step.Result) <= smallArrivalBytes && step.Failure.SizeVT() <= api.MaxTextBytes
}

// pauseIfStuck is for a step that checkLimits has refused. A worker that cannot even record a step's failure
// ends the run, and so drops its compensations. A run that may have some is paused instead.
func (r *run) pauseIfStuck(step *api.Step) (paused bool) {
	if step.Failure == nil || !isSmall(step) {
		return false
	}
	if !step.Compensating {
		events := r.events()
		if r.tx.Spend(len(events) * eventWork); !slices.ContainsFunc(events, couldBeUndone) {
			return false
		}
	}
	wayOut := "fork the run from an earlier step, or terminate it"
	if step.Compensating {
		wayOut = "undo by hand what the history does not show as undone, and then terminate the run"
	}
	r.pause(asPrecaution, failure(api.Failure_KIND_REFUSED, fmt.Sprintf(
		"the run is at its limits, and has no room even for the failure of step %q, so it cannot finish its compensations: %s", step.Name, wayOut)))
	r.save()
	return true
}

// isFull tells whether the history has reached one of its ordinary limits.
func (r *run) isFull() bool {
	return int(r.Steps) >= api.MaxHistorySteps || tapeSize(r.History) >= api.MaxHistoryBytes || r.Overflow != nil
}

// room is how many more bytes a step may add to the history.
func (r *run) room(step *api.Step) int {
	_, room := historyLimits(step)
	if r.continuesFanOut(step) {
		room = max(room, fanOutBytes)
	}
	room -= tapeSize(r.History)
	for _, o := range r.Open {
		room -= int(o.ReservedBytes)
	}
	return room
}

// checkLimits refuses a step that would take the run over a limit.
func (r *run) checkLimits(step *api.Step, isOpen bool) *api.Error {
	if branch := step.Place.Branch; branch != "" && len(r.Branches) >= api.MaxBranches && r.branch(branch) == nil {
		return api.Errorf(api.Code_CODE_TOO_LARGE, "step %q of run %q would open more than %d parallel branches: "+
			"run them in batches, or as children", step.Name, r.id, api.MaxBranches)
	}
	if steps, _ := historyLimits(step); !isOpen && int(r.Steps)+len(r.Open) >= steps {
		return errTooManySteps(step)
	}
	if eventBytes(step) > r.room(step) && !r.overflows(step) {
		return errHistoryFull(step)
	}
	return r.checkSources(step)
}

func errTooManySteps(step *api.Step) *api.Error {
	return api.Errorf(api.Code_CODE_TOO_LARGE, "step %q of run %q would take its history over %d steps: "+
		"continue as new before that", step.Name, step.Hold.RunId, api.MaxHistorySteps)
}

func errHistoryFull(step *api.Step) *api.Error {
	return api.Errorf(api.Code_CODE_TOO_LARGE, "step %q of run %q would take its history over %d bytes, or record "+
		"more than %d at once: keep large values in keys, or continue as new",
		step.Name, step.Hold.RunId, api.MaxHistoryBytes, api.MaxCommandBytes)
}

// eventBytes is at least the size of a step's event, without the records of the effects at its site.
func eventBytes(step *api.Step) int {
	const framing = 48
	return framing + len(step.Place.Branch) + len(step.Name) + len(step.Result) + step.Failure.SizeVT() +
		api.RecordBytes(step.Sent) + int(step.ReserveBytes)
}

func effectRecord(tx *state.Tx, effect *api.Effect, result *api.Result) *api.EffectRecord {
	record := state.Borrow[api.EffectRecord](tx)
	record.Kind, record.Name = effect.Describe()
	switch kind := result.GetKind().(type) {
	case *api.Result_Put:
		record.Position = kind.Put.Version
	case *api.Result_Add:
		record.Position, record.Number = kind.Add.Version, kind.Add.Number
	case *api.Result_Append:
		record.Position = kind.Append.FirstOffset
	case *api.Result_Push:
		record.Jobs = []*api.Job{{Id: kind.Push.JobId}}
	case *api.Result_Start:
		record.Uid = kind.Start.Uid
	case *api.Result_Pop:
		record.Jobs = kind.Pop.Jobs
	}
	if result.GetStart().GetCreated() || result.GetSignal().GetAccepted() {
		record.Number = 1
	}
	return record
}
