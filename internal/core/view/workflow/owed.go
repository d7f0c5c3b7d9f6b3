package workflow

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A terminate runs no code, so whatever a run was undoing stays as it is. Home knows of a compensation only once its step has
// been sent. So it lists as failed what it has seen begin and knows to have stopped, and as in doubt whatever else a
// failure, a cancel or a lost race may have left to undo. A run that stands at a step on its way forward owes nothing: its operator has said so.

// standsAt tells whether an open step keeps the run's code from going on. A join only waits for other steps. A commit does so only
// before a retry: otherwise it is open for another partition's answer, and its worker goes on from that before home records anything.
func standsAt(o *pb.Open) bool {
	kind := o.Step.Kind
	return !o.Step.Remote && o.Refusal == nil && kind != api.StepKind_STEP_KIND_JOIN && (kind != api.StepKind_STEP_KIND_COMMIT || o.Step.Attempts > 0)
}

// listOwedAtTerminate is for a run that is about to be terminated, and still has its holder and its open steps.
// The events are those that no fork has copied. If it is undecided, listBetweenSteps must follow once the steps that are out are back.
func (r *run) listOwedAtTerminate(events []*api.Event) (undecided bool) {
	if !r.tx.HasFormat(13) {
		return false
	}
	open := r.openCompensations()
	switch stopped := slices.IndexFunc(open, func(o *pb.Open) bool { return !r.mayStillSucceed(o) }); {
	case stopped >= 0:
		r.listOpenCompensation(owedFailed, open[stopped], "before", "was done")
	case len(open) > 0:
		r.listOpenCompensation(owedInDoubt, open[0], "while", "was under way")
	case r.AwaitsChildren && r.Undoing:
		r.listCompensation(owedFailed, "", fmt.Sprintf("run %q was terminated while its compensations waited for its children", r.id))
	case !r.hasUnreportedFailure(events) && r.mayHaveMoreToUndo(events): // With a failed step, its end lists it.
		r.listCompensation(owedInDoubt, "", r.mayNotHaveUndone("after a failure, a bug, a cancel or a lost race"))
	case r.tx.HasFormat(14) && !r.hasUnreportedFailure(events) && !slices.ContainsFunc(r.Open, standsAt):
		if undecided = r.hasRemoteStep(); !undecided {
			r.listBetweenSteps(events)
		}
	}
	r.recordOpenCompensations()
	return undecided
}

// listBetweenSteps lists a run that has done something, also in an earlier generation. So may a step that a loss has left in doubt.
func (r *run) listBetweenSteps(events []*api.Event) {
	hasDropped := r.DroppedCompensations > 0 && r.Heir == ""
	if !hasDropped && !slices.ContainsFunc(events, couldBeUndone) && all(r.Open, func(o *pb.Open) bool { return o.LostAt == 0 || !o.Doubtful }) {
		return
	}
	var input []byte
	if tapeSize(r.Input) <= smallInputBytes { // A full disk leaves every run that wakes here, and must be able to end them.
		input = r.readTape(r.Input)
	}
	r.listWithInput(owedInDoubt, "", r.mayNotHaveUndone("between steps, where its code may have failed"), input)
}

const smallInputBytes = 1 << 10

func (r *run) mayNotHaveUndone(when string) string {
	return fmt.Sprintf("run %q was terminated %s, and may not have done all of its compensations", r.id, when)
}

func (r *run) hasUnreportedFailure(events []*api.Event) bool {
	return r.HasFailedCompensation && (!r.tx.HasFormat(14) || slices.ContainsFunc(withoutReportedUndos(slices.Clone(events)), isFailedCompensation))
}

// isListedByTerminate tells whether listOwedAtTerminate has answered for the steps that are still out.
func (r *run) isListedByTerminate() bool {
	return r.OwedCompensation != 0 && r.Ending.GetStatus() == api.RunStatus_RUN_STATUS_TERMINATED
}

// openCompensations leaves out joins, which only wait for other steps.
func (r *run) openCompensations() (open []*pb.Open) {
	for _, o := range r.Open {
		if o.Compensating && o.Step.Kind != api.StepKind_STEP_KIND_JOIN {
			open = append(open, o)
		}
	}
	return open
}

// mayStillSucceed tells whether an open step's work is in other hands: another partition's, a child's or a worker's.
// A worker that has lost the run within an attempt may have finished that, even if later ones have failed.
// So may an attempt that has failed: only its error's text could tell.
func (r *run) mayStillSucceed(o *pb.Open) bool {
	step := o.Step
	return step.Remote || step.ChildRunId != "" || slices.ContainsFunc(step.Sources, func(s *api.Source) bool { return s.ChildRunId != "" }) ||
		isCall(o) && (r.StrayCalls != nil || r.tx.HasFormat(14) && step.Attempts > 0 || !pending(o) && (r.Lease != 0 || r.Unsettled || step.Attempts == 0))
}

// mayHaveMoreToUndo tells whether the run has begun its compensations or may be about to, or a cancel or a race has stopped work that may have some.
func (r *run) mayHaveMoreToUndo(events []*api.Event) bool {
	isStopped := func(place *api.Place) bool { return r.cancelOf(place.Branch, false) != nil }
	isStoppedWork := func(o *pb.Open) bool {
		return isStopped(o.Step.Place) && (o.Compensating || o.Step.Remote || o.Step.Kind == api.StepKind_STEP_KIND_CALL)
	}
	if r.Undoing || slices.ContainsFunc(r.Open, isStoppedWork) || r.Cancel != nil && r.DroppedCompensations > 0 && r.Heir == "" {
		return true
	}
	if r.mayHaveFailed(events) && slices.ContainsFunc(events, couldBeUndone) {
		return true
	}
	return undoesRun(events) || slices.ContainsFunc(events, func(e *api.Event) bool {
		return isStopped(e.Place) && (e.Compensating || couldBeUndone(e))
	})
}

// mayHaveFailed tells whether the run stands just after a step that has failed, or a bug. Home hears of the code's own failure only with the
// first compensation. A wait's time-out is how a sleep ends.
func (r *run) mayHaveFailed(events []*api.Event) bool {
	if len(events) == 0 || len(r.Open) > 0 {
		return false
	}
	last := events[len(events)-1]
	isAwake := last.Kind == api.StepKind_STEP_KIND_WAIT && last.Failure.GetKind() == api.Failure_KIND_TIMEOUT
	return last.Failure != nil && !isAwake || r.StoppedByBug || r.Trouble.GetKind() == api.Failure_KIND_PANIC
}

func (r *run) listOpenCompensation(owed api.OwedCompensation, o *pb.Open, when, what string) {
	text := fmt.Sprintf("run %q was terminated %s its compensating step %q %s", r.id, when, o.Step.Name, what)
	r.listCompensation(owed, o.Step.Name, withAttempts(text, o.Step))
}

func withAttempts(text string, step *api.OpenStep) string {
	if step.Attempts == 0 {
		return text
	}
	return explain(fmt.Sprintf("%s; attempt %d had failed", text, step.Attempts), step.LastError)
}

// recordOpenCompensations keeps them in the history, since the end forgets open steps. One that is out in another partition
// has its own outcome, and comes here at the end if that is a refusal. They stay open, for whatever else the terminate asks of them.
func (r *run) recordOpenCompensations() {
	for _, o := range r.openCompensations() {
		step := o.Step
		if step.Remote {
			continue
		}
		r.extendHistory(&api.Event{
			Place: step.Place, Name: step.Name, Kind: step.Kind, TimeMs: r.tx.Now, Version: step.Version, Compensating: true,
			NoSource: len(step.Sources) > 0,
			Failure:  failure(api.Failure_KIND_TERMINATED, api.CleanText(withAttempts("the run was terminated before this step had an outcome", step))),
		})
		r.Steps++
		r.setNext(step.Place.Branch, step.Place.Number+1)
	}
}

// owedCompensation is the mark in a description. A run that has ended before format 13 has only its failure to tell of one.
func (r *run) owedCompensation() api.OwedCompensation {
	if r.ended() && r.saysCompensationFailed() {
		return cmp.Or(r.OwedCompensation, owedFailed)
	}
	return r.OwedCompensation
}
