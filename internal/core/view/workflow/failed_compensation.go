package workflow

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
)

// A compensation that fails for good leaves something standing, such as a charge. Its run goes when its retention is over,
// so the failure is also listed among the undelivered messages, which only an operator removes.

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
	if r.isListedByTerminate() {
		return
	}
	r.HasFailedCompensation = r.HasFailedCompensation || r.tx.HasFormat(12) && isFailedCompensation(e)
}

func saysCompensationFailed(why *api.Failure) bool {
	return strings.Contains(why.GetMessage(), api.CompensationFailedWords) || why.HasCause(api.CompensationFailedCode)
}

// listUndoneWork is for the end of a run or of a generation.
func (r *run) listUndoneWork() {
	why := r.Ending.Failure
	if saysCompensationFailed(why) {
		r.listCompensationsError(why)
	} else if r.HasFailedCompensation {
		r.listFailedStep()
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

// listCompensationsError is for a run that ends with one. A call that has run out of time may have had its effect, or may yet
// have it, so it is in doubt. The run's error is listed as a failure too, unless all of its failed compensating steps are such calls.
func (r *run) listCompensationsError(why *api.Failure) {
	var failed []*api.Event
	if r.tx.HasFormat(13) && r.HasFailedCompensation {
		events := r.events()
		r.tx.Spend(len(events) * eventWork)
		failed = slices.DeleteFunc(slices.Clone(events), func(e *api.Event) bool { return !isFailedCompensation(e) })
	}
	late := slices.IndexFunc(failed, ranOutOfTime)
	if late < 0 || slices.ContainsFunc(failed, func(e *api.Event) bool { return !ranOutOfTime(e) }) {
		r.listCompensation(owedFailed, "", explain("a compensation of the run, or of a child whose error it has passed on, has failed for good", why.Message))
	}
	if late >= 0 {
		step := failed[late].Name
		r.listCompensation(owedInDoubt, step, explain(fmt.Sprintf("the compensating step %q has run out of time, and may succeed all the same", step), why.Message))
	}
}

func ranOutOfTime(e *api.Event) bool {
	return e.Kind == api.StepKind_STEP_KIND_CALL && e.Failure.HasCause(api.DeadlineExceededCode)
}

// listFailedStep lists the first failed compensating step of which nothing shows that the code has handled it.
func (r *run) listFailedStep() {
	events, why := r.events(), r.Ending.Failure
	r.tx.Spend(len(events) * eventWork)
	hidden := r.mayHideCompensation(why)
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

// mayHideCompensation tells whether the run's failure could be silent about a compensation that has returned an error.
func (r *run) mayHideCompensation(why *api.Failure) bool {
	text := why.GetMessage()
	// An SDK from before format 12 adds no cause to a message that its codec hides, and a later one needs room for it.
	if strings.HasPrefix(text, sealedTextPrefix) && (!r.HolderOpensCalls || len(why.Causes) >= api.MaxCauses) {
		return true
	}
	// The message may have been cut before the words. One that is sealed, or passes on a sealed one, is cut sooner.
	if strings.HasPrefix(strings.TrimPrefix(text, " "), sealedTextPrefix) {
		return len(text) >= api.MaxTextBytes/4
	}
	return len(text) > api.MaxTextBytes-utf8.UTFMax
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
	what := &api.Undelivered{
		Reason: api.Undelivered_REASON_COMPENSATION_FAILED, Kind: "compensation", Target: r.id, Uid: r.uid(), Workflow: r.Workflow, Step: step,
	}
	if owed == owedInDoubt {
		what.Reason = api.Undelivered_REASON_IN_DOUBT
	}
	if r.tx.HasFormat(13) {
		r.OwedCompensation = max(r.OwedCompensation, owed)
	}
	queue.PushUndelivered(r.tx, api.Route(r.id), what, r.readTape(r.Input), text)
}
