package workflow

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
)

// A compensation that fails for good leaves something standing, such as a charge. Its run goes when its retention is over,
// so the failure is also listed among the undelivered messages, which only an operator removes.
//
// The worker reports what its compensations have returned: those of a race's losers with the join, and the run's own with its end.
// debt_in_words.go has what home makes of an end without such a report.

const owedFailed, owedInDoubt = api.OwedCompensation_OWED_COMPENSATION_FAILED, api.OwedCompensation_OWED_COMPENSATION_IN_DOUBT

// isFailedCompensation leaves out a wait, which undoes nothing and may be for a canceled child, and
// a step that a race within the compensation has stopped.
func isFailedCompensation(e *api.Event) bool {
	if !e.Compensating || e.Failure == nil || e.Failure.Kind == api.Failure_KIND_CANCELED {
		return false
	}
	return e.Kind == api.StepKind_STEP_KIND_CALL || e.Kind == api.StepKind_STEP_KIND_COMMIT || e.Kind == api.StepKind_STEP_KIND_CHILD
}

// noteIfCompensationFails looks at an event that is about to be recorded. The code may yet handle the error, as with a fallback.
func (r *run) noteIfCompensationFails(e *api.Event) {
	if r.tx.HasFormat(14) && e.Kind == api.StepKind_STEP_KIND_CALL && isFailedCompensation(e) {
		e.AttemptedBefore = r.StrayCalls != nil || r.openAt(e.Place).GetStep().GetAttempts() > 0
	}
	if r.isListedByTerminate() {
		return
	}
	r.HasFailedCompensation = r.HasFailedCompensation || r.tx.HasFormat(12) && isFailedCompensation(e)
}

// listUndoneWork is for the end of a run or of a generation.
func (r *run) listUndoneWork() {
	if r.saysCompensationFailed() { // The words have the run's own error too.
		r.listErrorInWords()
	} else {
		if r.Ending.GetUndoError() != "" {
			r.listOwnError()
		}
		if r.HasFailedCompensation {
			r.listFailedStep()
		}
	}
	if r.isListedByTerminate() {
		r.recordOpenCompensations()
	}
	r.HasFailedCompensation = false
	switch status := r.Ending.Status; {
	case r.Ending.HasCompensations:
		r.DroppedCompensations++
	case r.DroppedCompensations > 0 && (status == api.RunStatus_RUN_STATUS_FAILED || status == api.RunStatus_RUN_STATUS_CANCELED):
		r.listCompensation(owedFailed, "", fmt.Sprintf("run %q ended as %s, and has not done the compensations that %d of its earlier generations "+
			"dropped when they continued as new", r.id, statusName(status), r.DroppedCompensations))
		r.DroppedCompensations = 0
	}
}

// listLosersError is for a join that is about to be recorded.
func (r *run) listLosersError(join *api.Step) {
	events := r.eventsWithin(innerPrefix(join.Place))
	r.tx.Spend(len(events) * eventWork)
	slices.Reverse(events)
	r.listError(withoutJoinedUndos(events), "a compensation of a branch that has lost a race", join.Name, *join.UndoError)
}

// listOwnError is for a run whose end reports one.
func (r *run) listOwnError() {
	events := r.events()
	r.tx.Spend(len(events) * eventWork)
	r.listError(withoutJoinedUndos(events), "a compensation of the run", "", *r.Ending.UndoError)
}

// listError is given the events of compensations that have returned an error. A call that may have had its effect all the same
// is in doubt. The error is listed as a failure too, unless all the steps that have failed are such calls.
func (r *run) listError(events []*api.Event, whose, step, text string) {
	doubt := slices.IndexFunc(events, r.mayHaveUndone)
	if doubt < 0 || slices.ContainsFunc(events, func(e *api.Event) bool { return isFailedCompensation(e) && !r.mayHaveUndone(e) }) {
		r.listCompensation(owedFailed, step, explain(whose+" has failed for good", text))
	}
	if doubt >= 0 {
		e, how := events[doubt], "has run out of time, and may succeed"
		if !e.Failure.HasCause(api.DeadlineExceededCode) {
			how = "has failed, and an earlier attempt may have succeeded"
		}
		r.listCompensation(owedInDoubt, e.Name, explain(fmt.Sprintf("the compensating step %q %s all the same", e.Name, how), text))
	}
}

// mayHaveUndone tells whether a compensating step that has failed may have had its effect, or may yet have it.
// A wait fails with its child's causes.
func (r *run) mayHaveUndone(e *api.Event) bool {
	isOutside := isFailedCompensation(e) && e.Kind == api.StepKind_STEP_KIND_CALL || r.tx.HasFormat(14) && e.Compensating && e.Kind == api.StepKind_STEP_KIND_WAIT
	return e.AttemptedBefore || isOutside && e.Failure.HasCause(api.DeadlineExceededCode)
}

// undoneBy gives each compensating event the join that has followed its compensation, if that was a loser's and is over.
func undoneBy(events []*api.Event) map[*api.Event]*api.Event {
	var unjoined []*api.Event
	joins := map[*api.Event]*api.Event{}
	for _, e := range events {
		if e.Compensating {
			unjoined = append(unjoined, e)
		} else if e.Kind == api.StepKind_STEP_KIND_JOIN {
			prefix := innerPrefix(e.Place)
			unjoined = slices.DeleteFunc(unjoined, func(inner *api.Event) bool {
				if strings.HasPrefix(inner.Place.Branch, prefix) {
					joins[inner] = e
				}
				return joins[inner] != nil
			})
		}
	}
	return joins
}

// withoutJoinedUndos leaves out the compensations of the races that are over.
func withoutJoinedUndos(events []*api.Event) []*api.Event {
	joins := undoneBy(events)
	return slices.DeleteFunc(events, func(e *api.Event) bool { return joins[e] != nil })
}

// withoutReportedUndos leaves out only those of them that a join has reported on.
func withoutReportedUndos(events []*api.Event) []*api.Event {
	joins := undoneBy(events)
	return slices.DeleteFunc(events, func(e *api.Event) bool { return joins[e].GetUndoReported() })
}

// listFailedStep lists the first failed compensating step of which nothing shows that the code has handled it.
func (r *run) listFailedStep() {
	events, why := r.events(), r.Ending.Failure
	r.tx.Spend(len(events) * eventWork)
	events = withoutReportedUndos(events)
	hidden := r.Ending.UndoError == nil && r.mayHideCompensation(why)
	// A loser's errors go to the code around its race, and not into the run's failure.
	told := len(events)
	if why != nil && r.Ending.Status != api.RunStatus_RUN_STATUS_TERMINATED {
		told = firstOwnCompensation(events)
	}
	for i, e := range events {
		if !isFailedCompensation(e) || !hidden && i >= told {
			continue
		}
		if r.tx.HasFormat(13) {
			r.listCompensation(owedInDoubt, e.Name, explain(fmt.Sprintf("the compensating step %q has failed, "+
				"and nothing shows whether the code has made up for that", e.Name), e.Failure.Message))
		} else {
			r.listCompensation(owedFailed, "", explain(fmt.Sprintf("the compensating step %q has failed for good", e.Name), e.Failure.Message))
		}
		return
	}
}

// explain puts words before an error's message, unless a codec has hidden that: a client can open only a whole text.
func explain(words, message string) string {
	if strings.HasPrefix(message, sealedTextPrefix) {
		return message
	}
	return words + ": " + message
}

// listCompensation makes the dead letter, and marks the run. It uses only reasons that every SDK has a name for.
func (r *run) listCompensation(owed api.OwedCompensation, step, text string) {
	r.listWithInput(owed, step, text, r.readTape(r.Input))
}

func (r *run) listWithInput(owed api.OwedCompensation, step, text string, input []byte) {
	what := &api.Undelivered{
		Reason: api.Undelivered_REASON_COMPENSATION_FAILED, Kind: "compensation", Target: r.id, Uid: r.uid(), Workflow: r.Workflow, Step: step,
	}
	if owed == owedInDoubt {
		what.Reason = api.Undelivered_REASON_IN_DOUBT
	}
	if r.tx.HasFormat(13) {
		r.OwedCompensation = max(r.OwedCompensation, owed)
	}
	queue.PushUndelivered(r.tx, api.Route(r.id), what, input, text)
}
