package workflow

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
)

// A compensation that fails for good leaves something standing, such as a charge. Its run goes when its retention is over,
// so the failure is also listed among the undelivered messages, which only an operator removes.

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
	r.HasFailedCompensation = r.HasFailedCompensation || r.tx.HasFormat(12) && isFailedCompensation(e)
}

// listUndoneWork is for the end of a run or of a generation.
func (r *run) listUndoneWork() {
	why := r.Ending.Failure
	if strings.Contains(why.GetMessage(), api.CompensationFailedWords) || why.HasCause(api.CompensationFailedCode) {
		r.listFailedCompensation("a compensation of the run, or of a child whose error it has passed on,", why)
	} else if r.HasFailedCompensation {
		r.listFailedStep()
	}
	r.HasFailedCompensation = false
	switch status := r.Ending.Status; {
	case r.Ending.HasCompensations:
		r.DroppedCompensations++
	case r.DroppedCompensations > 0 && (status == api.RunStatus_RUN_STATUS_FAILED || status == api.RunStatus_RUN_STATUS_CANCELED):
		r.listCompensation(fmt.Sprintf("run %q ended as %s, and has not done the compensations that %d of its earlier generations "+
			"dropped when they continued as new", r.id, statusName(status), r.DroppedCompensations))
		r.DroppedCompensations = 0
	}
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
		if isFailedCompensation(e) && (hidden || i < told) {
			r.listFailedCompensation(fmt.Sprintf("the compensating step %q", e.Name), e.Failure)
			return
		}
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

func (r *run) listFailedCompensation(which string, why *api.Failure) {
	text := why.Message
	if !strings.HasPrefix(text, sealedTextPrefix) { // A client can open only a whole text.
		text = which + " has failed for good: " + text
	}
	r.listCompensation(text)
}

func (r *run) listCompensation(text string) {
	what := &api.Undelivered{Reason: api.Undelivered_REASON_COMPENSATION_FAILED, Kind: "compensation", Target: r.id, Workflow: r.Workflow}
	queue.PushUndelivered(r.tx, api.Route(r.id), what, r.readTape(r.Input), text)
}
