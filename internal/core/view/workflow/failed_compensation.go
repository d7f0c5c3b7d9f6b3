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

// isFailedCompensation leaves out a wait, which undoes nothing and may be for a canceled child, and
// a step that a race within the compensation has stopped.
func isFailedCompensation(e *api.Event) bool {
	if !e.Compensating || e.Failure == nil || e.Failure.Kind == api.Failure_KIND_CANCELED {
		return false
	}
	return e.Kind == api.StepKind_STEP_KIND_CALL || e.Kind == api.StepKind_STEP_KIND_COMMIT || e.Kind == api.StepKind_STEP_KIND_CHILD
}

// listIfCompensationFails looks at an event that is about to be recorded.
func (r *run) listIfCompensationFails(e *api.Event) {
	if r.tx.Mended() && isFailedCompensation(e) {
		r.listFailedCompensation(fmt.Sprintf("the compensating step %q", e.Name), e.Failure)
	}
}

// listIfCompensationHasFailed looks at a run's failure, for a compensation whose own code has failed.
func (r *run) listIfCompensationHasFailed(why *api.Failure) {
	if !r.tx.Mended() || !strings.Contains(why.GetMessage(), api.CompensationFailedWords) && !why.HasCause(api.CompensationFailedCode) {
		return
	}
	events := r.events()
	if r.tx.Spend(len(events) * eventWork); !slices.ContainsFunc(events, isFailedCompensation) {
		r.listFailedCompensation("a compensation of the run, or of a child whose error it has passed on,", why)
	}
}

func (r *run) listFailedCompensation(which string, why *api.Failure) {
	what := &api.Undelivered{Reason: api.Undelivered_REASON_COMPENSATION_FAILED, Kind: "compensation", Target: r.id, Workflow: r.Workflow}
	text := why.Message
	if !strings.HasPrefix(text, sealedTextPrefix) { // A client can open only a whole text.
		text = which + " has failed for good: " + text
	}
	queue.PushUndelivered(r.tx, api.Route(r.id), what, r.readTape(r.Input), text)
}
